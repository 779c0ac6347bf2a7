//! Getting one update from untrusted caches: choosing, hedging, splitting and moving on.
//!
//! This layer moves bytes and never looks inside them: a [`Receiver`] judges them. It spawns no
//! task and keeps no state outside the future of [`run`], so that a load generator can run it for
//! millions of clients. Most programs want [`Client`](crate::Client) instead.
//!
//! A request says which period the client holds, and perhaps a range from a fixed grid. Nothing
//! that one cache said is repeated to another, so caches can't tag a client.

mod attempt;
mod caches;
mod chooser;
mod inflow;
mod piece;
mod policy;
mod report;
mod transfer;

use bytes::Bytes;
use http::HeaderValue;
use lanternway_format::Period;

pub use self::caches::Caches;
use self::chooser::Chooser;
pub use self::policy::Policy;
pub use self::report::{Fault, Offence, Outcome, Rejection, Report};
use self::transfer::{Ending, Transfer};
use lanternway_net::{Endpoint, Transport};

/// What to download, and from where.
#[derive(Clone, Debug)]
pub struct Job<'a> {
    /// The servers to choose from.
    pub caches: &'a Caches,
    /// The newest period held, which deltas start from.
    pub held: Option<Period>,
    /// The period to reach. If it is held already, one cache is asked to confirm that.
    pub wanted: Period,
    /// The cache to ask first, instead of one drawn by capacity.
    pub first: Option<Endpoint>,
    /// Caches that have misbehaved before, and are asked only when no other is left.
    pub avoid: &'a [Endpoint],
    /// Patience and limits.
    pub policy: &'a Policy,
    /// Seeds the choice of caches.
    pub seed: u64,
}

impl<'a> Job<'a> {
    /// A job with the default policy and a random seed.
    pub fn new(caches: &'a Caches, held: Option<Period>, wanted: Period) -> Self {
        let (policy, seed) = (&Policy::DIRECT, rand::random());
        Self {
            caches,
            held,
            wanted,
            first: None,
            avoid: &[],
            policy,
            seed,
        }
    }
}

/// Takes the bytes of replies as they come, and judges each complete update.
pub trait Receiver {
    /// What is kept of one reply's body. Those of abandoned replies are dropped.
    type Part;

    /// A reply with a body has begun.
    fn begin(&mut self, head: &ReplyHead<'_>) -> Self::Part;

    /// The next bytes of that reply.
    fn append(&mut self, part: &mut Self::Part, bytes: Bytes);

    /// Checks the update that `parts` spell in order, and returns the period that it leads to.
    ///
    /// It was requested as a delta from `held`. If it leads to a period after `held` and before the
    /// one wanted, the download goes on from there.
    fn check(&mut self, held: Option<Period>, parts: Vec<Self::Part>) -> Result<Period, Rejection>;
}

/// What a cache claims about a reply. None of it is verified.
#[derive(Clone, Debug)]
pub struct ReplyHead<'a> {
    /// Who sent it.
    pub cache: &'a Endpoint,
    /// The period that the request said the client holds.
    pub held: Option<Period>,
    /// The period that the update leads to.
    pub period: Option<Period>,
    /// Where in the update this body starts.
    pub offset: u64,
    /// The length of the whole update.
    pub total_bytes: Option<u64>,
    /// The server's name for these bytes.
    pub etag: Option<&'a HeaderValue>,
}

/// Downloads until `receiver` holds the wanted period, or the limits of the policy are reached.
pub async fn run<R: Receiver>(job: Job<'_>, transport: &dyn Transport, receiver: &mut R) -> Report {
    let time_limit = job.policy.time_limit;
    let mut download = Download {
        chooser: Chooser::new(&job),
        report: Report::new(job.held),
        requests_left: job.policy.max_requests,
        job,
        transport,
        receiver,
    };
    let outcome = tokio::time::timeout(time_limit, download.catch_up()).await;
    download.report.outcome = outcome.unwrap_or(Outcome::TimedOut);
    download.report
}

/// The state that lasts from one transfer to the next.
struct Download<'a, R> {
    job: Job<'a>,
    transport: &'a dyn Transport,
    receiver: &'a mut R,
    chooser: Chooser<'a>,
    report: Report,
    requests_left: u32,
}

impl<R: Receiver> Download<'_, R> {
    async fn catch_up(&mut self) -> Outcome {
        let mut may_split = self.job.caches.allows_hints();
        loop {
            let held = self.report.held;
            let behind = held.map(|held| self.job.wanted.0.saturating_sub(held.0));
            let split = may_split && behind.is_none_or(|n| n > self.job.policy.split_behind);
            let (parts, sources) = match Transfer::new(self, split).run().await {
                Ending::Complete { parts, sources } => (parts, sources),
                Ending::Unchanged => return Outcome::Current,
                Ending::Exhausted if !split => return Outcome::Exhausted,
                Ending::Exhausted | Ending::Disputed => {
                    may_split = false;
                    continue;
                }
            };
            let alone = sources.iter().all(|source| *source == sources[0]);
            match self.receiver.check(held, parts) {
                Ok(period) if Some(period) > held => {
                    self.report.held = Some(period);
                    self.report.source = Some(sources[0].clone());
                    if period >= self.job.wanted {
                        return Outcome::Current;
                    }
                    self.blame(
                        &sources[0],
                        Offence::Stale {
                            newest: Some(period),
                        },
                    );
                }
                Ok(period) => self.blame(
                    &sources[0],
                    Offence::Stale {
                        newest: Some(period),
                    },
                ),
                Err(rejection) if alone => self.blame(&sources[0], Offence::Wrong(rejection)),
                // Any of the sources may be the liar. From here on each update comes from one
                // cache, so that the next wrong one names its sender.
                Err(_) => {
                    may_split = false;
                    self.chooser.doubt_hints();
                }
            }
        }
    }

    fn blame(&mut self, cache: &Endpoint, offence: Offence) {
        self.chooser.note(cache, &offence);
        self.report.faults.push(Fault {
            cache: cache.clone(),
            offence,
        });
        if self.report.stale_answers() >= self.job.policy.max_stale_answers {
            self.requests_left = 0;
        }
    }
}
