//! How much a peer may add to what has to spread before a cut.
//!
//! At the cut, every honest authority should already hold nearly all that the others will name.
//! Otherwise the round would wait while it is fetched, and a liar would choose for how long. So we
//! reckon as if each peer's uploads went out over a slow link of their own, and take them only while
//! that link would be done by the cut. A peer's *share* thus shrinks as the cut nears.

use std::time::Duration;

use lanternway_format::admission::params::Rules;

use crate::context::Context;

/// The speed of that link for one origin, for each entry of the list. At 8,000 relays it is 24 kB/s,
/// and all that two liars can then have honest peers stamp takes 2 Mbit/s of an honest authority's link.
const BYTES_A_SECOND_FOR_AN_ENTRY: u64 = 3;

/// A shorter list has the shares of one this long.
const LEAST_ENTRIES: usize = 8000;

/// A network with shorter periods than this must have links that are as much faster.
const SHORTEST_PLANNED_PERIOD: Duration = Duration::from_secs(60);

/// The entries that shares are reckoned for.
pub(super) fn entries(cx: &Context) -> usize {
    (cx.newest_body().map_or(0, |body| body.entries.len())).max(LEAST_ENTRIES)
}

/// How many unlisted keys an honest origin takes between two documents. Each makes every vote longer,
/// and votes can't be sent before the cut. Nine origins together still let a list grow by half.
pub(super) fn most_newcomers(cx: &Context, rules: &Rules) -> usize {
    match rules.are_strict() && !rules.lifts_rates() {
        true => entries(cx) / 16,
        false => usize::MAX,
    }
}

/// A speed at which uploads are reckoned to spread, in bytes a second.
#[derive(Clone, Copy)]
pub(crate) struct Rate(u64);

impl Rate {
    /// For the uploads that one origin asks us to stamp.
    pub fn of_an_origin(cx: &Context) -> Self {
        let period = cx.network().schedule().length.min(SHORTEST_PLANNED_PERIOD);
        let faster = SHORTEST_PLANNED_PERIOD.div_duration_f64(period);
        Self(((BYTES_A_SECOND_FOR_AN_ENTRY * entries(cx) as u64) as f64 * faster) as u64)
    }

    /// For what a peer has stamped and we have not. An honest origin sends to everyone, so an honest
    /// peer has such uploads only from the liars.
    pub fn of_the_liars(cx: &Context) -> Self {
        Self::of_an_origin(cx).times(cx.committee.liars().max(1) as u64)
    }

    /// What each connection has at least, when all are busy.
    pub fn of_a_connection(cx: &Context) -> Self {
        Self::of_an_origin(cx).times(4)
    }

    pub fn times(self, factor: u64) -> Self {
        Self(self.0 * factor)
    }

    pub fn time_for(self, bytes: usize) -> Duration {
        Duration::from_micros(bytes as u64 * 1_000_000 / self.0)
    }

    pub fn bytes_in(self, time: Duration) -> usize {
        (time.as_micros() * u128::from(self.0) / 1_000_000) as usize
    }
}

/// The time by which one peer's imagined link will have sent all that we took from that peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Backlog(Duration);

impl Backlog {
    /// How much more sending time the peer's share has now.
    pub fn room(self, cx: &Context) -> Duration {
        (until_cut(cx) + least_share(cx)).saturating_sub(self.left(cx))
    }

    /// How much of that an origin uses for its own uploads.
    ///
    /// A share that is full stays full until the cut. With half of it kept back, the origin always
    /// gains room at half its rate, and so no flood can shut the next upload out.
    pub fn own_room(self, cx: &Context) -> Duration {
        self.room(cx).saturating_sub(until_cut(cx) / 2)
    }

    /// How long the link is still busy.
    pub fn left(self, cx: &Context) -> Duration {
        self.0.saturating_sub(cx.now.monotonic)
    }

    /// Makes it at most this long.
    pub fn shorten(&mut self, cx: &Context, left: Duration) {
        self.0 = cx.after(self.left(cx).min(left));
    }

    pub fn add(&mut self, at: Duration, sending_time: Duration) {
        self.0 = self.0.max(at) + sending_time;
    }
}

pub(super) fn until_cut(cx: &Context) -> Duration {
    // A round must have the links to itself, so while one runs the share stays at its least.
    if cx.is_round_running() {
        return Duration::ZERO;
    }
    let schedule = cx.network().schedule();
    let cut = schedule.cut(schedule.round_at(cx.now.wall).next());
    cut.since(cx.now.wall).min(schedule.length)
}

/// The share at the cut itself, which holds a full batch of ordinary descriptors.
fn least_share(cx: &Context) -> Duration {
    2 * cx.timing.grace
}
