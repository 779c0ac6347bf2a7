//! All that the adversary does in one short run, as data.

mod uploader;

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::Period;
use lanternway_liars::{
    Lie,
    script::{Rule, Span},
};
use serde::{Deserialize, Serialize};

pub use uploader::{Answers, Keys, Renewal, Revisions, Uploader};

/// A script's run starts with this period's document published. Its times count from the next cut.
pub(crate) const PREBUILT: Period = Period(1);

/// By then every authority has started and caught up.
pub(crate) const FIRST_MOVE: Duration = Duration::from_secs(5);

/// Nearly the skew of the shortest period.
pub(crate) const SLOW_CLOCK_MS: i64 = -1900;

/// A network, and what liars and uploaders do to it. Six honest authorities stay connected, so every
/// document and every honest relay's receipt is owed, unless a restart or a partition leaves fewer just then.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Script {
    /// Decides each message's delay.
    pub seed: u64,
    /// The length of a period.
    pub period_s: u64,
    /// How many rounds are played.
    pub rounds: u64,
    /// How many relays are listed at the start.
    pub relays: u32,
    /// The longest that a link takes, one way.
    pub latency_ms: u64,
    /// The seats that lie. Only the first two count.
    pub liars: Vec<usize>,
    /// The seats that are down. They count while six honest ones are left.
    pub down: Vec<usize>,
    /// How far the liars set their clocks ahead, so that they speak first.
    pub liars_ahead_ms: i64,
    /// The honest seats whose clocks are nearly a skew behind the others'.
    pub slow_clocks: Vec<usize>,
    /// Whether its honest relays upload nothing.
    pub is_quiet: bool,
    /// Whether a receipt [may be listed late](Plan::may_list_late).
    pub may_list_late: bool,
    /// Whether the random value [is drawn](Plan::draws).
    pub draws: bool,
    /// Limits on the run's readings, by name, for a fault that no check is strict enough to show.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub at_most: BTreeMap<String, u64>,
    /// What happens.
    pub moves: Vec<Move>,
}

/// One thing that the adversary does. Both liars make each of the liars' moves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "move", rename_all = "kebab-case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Move {
    /// The liars drop, delay, repeat or edit messages.
    Send(Rule),
    /// They tell one of the written lies throughout.
    Lie { lie: Lie },
    /// They close their peers' connections, again and again.
    HangUp(Links),
    /// They stop reading from their peers.
    Stall(Links),
    /// A stranger uploads.
    Upload(Uploader),
    /// An authority dies as the span begins, and starts again a second later.
    Restart {
        span: Span,
        seat: usize,
        #[serde(default)]
        is_wiped: bool,
        /// If it isn't wiped, its whole disk comes back as it was at this time.
        snapshot_ms: Option<i64>,
    },
    /// These seats reach only each other.
    CutOff { span: Span, seats: Vec<usize> },
    /// As the span begins, the honest operators install a hand-over of an honest seat, from this round on. It goes
    /// to a newcomer, unless it `is_move`. Only a script's first counts.
    HandOver {
        span: Span,
        seat: usize,
        round: u64,
        #[serde(default)]
        is_move: bool,
    },
}

/// Some of the liars' links, for some time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Links {
    /// When.
    pub span: Span,
    /// The seats that are left alone.
    pub spares: Vec<u8>,
    /// How long a connection lasts, when they hang up.
    pub every_ms: u64,
}

impl Default for Script {
    fn default() -> Self {
        Self {
            seed: 0,
            period_s: 60,
            rounds: 1,
            relays: 100,
            latency_ms: 40,
            liars: Vec::new(),
            down: Vec::new(),
            liars_ahead_ms: 0,
            slow_clocks: Vec::new(),
            is_quiet: false,
            may_list_late: false,
            draws: false,
            at_most: BTreeMap::new(),
            moves: Vec::new(),
        }
    }
}

impl Script {
    pub(crate) fn rules(&self) -> Vec<Rule> {
        let rule = |each: &Move| match each {
            Move::Send(rule) => Some(rule.clone()),
            _ => None,
        };
        self.moves.iter().filter_map(rule).collect()
    }
}
