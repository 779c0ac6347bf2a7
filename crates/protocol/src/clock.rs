//! Peers' clocks, and the four rules that rest on them. The *skew* is the most that honest clocks
//! may differ, and a round's *cut* is the time at which it opens.
//!
//! 1. A round opens only when a quorum's clocks are within a grace of its cut. Otherwise a few
//!    clocks that are ahead could sign future periods, and those documents would outrank the real
//!    ones.
//! 2. An authority that has lost its journal sits out every round whose cut is not more than a skew
//!    and a grace after its start. When it voted, an honest clock was within a grace of the cut (rule
//!    1), and every other was within a skew of that. So it can't have voted in any later round.
//! 3. A jump of the system clock is believed only when peers whose clocks didn't jump confirm it,
//!    be it from [before their reboots](crate::reached), when a quorum has signed a document at the new
//!    time, or when it is a short step forward just after a restart.
//! 4. Agents are [told](Clocks::told) the time that most clocks show, and only while that is clear.
//!
//! Clocks are compared as *offsets*: a time of day less our monotonic clock, in milliseconds. An
//! offset stays the same as time passes, so an old reading is as good as a new one.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use lanternway_format::{Period, PublicKey, Timestamp};

use crate::{
    Event, Message, Now, Stored,
    context::Context,
    effects::Effects,
    nonces::{Nonces, for_peer},
    reached::Reached,
    records::{self, BEGAN, CLOCK, StartError},
    steady_clock::{SteadyClock, offset},
};

/// Pings that may still be answered.
const OPEN_PINGS: usize = 32;

/// A peer is silent once its last answer is so many pings old.
const SILENT_PINGS: u32 = 2;

/// Smaller moves of a clock are taken for drift and rounding.
const LEAST_JUMPS_IN_A_SKEW: i128 = 8;

pub(crate) struct Clocks {
    steady: SteadyClock,
    /// The jump that was last reported.
    reported_jump: Option<i128>,
    /// The period of our newest document when we last went by the system clock.
    newest_before_jump: Option<Period>,
    started: Duration,
    /// Since when the journal has had all that we said. Earlier runs of this boot count, though they never learnt the time.
    journal_began: Duration,
    /// After a restart, the earliest offset that it has gone by since.
    restarted_on: Option<i128>,
    pings: VecDeque<(u64, Duration)>,
    last_ping: Option<Duration>,
    peers: BTreeMap<PublicKey, PeerClock>,
    reached: Reached,
    /// Whether three peers have agreed with our time since it was last set.
    is_shared: bool,
    /// The offset that it went by when they first did.
    first_shared: Option<i128>,
    wrong: bool,
}

struct PeerClock {
    offset: Offset,
    /// See [`Message::Pong`].
    setting: u64,
    /// When we sent the last ping that it answered with that setting.
    asked: Duration,
    past: Past,
}

