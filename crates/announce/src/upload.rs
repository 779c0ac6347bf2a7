//! One descriptor's way to a verified receipt.

use std::fmt;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternway_format::admission::{Prefix, Width};
use lanternway_format::{
    Digest, Epoch, Member, Period, Profile, Receipt, ReceiptError, Revoked, SignedDescriptor,
    Stamp, Timestamp, Trust, Word,
};
use lanternway_net::http::{self, HttpError, StatusCode};
use lanternway_net::{EndpointError, Transport, wire};
use tokio::time::{Instant, timeout_at};

/// How long [`upload_to_any`] waits for one authority at all.
const TIMEOUT: Duration = Duration::from_secs(15);
const MAX_CAUSE_CHARS: usize = 300;

/// How long one authority has before the next is asked as well.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// A verified receipt.
#[derive(Clone, Debug)]
pub struct Acknowledgement {
    /// The authority that took the upload.
    pub authority: Word,
    /// Every document from this period on shows the descriptor, or a newer one.
    pub listed_from: Period,
    /// When that period starts.
    pub listed_at: Timestamp,
    /// The proof of that promise.
    pub receipt: Receipt,
}

/// The order in which to ask the authorities. It is the same throughout a wide range of addresses.
///
/// Neighbours share a budget. If they asked different authorities at once, each could fill it with
/// another upload, and none would find a quorum. One authority passes them on in turn. Each range
/// has its own order, which spreads the load, also that of an authority that is down.
pub fn upload_order<'a>(trust: &'a Trust, profile: &Profile) -> Vec<&'a Member> {
    let address = profile.address();
    let range = address.map(|address| Prefix::of(address.ip(), Width::Wide).to_string());
    let mut authorities: Vec<_> = trust.committee().holders().collect();
    authorities.sort_by_cached_key(|authority| Digest::of_value(&(&range, authority.identity)));
    authorities
}

/// Uploads to these authorities in turn until one gives a good receipt.
///
/// One that is silent for `patience` stays in the race while the next is asked. A caller with many
/// uploads open needs much of it, or it multiplies the load just when the authorities are slow.
/// Each that takes longer than that to say that it is unavailable makes the wait longer by as much.
/// The search ends early when more authorities than can lie report an [`UploadError::Conflict`], or an
/// [`UploadError::NewCommittee`].
pub async fn upload_to_any(
    transport: &dyn Transport,
    trust: &Trust,
    authorities: &[&Member],
    descriptor: &SignedDescriptor,
    patience: Duration,
) -> Result<Acknowledgement, NoReceipt> {
    upload_noting(
        transport,
        trust,
        authorities,
        descriptor,
        patience,
        &|_, _| {},
    )
    .await
}

pub(crate) type NoteFailure = dyn Fn(&Word, &UploadError) + Send + Sync;

/// As [`upload_to_any`], and tells `note` of each authority's failure as it comes.
pub(crate) async fn upload_noting(
    transport: &dyn Transport,
    trust: &Trust,
    authorities: &[&Member],
    descriptor: &SignedDescriptor,
    patience: Duration,
    note: &NoteFailure,
) -> Result<Acknowledgement, NoReceipt> {
    let mut untried = authorities.iter();
    let mut pending = FuturesUnordered::new();
    let mut failures = Vec::new();
    let (mut next_turn, mut wait) = (Instant::now(), patience);
    loop {
        let asked = Instant::now();
        if (pending.is_empty() || next_turn <= asked)
            && let Some(&authority) = untried.next()
        {
            next_turn = asked + wait;
            pending.push(async move {
                (
                    authority,
                    asked,
                    upload(transport, trust, authority, descriptor, TIMEOUT).await,
                )
            });
        }
        let until = if untried.len() == 0 {
            asked + TIMEOUT
        } else {
            next_turn
        };
        match timeout_at(until, pending.next()).await {
            Ok(Some((.., Ok(acknowledgement)))) => return Ok(acknowledgement),
            Ok(Some((authority, asked, Err(error)))) => {
                // One that tried for long and in vain is a sign of overload, which haste would add to.
                if matches!(error, UploadError::Unavailable(_)) && asked.elapsed() >= patience {
                    (next_turn, wait) = (next_turn + patience, wait + patience);
                } else {
                    next_turn = Instant::now();
                }
                tracing::debug!(authority = %authority.name, %error, "no receipt");
                note(&authority.name, &error);
                failures.push((authority.name.clone(), error));
            }
            Ok(None) => break,
            Err(_slow) => {}
        }
        // One authority's word is not enough to stop, or a liar could end every search.
        let is_vouched = |is_said: fn(&UploadError) -> bool| {
            failures.iter().filter(|(_, error)| is_said(error)).count() > trust.committee().liars()
        };
        if is_vouched(|it| it.conflict().is_some())
            || is_vouched(|it| matches!(it, UploadError::NewCommittee { .. }))
        {
            break;
        }
    }
    Err(NoReceipt { failures })
}

