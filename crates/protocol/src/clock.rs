//! Peers' clocks, and the two rules that rest on them.
//!
//! A round opens only when a quorum's clocks, less the skew, have reached its cut. So a clock that
//! jumps ahead can't use up future periods, and any vote of an earlier run was cast while every
//! honest clock was within two skews of its cut, which bounds the rounds that a restart sits out.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lanternway_format::{Period, PublicKey, Timestamp};

use crate::{Event, Message, context::Context};

/// Pings that may still be answered.
const OPEN_PINGS: usize = 32;

pub(crate) struct Clocks {
    started: Duration,
    pings: VecDeque<(u64, Duration)>,
    last_ping: Option<Duration>,
    offsets: BTreeMap<PublicKey, Offset>,
    wrong: bool,
}

/// Bounds on a peer's clock less our monotonic one, in milliseconds. They hold whatever the delay,
/// and whatever our own system clock does.
#[derive(Clone, Copy)]
struct Offset {
    least: i128,
    most: i128,
}

impl Offset {
    fn is_near(self, offset: i128, skew: i128) -> bool {
        (self.least - skew..=self.most + skew).contains(&offset)
    }
}

impl Clocks {
    pub fn new(started: Duration) -> Self {
        Self {
            started,
            pings: VecDeque::new(),
            last_ping: None,
            offsets: BTreeMap::new(),
            wrong: false,
        }
    }

    /// Pings all peers when it is time, sooner when `urgent`. Returns whether it did.
    pub fn tick(&mut self, cx: &mut Context, urgent: bool) -> bool {
        let interval = if urgent || self.wrong {
            cx.timing.resend
        } else {
            cx.timing.ping
        };
        let due = self
            .last_ping
            .is_none_or(|last| cx.wait_until(last + interval));
        if due {
            self.last_ping = Some(cx.now.monotonic);
            cx.wake_at(cx.after(interval));
            self.ping(cx, &cx.peers());
            self.report(cx);
        }
        due
    }

    pub fn ping(&mut self, cx: &mut Context, peers: &[PublicKey]) {
        let nonce = cx.nonce();
        self.pings.push_front((nonce, cx.now.monotonic));
        self.pings.truncate(OPEN_PINGS);
        cx.send_to(peers, Message::Ping { nonce });
    }

    pub fn handle_pong(&mut self, cx: &mut Context, peer: PublicKey, nonce: u64, clock: Timestamp) {
        let Some((_, sent)) = self.pings.iter().find(|(open, _)| *open == nonce) else {
            return;
        };
        let clock = i128::from(clock.0);
        let fresh = Offset {
            least: clock - millis(cx.now.monotonic) - 1,
            most: clock - millis(*sent) + 1,
        };
        let narrowed = self.offsets.get(&peer).map(|old| Offset {
            least: old.least.max(fresh.least),
            most: old.most.min(fresh.most),
        });
        // Bounds that contradict each other mean that a clock has drifted or stepped.
        let offset = narrowed
            .filter(|offset| offset.least <= offset.most)
            .unwrap_or(fresh);
        self.offsets.insert(peer, offset);
        let offset_ms = saturate((offset.least + offset.most) / 2 - own(cx));
        cx.emit(Event::Clock {
            peer,
            offset_ms,
            round_trip: cx.now.monotonic - *sent,
        });
    }

    /// Our clock, held back to the skew past what a quorum's have surely reached.
    pub fn agreed(&self, cx: &Context) -> Option<Timestamp> {
        let least = self.sorted(cx, |offset| offset.least)?;
        let reached = least
            .get(least.len() - cx.enough_peers())
            .map(|least| least + millis(cx.network().schedule().skew()));
        Some(timestamp(
            reached.map_or(own(cx), |reached| reached.min(own(cx))) + millis(cx.now.monotonic),
        ))
    }

    /// The first round that no earlier run can have voted in, going by the later of our clock and
    /// the median of our peers': either may be wrong, so long as the other isn't.
    ///
    /// `None` while the two disagree on it and that still matters. The answer is final, and one
    /// drawn from a slow reply or a clock that is far ahead would cost rounds for nothing.
    pub fn first_unused_round(&self, cx: &Context) -> Option<Period> {
        let schedule = cx.network().schedule();
        let (skew, own, median) = (millis(schedule.skew()), own(cx), self.median(cx)?);
        let after = |offset: i128| {
            schedule
                .round_at(timestamp(offset + millis(self.started) + 2 * skew))
                .next()
        };
        let unused = after(own.max(median.most));
        let is_undisputed = after(own.min(median.most)) == unused;
        let is_within_tolerance = median.most - median.least <= skew / 2
            && median.is_near(own, skew)
            && cx.now.monotonic >= self.started + cx.timing.grace;
        let is_moot = schedule
            .round_at(timestamp(own.min(median.least) + millis(cx.now.monotonic)))
            >= unused;
        (is_undisputed || is_within_tolerance || is_moot).then_some(unused)
    }

    /// Bounds on the median of the peers' clocks. An authority that needs no peers is its own.
    fn median(&self, cx: &Context) -> Option<Offset> {
        let median = |bound: fn(&Offset) -> i128| {
            let all = self.sorted(cx, bound)?;
            Some(all.get(all.len() / 2).copied().unwrap_or(own(cx)))
        };
        Some(Offset {
            least: median(|offset| offset.least)?,
            most: median(|offset| offset.most)?,
        })
    }

    fn report(&mut self, cx: &mut Context) {
        let Some(median) = self.median(cx) else {
            return;
        };
        let skew = millis(cx.network().schedule().skew());
        let wrong = !median.is_near(own(cx), skew);
        if wrong && !self.wrong {
            cx.emit(Event::WrongClock {
                offset_ms: saturate(own(cx) - (median.least + median.most) / 2),
            });
        }
        self.wrong = wrong;
    }

    /// One bound for each peer heard from, ascending, if they make a quorum with us.
    fn sorted(&self, cx: &Context, bound: fn(&Offset) -> i128) -> Option<Vec<i128>> {
        let mut bounds: Vec<_> = cx
            .peers()
            .iter()
            .filter_map(|peer| self.offsets.get(peer))
            .map(bound)
            .collect();
        bounds.sort_unstable();
        (bounds.len() >= cx.enough_peers()).then_some(bounds)
    }
}

fn own(cx: &Context) -> i128 {
    i128::from(cx.now.wall.0) - millis(cx.now.monotonic)
}

fn millis(duration: Duration) -> i128 {
    duration.as_millis() as i128
}

fn timestamp(millis: i128) -> Timestamp {
    Timestamp(saturate(millis).max(0) as u64)
}

fn saturate(millis: i128) -> i64 {
    millis.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}
