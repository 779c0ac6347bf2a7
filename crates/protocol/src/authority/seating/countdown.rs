//! A start that the old committee's members share, in a period for which a hand-over is due.
//!
//! Each must [leave](super::leaving) that round or stay in it as the others do, and that takes four timed steps. By
//! their clocks, each step would have to be longer than a skew. So they count from a signal, as in Srikanth and
//! Toueg's synchronisation: each says when the cut has come, repeats what three others say, and starts once six have
//! said it. Three of those six are honest and connected, so all start within two messages' time of each other.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Period, PublicKey, Timestamp};

use crate::{Message, context::Context, effects::Effects};

#[derive(Default)]
pub(super) struct Countdown {
    /// The period whose cut each member last spoke of, we too.
    cuts: BTreeMap<PublicKey, Period>,
    next_repeat: Duration,
    /// When six had spoken of this period's.
    began: Option<(Period, Timestamp)>,
}

impl Countdown {
    pub fn handle_cut(&mut self, cx: &Context, from: PublicKey, period: Period) {
        if cx.committee.seat_of(&from).is_some() {
            self.cuts.insert(from, period);
        }
    }

    /// `due` is the first period of the hand-over, as far as we know of one.
    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, due: Option<Period>) {
        let (schedule, now) = (cx.network().schedule(), cx.now.wall);
        // No right clock is further ahead of ours.
        let period = schedule.round_at(now + schedule.skew());
        if now >= self.late_opening(cx, period) || cx.seat().is_none() {
            return;
        }
        let count = |cuts: &BTreeMap<_, _>| cuts.values().filter(|it| **it == period).count();
        let has_come = due.is_some_and(|due| due <= period) && now >= schedule.cut(period);
        if (has_come || count(&self.cuts) > cx.committee.liars())
            && effects.every(&mut self.next_repeat, cx.timing.resend)
        {
            self.cuts.insert(cx.identity, period);
            effects.send_to(&cx.peers(), Message::Cut(period));
        }
        if count(&self.cuts) >= cx.committee.quorum() {
            self.began = Some((period, self.start(cx, period).min(now)));
        }
    }

    /// When the steps of this period begin. A skew after our cut, every right clock has reached it.
    fn start(&self, cx: &Context, period: Period) -> Timestamp {
        let schedule = cx.network().schedule();
        match self.began {
            Some((of, began)) if of == period => began,
            _ => schedule.cut(period) + schedule.skew(),
        }
    }

    /// The end of so many steps. One is enough for two members' starts to differ, and for a message.
    pub fn after_steps(&self, cx: &Context, period: Period, steps: usize) -> Timestamp {
        self.start(cx, period) + cx.timing.grace * steps as u32
    }

    /// When the old committee votes, if the hand-over has not started.
    pub fn late_opening(&self, cx: &Context, period: Period) -> Timestamp {
        self.after_steps(cx, period, super::leaving::surely_one_good(cx))
    }
}