/// Uploads to one authority, and verifies its receipt.
///
/// Only a `trust` that has learned from the list in use knows which keys are revoked. An
/// [`Agent`](crate::Agent) sees to that.
pub async fn upload(
    transport: &dyn Transport,
    trust: &Trust,
    authority: &Member,
    descriptor: &SignedDescriptor,
    timeout: Duration,
) -> Result<Acknowledgement, UploadError> {
    let request = http::post(wire::UPLOAD_PATH, descriptor.bytes().clone());
    let server = authority.url.parse()?;
    let reply = http::exchange(transport, &server, request, Receipt::MAX_BYTES, timeout).await?;
    let cause = || printable(reply.body());
    match (
        reply.status(),
        wire::number(reply.headers(), &wire::REVISION),
    ) {
        (StatusCode::OK, _) => {
            let receipt = Receipt::parse(reply.body())?;
            let listed_from = check(trust, &receipt, descriptor)?;
            Ok(Acknowledgement {
                authority: authority.name.clone(),
                listed_from,
                listed_at: trust.network().schedule().valid_after(listed_from),
                receipt,
            })
        }
        (StatusCode::CONFLICT, Some(revision)) => Err(UploadError::Conflict {
            revision: revision.try_into().unwrap_or(u32::MAX),
        }),
        (StatusCode::TOO_MANY_REQUESTS, _) => {
            let seconds = wire::number(reply.headers(), &hyper::header::RETRY_AFTER);
            Err(UploadError::Postponed {
                cause: cause(),
                wait: Duration::from_secs(seconds.unwrap_or(0)),
            })
        }
        (StatusCode::GONE, _) => Err(UploadError::Retired),
        (StatusCode::REQUEST_TIMEOUT, _) => Err(UploadError::Unavailable(cause())),
        (status, _) if status.is_client_error() => Err(UploadError::Refused(cause())),
        _ => Err(UploadError::Unavailable(cause())),
    }
}

/// Checks a receipt that has just been made, so its keys and its committee must be today's.
pub(crate) fn check(
    trust: &Trust,
    receipt: &Receipt,
    descriptor: &SignedDescriptor,
) -> Result<Period, UploadError> {
    let (epoch, known) = (receipt.batch.epoch, trust.committee().epoch());
    if epoch > known {
        // A batch is dated with the next period that its origin votes in.
        let newest = receipt.batch.period.previous();
        return Err(UploadError::NewCommittee { newest });
    }
    if is_former(trust, epoch) {
        return Err(UploadError::FormerCommittee(epoch));
    }
    // A list that we lack may have made a revocation final. No honest origin counts that key by now.
    Ok(receipt.verify_for(trust, descriptor, Revoked::ByNow)?)
}

/// An origin may repeat a receipt from just before the last hand-over, and no earlier one.
fn is_former(trust: &Trust, epoch: Epoch) -> bool {
    epoch.next() < trust.committee().epoch()
}

/// Whether a receipt fails [`check`] by this list and by every later one.
pub(crate) fn is_disowned(trust: &Trust, receipt: &Receipt) -> bool {
    let committee = trust.committee_at(receipt.batch.epoch);
    let is_revoked = |stamp: &Stamp| {
        let member = committee.and_then(|it| it.member(stamp.endorsement.seat));
        let key = &stamp.endorsement.certificate;
        member.is_some_and(|it| trust.is_revoked(&it.identity, key, Revoked::ByNow))
    };
    is_former(trust, receipt.batch.epoch) || receipt.stamps.iter().any(is_revoked)
}

/// A server's words, made safe for a terminal or a log.
pub(crate) fn printable(body: &[u8]) -> String {
    let text = String::from_utf8_lossy(body);
    let plain = |c: char| if c.is_ascii_graphic() { c } else { ' ' };
    text.trim()
        .chars()
        .take(MAX_CAUSE_CHARS)
        .map(plain)
        .collect()
}