/// How a peer came by a time that isn't ours. A peer that starts under a bad time server knows of no
/// jump, so we keep track for it.
#[derive(Clone, Copy, PartialEq)]
enum Past {
    /// It had that time before our clock was set, or has run on since it last agreed with us.
    Steady,
    /// It had that time when we first heard it, but its clock was set after ours.
    Unknown,
    /// It was seen to be set to that time.
    Jumped,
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
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
        is_restart: bool,
    ) -> Result<Self, StartError> {
        let (now, mut steady) = (cx.now, SteadyClock::new(cx.now));
        let drift = millis(cx.network().schedule().skew()) / LEAST_JUMPS_IN_A_SKEW;
        if !records::read(stored, CLOCK)?.is_some_and(|record| steady.resume(record, drift)) {
            effects.store(CLOCK, &steady.record());
        }
        let began = records::read::<Duration>(stored, BEGAN)?;
        if began.is_none() {
            effects.store(BEGAN, &now.monotonic);
        }
        Ok(Self {
            journal_began: began.map_or(now.monotonic, |it| it.min(now.monotonic)),
            steady,
            reported_jump: None,
            newest_before_jump: None,
            started: now.monotonic,
            restarted_on: is_restart.then(|| offset(now)),
            pings: VecDeque::new(),
            last_ping: None,
            peers: BTreeMap::new(),
            reached: Reached::restore(cx, stored)?,
            is_shared: false,
            first_shared: None,
            wrong: false,
        })
    }

    /// Returns the time that the whole protocol goes by, from the machine's clocks.
    pub fn read(&mut self, cx: &Context, effects: &mut Effects, machine: Now) -> Now {
        let skew = millis(cx.network().schedule().skew());
        let mut now = self.steady.read(machine);
        let is_confirmed = self.steady.jump().abs() > skew / LEAST_JUMPS_IN_A_SKEW
            && (self.is_left_behind(cx, now, machine)
                || self.corrects_restart(cx, machine)
                || self.is_confirmed(cx, now, machine));
        if is_confirmed {
            now = self.steady.confirm(machine.monotonic);
            effects.store(CLOCK, &self.steady.record());
            self.restarted_on = self.restarted_on.map(|first| first.min(offset(now)));
            self.is_shared = false;
            self.reached.forget_peers();
        }
        let jump = Some(self.steady.jump()).filter(|jump| jump.abs() > skew);
        if jump.is_none() {
            self.newest_before_jump = Some(cx.newest_period());
        }
        let is_news = match (jump, self.reported_jump) {
            (Some(jump), Some(reported)) => (jump - reported).abs() > skew,
            (jump, reported) => jump != reported || is_confirmed,
        };
        if is_news {
            self.reported_jump = jump;
            effects.emit(
                jump.map_or(Event::JumpEnded { is_confirmed }, |by| Event::ClockJumped {
                    by_ms: saturate(by),
                    time: now.wall,
                }),
            );
        }
        now
    }

    /// Another host may have spoken for our seat between two of our runs.
    pub fn give_up_journal(&mut self) {
        self.journal_began = self.started;
    }

    /// See [`Message::Pong`].
    pub fn setting(&self) -> u64 {
        self.steady.setting()
    }

    /// When this run began. Once peers have agreed with our time, a step forward is taken for a pause of the
    /// machine, which doesn't move that.
    pub fn started_at(&self, cx: &Context) -> Timestamp {
        let offset = (self.first_shared).map_or(own(cx), |first| first.min(own(cx)));
        timestamp(offset + millis(self.started))
    }

    /// Whether a document has come since the jump, of the round that the system clock is in, and we are
    /// far from that round. The network goes by the new time then, whatever we made of our peers' clocks.
    fn is_left_behind(&self, cx: &Context, now: Now, machine: Now) -> bool {
        let (schedule, newest) = (cx.network().schedule(), cx.newest_period());
        self.newest_before_jump
            .is_some_and(|before| before < newest)
            && schedule.round_at(machine.wall) == newest
            && schedule.round_at(now.wall + schedule.skew() + cx.timing.grace) < newest
    }

    /// Whether the system clock has stepped forward within a period of a restart, by less than a
    /// period in all. A machine often boots on a slow clock, and if most did, no three peers could
    /// confirm the correction, and every later list would be late. If the step is wrong, rounds come
    /// a little early, which breaks no promise.
    fn corrects_restart(&self, cx: &Context, machine: Now) -> bool {
        let period = cx.network().schedule().length;
        self.restarted_on.is_some_and(|first| {
            machine.monotonic < self.started + period
                && self.steady.jump() > 0
                && offset(machine) - first < millis(period)
        })
    }

    /// Whether three peers agree with the system clock's new time. Two may lie, so one is honest.
    ///
    /// A peer whose own clock was seen to jump doesn't count, as it may follow the same bad time
    /// server. One that started after us may have started under that server, so it counts only against
    /// a time that no honest peer is known to have shared. Nor does one count that agrees with the old
    /// time too: otherwise clocks that creep ahead together would confirm each other, a skew at a time.
    fn is_confirmed(&self, cx: &Context, now: Now, machine: Now) -> bool {
        let (skew, members) = (millis(cx.network().schedule().skew()), cx.peers());
        let (old, new) = (offset(now), offset(now) + self.steady.jump());
        let clocks = members
            .iter()
            .filter_map(|peer| Some((peer, self.peers.get(peer)?)));
        // Two liars and a peer that booted on a wrong clock can lead us astray. When the clocks are
        // put right, every peer seems to jump, and we would stay wrong for good. So for a return to a
        // time that we went by before, any three peers will do.
        let is_return = self.steady.has_returned(skew);
        let witnesses = clocks.filter(|(peer, clock)| {
            let is_credible = match clock.past {
                Past::Steady => true,
                Past::Unknown => !self.is_shared,
                Past::Jumped => false,
            };
            (is_return || is_credible || self.reached.supports(cx, peer, machine.wall))
                && clock.offset.is_near(new, skew)
                && !clock.offset.is_near(old, skew)
        });
        witnesses.count() > cx.committee.liars()
    }

    /// Pings all peers when it is time, sooner when `urgent`. Returns whether it did.
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        nonces: &mut Nonces,
        urgent: bool,
    ) -> bool {
        let interval = if urgent || self.wrong || self.reported_jump.is_some() {
            cx.timing.resend
        } else {
            cx.timing.ping
        };
        let due = self
            .last_ping
            .is_none_or(|last| effects.wait_until(last + interval));
        if due {
            self.last_ping = Some(cx.now.monotonic);
            effects.wake_at(cx.after(interval));
            self.ping(cx, effects, nonces, &cx.clock_peers());
            self.report(cx, effects);
            self.note_time(cx, effects);
        }
        due
    }

    /// A peer that is silent may be paused, even if this run has never heard it.
    fn note_time(&mut self, cx: &Context, effects: &mut Effects) {
        let is_silent =
            |it: &PeerClock| it.asked + SILENT_PINGS * cx.timing.ping <= cx.now.monotonic;
        let has_silent = (cx.peers().iter()).any(|it| self.peers.get(it).is_none_or(is_silent));
        match self.agreed(cx) {
            Some(agreed) if has_silent => self.reached.note(cx, effects, agreed),
            Some(_) => {}
            None => self.reached.advance(cx, effects),
        }
    }

    /// The time that we have noted, if this peer's clock has yet to get there.
    pub fn reached_before(&self, cx: &Context, peer: &PublicKey) -> Option<Timestamp> {
        let theirs = timestamp(self.peers.get(peer)?.offset.most + millis(cx.now.monotonic));
        (self.reached.own(cx)).filter(|it| *it > theirs + cx.network().schedule().skew())
    }

    /// Takes what a peer has sent with its answer to a ping.
    pub fn handle_reached(&mut self, cx: &Context, peer: PublicKey, nonce: u64, time: Timestamp) {
        if self.asked(&peer, nonce).is_some() {
            self.reached.handle(cx, peer, time);
        }
    }

    pub fn ping(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        nonces: &mut Nonces,
        peers: &[PublicKey],
    ) {
        let secret = nonces.next();
        self.pings.push_front((secret, cx.now.monotonic));
        self.pings.truncate(OPEN_PINGS);
        for peer in peers {
            let nonce = for_peer(secret, peer);
            effects.send(*peer, Message::Ping { nonce });
        }
    }

    /// When we sent this peer the ping with this nonce. Only that shows that it answered after we asked.
    pub fn asked(&self, peer: &PublicKey, nonce: u64) -> Option<Duration> {
        let ping = (self.pings.iter()).find(|(secret, _)| for_peer(*secret, peer) == nonce);
        ping.map(|(_, sent)| *sent)
    }

    pub fn handle_pong(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        peer: PublicKey,
        sent: Duration,
        clock: Timestamp,
        setting: u64,
    ) {
        let clock = i128::from(clock.0);
        // It read its clock at some moment between our ping and now. Assuming that it was halfway
        // would let anyone who delays packets shift our view of the time. Each end allows a
        // millisecond for rounding.
        let fresh = Offset {
            least: clock - millis(cx.now.monotonic) - 1,
            most: clock - millis(sent) + 1,
        };
        let known = self.peers.get(&peer);
        // Earlier bounds still hold, so one quick reply is not undone by later slow ones.
        let narrowed = known.map(|old| Offset {
            least: old.offset.least.max(fresh.least),
            most: old.offset.most.min(fresh.most),
        });
        // Bounds that contradict each other mean that a clock has drifted or stepped.
        let offset = narrowed
            .filter(|offset| offset.least <= offset.most)
            .unwrap_or(fresh);
        let skew = millis(cx.network().schedule().skew());
        let has_moved =
            narrowed.is_some_and(|both| both.least - both.most > skew / LEAST_JUMPS_IN_A_SKEW);
        let is_sharp = fresh.most - fresh.least <= skew;
        let age = clock - i128::from(setting);
        let past = match known {
            _ if offset.is_near(own(cx), skew) && is_sharp => Past::Steady,
            None if age < own(cx) + millis(sent) - i128::from(self.setting()) => Past::Unknown,
            None => Past::Steady,
            // A peer also seems to move when our own monotonic clock stands still, as in a paused
            // virtual machine. That shows if its clock has run unset for longer than we have counted
            // since it had another setting.
            Some(old)
                if has_moved
                    && old.setting != setting
                    && age <= millis(cx.now.monotonic - old.asked) + skew =>
            {
                Past::Jumped
            }
            Some(old) => old.past,
        };
        // A slow answer can hide a move, so the new setting stays news until we have a sharp one.
        let (setting, asked) = match known {
            Some(old) if old.setting != setting && !has_moved && !is_sharp => {
                (old.setting, old.asked)
            }
            _ => (setting, sent),
        };
        let clock = PeerClock {
            offset,
            setting,
            asked,
            past,
        };
        self.peers.insert(peer, clock);
        let agreeing = (self.peers.values()).filter(|clock| clock.offset.is_near(own(cx), skew));
        self.is_shared |= agreeing.count() > cx.committee.liars();
        self.first_shared = self.first_shared.or(self.is_shared.then(|| own(cx)));
        let offset_ms = saturate((offset.least + offset.most) / 2 - own(cx));
        effects.emit(Event::Clock {
            peer,
            offset_ms,
            round_trip: cx.now.monotonic - sent,
        });
    }

    /// The time by which rounds open. `None` until five peers have been heard from.
    ///
    /// It is our own time, unless that is ahead of the peers. We take the fifth latest of their
    /// clocks, each at the earliest that it can be, and go at most a grace past it. So two liars
    /// can't pull us ahead. Nor can they hold us back while five honest peers answer.
    pub fn agreed(&self, cx: &Context) -> Option<Timestamp> {
        let least = self.sorted(cx, |offset| offset.least)?;
        let reached = least
            .get(least.len() - cx.enough_peers())
            .map(|least| least + millis(cx.timing.grace));
        Some(timestamp(
            reached.map_or(own(cx), |reached| reached.min(own(cx))) + millis(cx.now.monotonic),
        ))
    }

    /// The later of our clock and the median of our peers', so it is enough that one of the two is right.
    pub fn latest(&self, cx: &Context) -> Option<Timestamp> {
        let offset = own(cx).max(self.median(cx)?.most);
        Some(timestamp(offset + millis(cx.now.monotonic)))
    }

    /// The time that we tell agents, who sign it as their revision. `used` is the latest round that we know of.
    ///
    /// It is our own, moved as far as needed to lie among the middle clocks. So it is right while ours is wrong, and a
    /// wrong clock among the last six costs no receipt. A revision that is too high or too low ranks wrongly for
    /// good. So we tell nothing while the clocks are in two halves, or a large minority is a period away, or they have
    /// been ahead and are still behind that.
    pub fn told(&self, cx: &Context, used: Period) -> Option<Timestamp> {
        let (schedule, own) = (cx.network().schedule(), own(cx));
        let with_own = |bound| {
            let mut all = self.sorted(cx, bound)?;
            all.insert(all.partition_point(|it| *it < own), own);
            Some(all)
        };
        let (least, most) = (with_own(|it| it.least)?, with_own(|it| it.most)?);
        let (count, last) = (least.len(), least.len() - 1);
        // Each end may have the liars, or as many as a quorum can spare.
        let outliers = (count - cx.committee.quorum()).max(cx.committee.liars());
        let outliers = outliers.min(last / 2);
        let spread = |outliers: usize| least[last - outliers] - most[outliers];
        let is_divided = spread(last / 2) > millis(schedule.skew())
            || spread(outliers) > millis(schedule.length);
        let middle = Offset {
            least: least[last / 2],
            most: most[count / 2],
        };
        // A clock that is plainly wrong has no say, or with two liars it would be half of six.
        let is_sound = middle.is_near(own, millis(schedule.skew()));
        let middle = if is_sound { middle } else { self.median(cx)? };
        let offset = own.clamp(middle.least, middle.most);
        let time = timestamp(offset + millis(cx.now.monotonic));
        // Rounds open, and are sat out, a few skews early at most.
        let was_ahead = used > schedule.round_at(time + schedule.length / 4);
        (!is_divided && !was_ahead).then_some(time)
    }

    /// The first round of which our journal has all that we have said.
    pub fn first_journaled_round(&self, cx: &Context) -> Option<Period> {
        self.first_round_after(cx, self.journal_began)
    }

    /// The first round that no earlier run of ours can have voted in.
    pub fn first_unused_round(&self, cx: &Context) -> Option<Period> {
        self.first_round_after(cx, self.started)
    }

    /// The first round that can't have opened by this monotonic time.
    ///
    /// We go by the later of our clock and the median of our peers', so it is enough that one of
    /// the two is right. The answer is stored and never lowered, and one drawn from a slow reply or
    /// a wrong clock would make us sit out rounds for nothing. So it is `None` while it is in
    /// doubt.
    fn first_round_after(&self, cx: &Context, start: Duration) -> Option<Period> {
        let schedule = cx.network().schedule();
        let (skew, own, median) = (millis(schedule.skew()), own(cx), self.median(cx)?);
        let margin = skew + millis(cx.timing.grace);
        let past_margin = |time: i128| schedule.round_at(timestamp(time + margin)).next();
        let after = |offset: i128| past_margin(offset + millis(start));
        let unused = after(own.max(median.most));
        // Two liars and one wrong clock are the median of five answers. So five peers must be near the
        // time that the answer rests on, as they must to open a round.
        if unused > past_margin(i128::from(self.agreed(cx)?.0) + skew) {
            return None;
        }
        // There is no doubt if both clocks give the same round.
        let is_undisputed = after(own.min(median.most)) == unused;
        // Waiting won't help if the readings are already sharp and agree as well as clocks must.
        let is_within_tolerance = median.most - median.least <= skew / 2
            && median.is_near(own, skew)
            && cx.now.monotonic >= self.started + cx.timing.grace;
        // And nothing is lost if the round has come even by the slower clock.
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

    fn report(&mut self, cx: &Context, effects: &mut Effects) {
        let Some(median) = self.median(cx) else {
            return;
        };
        let skew = millis(cx.network().schedule().skew());
        let wrong = !median.is_near(own(cx), skew);
        if !wrong && self.wrong {
            effects.emit(Event::RightClock);
        } else if wrong && !self.wrong {
            effects.emit(Event::WrongClock {
                offset_ms: saturate(own(cx) - (median.least + median.most) / 2),
            });
        }
        self.wrong = wrong;
    }

    /// One bound for each peer heard from, ascending, if they make a quorum with us.
    fn sorted(&self, cx: &Context, bound: fn(&Offset) -> i128) -> Option<Vec<i128>> {
        let mut bounds: Vec<_> = cx
            .clock_peers()
            .iter()
            .filter_map(|peer| self.peers.get(peer))
            .map(|clock| bound(&clock.offset))
            .collect();
        bounds.sort_unstable();
        (bounds.len() >= cx.enough_peers()).then_some(bounds)
    }
}

/// Our own clock, on the scale of an [`Offset`].
fn own(cx: &Context) -> i128 {
    offset(cx.now)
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
