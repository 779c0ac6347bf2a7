//! What a link does when its pull or a stream stops.
//!
//! Some paths cut every flow after its first kilobytes, with a reset or in silence. So when a pull or a stream stops, the
//! link asks for a little less than that brought on each of several new streams. Silence may have other causes, so the
//! silent one is kept, and if it goes on after all then the link goes back to it. The length that a link has learnt is
//! its own, or one server could choose the lengths that others see.

use std::time::Duration;

use lanternway_net::time::Instant;

use super::{Carrier, Flow, Pull, Pulse, Silent};

/// A path that cuts flows sooner is given up, since heads and outlines would be most of what it brings.
const LEAST_FLOW_BYTES: u64 = 2048;
/// Flows that are cut later than this bring enough for the machine to replace them itself.
const MOST_CUT_BYTES: u64 = 80_000;
/// Behind a policer TCP is often silent for seconds, and each new flow starves the others. So once a download has
/// mistaken that for a cut, a flow must be silent for so many times as long.
const MISLED_PATIENCES: u32 = 16;

impl Carrier<'_> {
    /// When the pull, or else one of the flows, next counts as silent.
    pub(super) fn next_silence(&self) -> Option<Instant> {
        match self.pull.as_ref().filter(|_| self.is_pulling()) {
            Some(pull) => self.pull_silent_from(pull),
            None => (self.flows.iter().filter_map(|it| self.flow_silent_from(it))).min(),
        }
    }

    /// One that has stopped short of a cut may be waiting behind the other links' bytes, so its time counts from those.
    fn pull_silent_from(&self, pull: &Pull<'_>) -> Option<Instant> {
        let mut since = pull.pulse.owed_from.filter(|_| self.wanted.bytes() > 0)?;
        if self.length_of_cut(&pull.pulse).is_none() {
            since = since.max(self.route.outbox.mailbox.line().last_arrival);
        }
        Some(since + self.patience(&pull.pulse))
    }

    /// TCP repairs any silence but a cut. Where flows are cut, what it repeats counts too, so a short one may die early.
    fn flow_silent_from(&self, flow: &Flow) -> Option<Instant> {
        let is_short = self.flow_bytes.is_some() && self.is_cut_likely();
        let may_be_cut = is_short || self.length_of_cut(&flow.pulse).is_some();
        let was_misled = !is_short && self.route.outbox.mailbox.line().was_misled;
        let patiences = if was_misled { MISLED_PATIENCES } else { 1 };
        Some(flow.pulse.owed_from.filter(|_| may_be_cut)? + self.patience(&flow.pulse) * patiences)
    }

    fn patience(&self, pulse: &Pulse) -> Duration {
        pulse.patience(self.route.policy) * (1 << self.false_alarms.min(8))
    }

    pub(super) fn is_cut_likely(&self) -> bool {
        self.route.outbox.mailbox.line().is_cut_likely
    }

    pub(super) fn handle_silence(&mut self) {
        let is_past = |time: Option<Instant>| time.is_some_and(|it| it <= Instant::now());
        if let Some(pull) = self.pull.as_ref().filter(|_| self.is_pulling()) {
            if is_past(self.pull_silent_from(pull)) {
                self.shorten(self.length_of_cut(&pull.pulse));
                self.silent = Some(Silent::Pull);
            }
        } else if let Some(index) =
            (self.flows.iter()).position(|it| is_past(self.flow_silent_from(it)))
        {
            let (flow, mailbox) = (self.flows.remove(index), self.route.outbox.mailbox);
            // One that was asked for more, as a racer is, has only met the cut.
            let has_died_early = Some(flow.pulse.brought_bytes) < self.flow_bytes;
            if has_died_early && mailbox.line().handle_lost_short_flow() {
                self.flows.clear();
                return self.go_back();
            }
            self.shorten(self.length_of_cut(&flow.pulse));
            if self.silent.is_none() || !self.is_cut_likely() {
                (self.pull, self.silent) = (None, Some(Silent::Flow(flow.into())));
            }
        }
    }

    /// What to ask of each flow, unless another has passed the length at which this one stopped.
    pub(super) fn length_of_cut(&self, pulse: &Pulse) -> Option<u64> {
        let longest_bytes = self.route.outbox.mailbox.line().longest_flow_bytes;
        (self.shorter_than(pulse))
            .filter(|_| (longest_bytes * 4 / 5..MOST_CUT_BYTES).contains(&pulse.brought_bytes))
    }

    /// What should pass, with its head and its outline, on a path that has cut this one.
    pub(super) fn shorter_than(&self, pulse: &Pulse) -> Option<u64> {
        let so_far = self.flow_bytes.unwrap_or(u64::MAX);
        Some(pulse.brought_bytes.min(so_far) * 3 / 4).filter(|it| *it >= LEAST_FLOW_BYTES)
    }

    pub(super) fn shorten(&mut self, flow_bytes: Option<u64>) {
        self.flow_bytes = flow_bytes.or(self.flow_bytes);
    }

    /// The silence had another cause. A silent flow stays unless another has begun to bring its bytes.
    pub(super) fn go_back(&mut self) {
        (self.flow_bytes, self.false_alarms) = (None, self.false_alarms + 1);
        self.route.outbox.mailbox.line().is_cut_likely = false;
        self.opening.clear();
        self.flows.retain(|it| it.pulse.brought_bytes > 0);
        match (self.silent.take(), &mut self.pull) {
            (_, Some(pull)) => {
                pull.pulse.owed_from = None;
                self.end_race();
            }
            (Some(Silent::Flow(mut flow)), _) if self.flows.is_empty() => {
                flow.pulse.owed_from = (!flow.is_idle()).then(Instant::now);
                self.flows.push(*flow);
            }
            _ => {}
        }
    }
}
