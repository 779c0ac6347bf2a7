//! What a link does when its pull or a stream stops.
//!
//! Some paths cut every flow after its first kilobytes, with a reset or in silence. So when a pull or a stream stops, the
//! link asks for a little less than that brought on each of several new streams. Silence may have other causes, so the
//! silent one is kept, and if it goes on after all then the link goes back to it. The length that a link has learnt is
//! its own, or one server could choose the lengths that others see.

use lanternway_net::time::Instant;

use super::{Carrier, FIRST_WINDOW_BYTES, Flow, Pull, Pulse, Silent};

/// A path that cuts flows sooner is given up, since heads and outlines would be most of what it brings.
const LEAST_FLOW_BYTES: u64 = 2048;
/// Flows that are cut later than this bring enough for the machine to replace them itself.
const MOST_CUT_BYTES: u64 = 80_000;
/// Behind a policer TCP is often silent for seconds, and each new flow starves the others. So with each false alarm a
/// silence must last longer: by so many times after none, one, and more. A cut may still come, since any flow can pause.
const PATIENCES: [u32; 3] = [1, 4, 8];

impl Carrier<'_> {
    /// When the pull, or else one of the flows, next counts as silent.
    pub(super) fn next_silence(&self) -> Option<Instant> {
        match self.pull.as_ref().filter(|_| self.is_pulling()) {
            Some(pull) => self.pull_silent_from(pull),
            None => (self.flows.iter().filter_map(|it| self.flow_silent_from(it))).min(),
        }
    }

    fn pull_silent_from(&self, pull: &Pull<'_>) -> Option<Instant> {
        let is_at_cut = self.length_of_cut(&pull.pulse).is_some();
        (self.silent_from(&pull.pulse, is_at_cut)).filter(|_| self.wanted.bytes() > 0)
    }

    /// TCP repairs any silence but a cut. Where flows are cut, what it repeats counts too, so a short one may die early.
    fn flow_silent_from(&self, flow: &Flow) -> Option<Instant> {
        let (is_likely, is_at_cut) = (
            self.is_cut_likely(),
            self.length_of_cut(&flow.pulse).is_some(),
        );
        let may_be_cut =
            self.length_of_flows_cut(flow).is_some() || is_likely && self.flow_bytes.is_some();
        (self.silent_from(&flow.pulse, is_at_cut && is_likely)).filter(|_| may_be_cut)
    }

    /// Unless a cut `is_expected` just there, it may be waiting behind the others' bytes, so its time counts from those.
    fn silent_from(&self, pulse: &Pulse, is_expected: bool) -> Option<Instant> {
        let (line, owed_from) = (self.route.outbox.mailbox.line(), pulse.owed_from?);
        let since = match is_expected {
            true => owed_from,
            false => owed_from.max(line.last_arrival),
        };
        let alarms = line.false_alarms as usize * usize::from(!line.is_cut_likely());
        Some(since + pulse.patience(self.route.policy) * PATIENCES[alarms.min(PATIENCES.len() - 1)])
    }

    pub(super) fn is_cut_likely(&self) -> bool {
        self.route.outbox.mailbox.line().is_cut_likely()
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
            self.shorten(self.length_of_flows_cut(&flow));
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

    /// Behind a short queue most of a stream's first window is lost, and counts towards the cut. So while nothing has
    /// got much beyond one window, a stream may have been cut at any length.
    fn length_of_flows_cut(&self, flow: &Flow) -> Option<u64> {
        let longest_bytes = self.route.outbox.mailbox.line().longest_flow_bytes;
        match longest_bytes * 4 / 5 < FIRST_WINDOW_BYTES {
            true => self.shorter_than(&flow.pulse),
            false => self.length_of_cut(&flow.pulse),
        }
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
        self.flow_bytes = None;
        self.route.outbox.mailbox.line().handle_false_alarm();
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
