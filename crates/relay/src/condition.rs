//! How one relay is doing, by what its agent has met and what the list says.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use lanternway_announce::Event;
use lanternway_format::{Document, Fingerprint, Flags, Period, PublicKey, Span};
use serde::Serialize;

/// An agent that gives no sign of life for this long is stuck. One that has failed tries again within half of it.
pub(crate) const MAX_SILENCE: Duration = Duration::from_secs(20);

/// The agent writes it, and its host reads it. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Condition(Arc<Mutex<Notes>>);

#[derive(Default)]
pub(crate) struct Notes {
    pub identity: Option<PublicKey>,
    /// Why the agent isn't running.
    pub stopped: Option<String>,
    /// Why it doesn't go by its section, though it runs.
    pub section: Option<String>,
    /// What is wrong with its signing key or family certificate, though it runs.
    pub keys: Option<String>,
    last_sign_of_life: Option<Instant>,
    /// Why the last upload got no receipt.
    failure: Option<String>,
    /// What the agent has found wrong with its entry.
    trouble: Option<String>,
    listed_from: Option<Period>,
    receipts: u64,
    failed_uploads: u64,
}

/// How one relay of a host is doing.
#[derive(Serialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct Report {
    pub name: String,
    pub id: Option<Fingerprint>,
    /// Whether clients use it, by the list in use.
    pub usable: bool,
    pub flags: Vec<&'static str>,
    pub weight: u32,
    pub listed_from: Option<Period>,
    pub receipts: u64,
    pub failed_uploads: u64,
    /// What its operator must see to. It is healthy if there is nothing.
    pub problems: Vec<String>,
}

impl Condition {
    pub fn notes(&self) -> MutexGuard<'_, Notes> {
        self.0.lock().expect("no holder panics")
    }

    pub fn note_life(&self) {
        self.notes().last_sign_of_life = Some(Instant::now());
    }

    pub fn note(&self, event: &Event<'_>) {
        let mut notes = self.notes();
        match event {
            Event::Acknowledged(_, acknowledgement) => {
                (notes.failure, notes.trouble) = (None, None);
                notes.listed_from = Some(acknowledgement.listed_from);
                notes.receipts += 1;
            }
            Event::Failed {
                error, retry_at, ..
            } => {
                notes.failure = Some(format!("{error}; trying again at {retry_at}"));
                notes.failed_uploads += 1;
            }
            Event::CannotSign(cause) => {
                notes.failure = Some(format!("nothing can be uploaded: {cause}"));
            }
            Event::Listed(_, flags, _) if flags.contains(Flags::RUNNING | Flags::VALID) => {
                notes.trouble = None
            }
            Event::Unusable(_, reason) => notes.trouble = Some(reason.to_string()),
            Event::Displaced { .. } => {
                notes.trouble = Some("another copy of its key is listed instead".into());
            }
            Event::Withdrawn(_) => {
                let trouble = "it was taken out of use with --leave";
                (notes.failure, notes.trouble) = (None, Some(trouble.into()));
            }
            Event::MaybeWithdrawn(_) => {
                let trouble = "it may have been taken out of use with --leave while its agent saw no lists; start it again to bring it back";
                (notes.failure, notes.trouble) = (None, Some(trouble.into()));
            }
            _ => {}
        }
    }

    pub fn report(&self, name: &str, list: Option<&Document>) -> Report {
        let notes = self.notes();
        let identity = notes.identity;
        let entry = (list.zip(identity)).and_then(|(list, it)| list.body().entry(&it));
        let usable = entry.is_some_and(|it| it.is_usable());
        let silence = notes.last_sign_of_life.map(|it| it.elapsed());
        let stuck = (silence.filter(|it| *it > MAX_SILENCE))
            .map(|it| format!("its agent has waited {} for a file", Span::from(it)));
        let unlisted = (!usable).then(|| match notes.listed_from {
            Some(period) => format!("it is not in use yet; its receipt is for period {period}"),
            None => "it has no receipt yet".into(),
        });
        // The first is the cause of those after it.
        let listing = stuck.or(notes.stopped.clone()).or(notes.failure.clone());
        let listing = listing.or(notes.trouble.clone()).or(unlisted);
        Report {
            name: name.into(),
            id: identity.map(|it| it.id()),
            usable,
            flags: entry.iter().flat_map(|it| it.flags.names()).collect(),
            weight: entry.map_or(0, |it| it.weight),
            listed_from: notes.listed_from,
            receipts: notes.receipts,
            failed_uploads: notes.failed_uploads,
            problems: [listing, notes.section.clone(), notes.keys.clone()]
                .into_iter()
                .flatten()
                .collect(),
        }
    }
}