/// Why one authority gave no good receipt.
#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    /// It says that it has another descriptor that this one must follow, and doesn't.
    #[error("it already has revision {revision}")]
    Conflict {
        /// The revision to exceed.
        revision: u32,
    },
    /// It told the time, and too few others did.
    #[error("it told the time, but too few others told the same, so nothing was signed")]
    Untimed {
        /// The period of its list in use.
        in_use: Period,
    },
    /// Its answer to the question for the time doesn't verify.
    #[error(
        "it told the time under no key that counts; check the network file and this machine's clock"
    )]
    UnknownSigner {
        /// The period of the list that it says is in use, which may name its key.
        in_use: Period,
    },
    /// It finds fault with the descriptor.
    #[error("refused: {0}")]
    Refused(String),
    /// It says that the key has been retired, or that it has stamped a retirement. Only a list proves that.
    #[error("it says that the key is retired")]
    Retired,
    /// It takes no more from this relay or its neighbours for now.
    #[error("postponed: {cause}")]
    Postponed {
        /// Its words.
        cause: String,
        /// How long it says to stay away.
        wait: Duration,
    },
    /// It is busy, catching up, or without a quorum.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// No whole reply came.
    #[error(transparent)]
    Http(#[from] HttpError),
    /// What it sent promises nothing.
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    /// Its receipt can be checked only with a newer document.
    #[error("its receipt is from a new committee, whose first document has not come yet")]
    NewCommittee {
        /// The period of the document that would show that committee.
        newest: Period,
    },
    /// Its receipt is from a committee whose members may have left long ago.
    #[error("its receipt is from the committee of epoch {0}, which has handed over")]
    FormerCommittee(Epoch),
    /// Its receipt may have a stamp by a revoked key, since no quorum has said which list is current.
    #[error(
        "it gave a receipt, but too few authorities confirmed a list as new enough to check its stamps"
    )]
    Unchecked,
    /// Its URL names no server.
    #[error(transparent)]
    Url(#[from] EndpointError),
}

impl UploadError {
    fn conflict(&self) -> Option<u32> {
        match self {
            Self::Conflict { revision } => Some(*revision),
            _ => None,
        }
    }

    /// The period of a list that may show a committee that `trust` doesn't know.
    pub(crate) fn later_list(&self, trust: &Trust) -> Option<Period> {
        match *self {
            Self::NewCommittee { newest } => Some(newest),
            Self::Untimed { in_use } | Self::UnknownSigner { in_use } => {
                (in_use > trust.newest_period()).then_some(in_use)
            }
            _ => None,
        }
    }
}

/// Why no authority gave a good receipt.
#[derive(Debug, thiserror::Error)]
pub struct NoReceipt {
    /// Each authority that failed, and how.
    pub failures: Vec<(Word, UploadError)>,
}

impl NoReceipt {
    /// The revisions that authorities say must be exceeded, highest first.
    pub fn conflicts(&self) -> Vec<u32> {
        let mut revisions: Vec<u32> = self
            .failures
            .iter()
            .filter_map(|(_, error)| error.conflict())
            .collect();
        revisions.sort_by(|a, b| b.cmp(a));
        revisions
    }

    /// How long to wait before uploading again, if more authorities ask for a wait than can be lying. The
    /// longest waits are ignored, so that liars can't keep a relay out.
    pub fn wait(&self, trust: &Trust) -> Option<Duration> {
        let wait = |(_, error): &(Word, UploadError)| match error {
            UploadError::Postponed { wait, .. } => Some(*wait),
            _ => None,
        };
        let mut waits: Vec<_> = self.failures.iter().filter_map(wait).collect();
        waits.sort_by(|a, b| b.cmp(a));
        waits.get(trust.committee().liars()).copied()
    }

    /// Whether so many refused the descriptor that the rest are no quorum, and no honest authority asks for
    /// a higher revision. One that does knows of an upload that the others missed, and may get the next a receipt.
    pub fn is_refusal(&self, trust: &Trust) -> bool {
        let committee = trust.committee();
        let refusals = self
            .failures
            .iter()
            .filter(|(_, error)| matches!(error, UploadError::Refused(_) | UploadError::Retired));
        refusals.count() + committee.quorum() > committee.holders().count()
            && self.conflicts().len() <= committee.liars()
    }
}

impl fmt::Display for NoReceipt {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut failures: Vec<_> = self
            .failures
            .iter()
            .map(|(name, error)| (error.to_string(), name.as_str()))
            .collect();
        failures.sort();
        f.write_str("no authority gave a receipt")?;
        failures.chunk_by(|a, b| a.0 == b.0).try_for_each(|alike| {
            let names: Vec<_> = alike.iter().map(|(_, name)| *name).collect();
            write!(f, "; {}: {}", names.join(", "), alike[0].0)
        })
    }
}
