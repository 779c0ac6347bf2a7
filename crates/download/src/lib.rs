//! Getting one update from untrusted caches.
//!
//! [`machine::Download`] decides whom to ask, how and when, without sockets or a clock. [`run`]
//! drives it over a [`Transport`](lanternway_net::Transport). Neither looks inside an update: a
//! [`Receiver`] judges it. No task is spawned and no state is kept but the [`Guards`], so that a load
//! generator can run millions of clients. Most programs want `lanternway-client` instead.
//!
//! Three rules keep a cache from singling a client out:
//!
//! - The client is seen by its guards and the network file's servers, and when cold by a few more.
//! - No source is believed about absence. The client moves on by elapsed time.
//! - Nothing that one cache chose is shown to another. Every request of a download names one base.

#![warn(missing_docs)]

mod caches;
mod driver;
mod guards;
pub mod machine;
pub mod pace;
mod policy;
mod prefix;
pub mod random;
mod report;
mod sending;
mod size_limit;
mod watches;

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Digest, Form, Period};
use lanternway_net::seal::Hint;

pub use self::caches::{Caches, Server};
pub use self::driver::{MirrorVisit, Mishap, run, run_observed, unless_mishap};
pub use self::guards::Guards;
pub use self::machine::{Goal, Prefix};
pub use self::policy::Policy;
pub use self::report::{Fault, Offence, OtherBase, Outcome, Rejection, Report, ServerTime, Way};
pub use self::size_limit::{Outsized, SizeLimit};
pub use self::watches::Watches;

/// What to download, and from where.
#[derive(Clone, Copy, Debug)]
pub struct Job<'a> {
    /// The servers to choose from.
    pub caches: &'a Caches,
    /// The period that requests name, and that deltas start from.
    pub base: Option<Period>,
    /// That list's digest. A server that says that its delta starts from another has sent one that doesn't fit.
    pub base_digest: Option<Digest>,
    /// What to ask for. One who asks for the map may still be sent the list's snapshot: the document may have no
    /// map, or the server may keep none. The [`Receiver`] must pass the codec's errors on as they are.
    pub form: Form,
    /// Whether a request that names no period is for the map all the same. Its form would otherwise tell of the base.
    pub starts_with_map: bool,
    /// The newest period held. It is after `base` if it came stale, on the word of too few.
    pub newest: Option<Period>,
    /// The length of that list's text, which sets the [`SizeLimit`].
    pub held_bytes: usize,
    /// What an earlier download left unfinished.
    pub prefix: Option<&'a Prefix>,
    /// The caches to which hints have just shown the client. They go before new hints, so that no more see it.
    pub hinted: &'a [Hint],
    /// The period to reach. If it is held already, one cache is asked to confirm that.
    pub wanted: Period,
    /// The later period that the client is after, if it first [finishes](Self::resumed) the update to `wanted`.
    /// Servers are then asked for that very update.
    pub eventually: Option<Period>,
    /// The period by the clock as the download starts. The machine may have slept since `wanted` was chosen.
    pub present: Period,
    /// Which of the client's witnesses to ask before doing without `wanted`, by their places in its
    /// stored order. With none, the first "nothing newer" ends the download.
    pub witnesses: Witnesses,
    /// How soon the wanted list comes into use, if it is being fetched ahead.
    pub time_to_top: Option<Duration>,
    /// Where a running client waits for a late list between downloads.
    pub watches: Option<&'a Watches>,
    /// Patience and limits.
    pub policy: &'a Policy,
    /// Seeds the choice of caches, and the pauses.
    pub seed: u64,
}

/// A stretch of a client's order of *witnesses*: the network file's servers, which no cache chose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witnesses {
    /// How many to pass over.
    pub skip: usize,
    /// How many to ask.
    pub count: usize,
}

impl Witnesses {
    /// As many as a client ever asks about one list. Every guard is asked first, and a witness
    /// that fails is replaced.
    pub const ALL: Self = Self { skip: 0, count: 8 };
    /// A poll of one guard.
    pub const NONE: Self = Self { skip: 0, count: 0 };
}

impl<'a> Job<'a> {
    /// A job with all witnesses, the default policy and a random seed.
    pub fn new(caches: &'a Caches, held: Option<Period>, wanted: Period) -> Self {
        Self {
            caches,
            base: held,
            base_digest: None,
            form: Form::List,
            starts_with_map: false,
            newest: held,
            held_bytes: 0,
            prefix: None,
            hinted: &[],
            wanted,
            eventually: None,
            present: wanted,
            witnesses: Witnesses::ALL,
            time_to_top: None,
            watches: None,
            policy: &Policy::DIRECT,
            seed: crate::random::random(),
        }
    }
}

/// Judges each complete update.
pub trait Receiver {
    /// Checks an update, and returns the period that it leads to.
    ///
    /// It is a snapshot, or a delta from the job's base, whatever was accepted since. If it would
    /// add more than `limit_bytes` of text, the rejection is [`Outsized`].
    fn check(&mut self, update: &Bytes, limit_bytes: usize) -> Result<Period, Rejection>;

    /// Told whenever a server answers, or sends more of an update.
    fn note_answer(&mut self) {}

    /// Whether the update that was checked last is a delta from the base's period that doesn't fit the base.
    fn was_misfit(&self) -> bool {
        false
    }

    /// Whether the list of this period, though true, is set aside because its time hasn't come.
    /// Giving it is then no answer, or a cache could withhold the list in use by giving the next.
    fn is_premature(&self, _period: Period) -> bool {
        false
    }
}
