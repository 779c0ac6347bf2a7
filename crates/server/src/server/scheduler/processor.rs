//! Divides the processor between reading requests and the work of their turns, and measures it.
//!
//! Turns are given a *slice* at a time, and the socket is read between two slices. So when the
//! processor is short, the queue forms in the scheduler and not in the kernel. Only the time that
//! passes is measured, so a slow core, a busy one and a share of one all look alike.

use std::ops::RangeInclusive;
use std::time::Duration;

/// *Work* is counted in the bytes that could be sent with it. These ratios need only be roughly true.
const TURN_WORK: f64 = 3000.0;
const AGREEMENT_WORK: f64 = 24_000.0;
/// About a millisecond, which is the longest that a request lies unread behind turns.
const SLICE_WORK: f64 = 8.0 * AGREEMENT_WORK;
/// The speed is averaged over enough work to span the pauses of a process that has a quota.
const AVERAGED_WORK: f64 = 64.0 * SLICE_WORK;
/// Pauses are averaged over this time, so that a single one sets off no long burst.
const AVERAGED_PAUSES_S: f64 = 1.0;
/// The usual period of a quota. A longer step means that the process was stopped, which says nothing of its speed.
const MAX_STEP: Duration = Duration::from_millis(100);
/// The part of the time that turns are sure of while the socket never runs dry.
const WORK_SHARE: RangeInclusive<f64> = 0.25..=0.875;
/// That part is the line's wait over this. The longer the line, the less use it is to read who else
/// would join it.
const LONG_LINE_S: f64 = 4.0;

pub(super) struct Processor {
    s_per_work: f64,
    /// What is left of the slice.
    left_work: f64,
    /// The time that turns are owed of their share.
    owed_s: f64,
    /// The length of the pauses in which replies have lately waited, each weighted by that length.
    pause_s: f64,
}

fn work(bytes: usize, opens_question: bool) -> f64 {
    bytes as f64 + TURN_WORK + if opens_question { AGREEMENT_WORK } else { 0.0 }
}

impl Processor {
    /// It counts as infinitely fast until it has been measured.
    pub(super) fn new() -> Self {
        Self {
            s_per_work: 0.0,
            left_work: f64::INFINITY,
            owed_s: 0.0,
            pause_s: 0.0,
        }
    }

    /// How long it takes over a reply.
    pub(super) fn time_s(&self, bytes: usize, opens_question: bool) -> f64 {
        work(bytes, opens_question) * self.s_per_work
    }

    /// Notes the time since the scheduler last ran.
    pub(super) fn note_pause(&mut self, pause_s: f64, replies_waited: bool) {
        let pause_s = pause_s.min(MAX_STEP.as_secs_f64());
        let seen_s = if replies_waited { pause_s } else { 0.0 };
        self.pause_s += (seen_s - self.pause_s) * pause_s / AVERAGED_PAUSES_S;
    }

    /// How much of the link's time it must be able to send at once, for the link to last through most of its pauses.
    ///
    /// A process that has a quota, or a busy host, runs for a few milliseconds and then stands still for tens.
    /// See `journal/speed/a-paused-cache-left-its-link-idle.md`.
    pub(super) fn burst_s(&self) -> f64 {
        (2.0 * self.pause_s).min(MAX_STEP.as_secs_f64())
    }

    pub(super) fn has_room(&self) -> bool {
        self.left_work > 0.0
    }

    /// Whether a slice is due even though requests lie unread.
    pub(super) fn owes_slice(&self) -> bool {
        self.owed_s > 0.0
    }

    pub(super) fn spend(&mut self, bytes: usize, opens_question: bool) {
        self.left_work -= work(bytes, opens_question);
    }

    pub(super) fn begin_slice(&mut self) {
        self.left_work = SLICE_WORK;
    }

    pub(super) fn end_slice(&mut self, took: Duration) {
        let (took_s, work) = (
            took.min(MAX_STEP).as_secs_f64(),
            SLICE_WORK - self.left_work,
        );
        let surprise_s = took_s - work * self.s_per_work;
        // Most of a short slice's time is the cost of waking, which a busy server doesn't pay.
        if !self.has_room() || surprise_s < 0.0 {
            self.s_per_work += surprise_s / AVERAGED_WORK.max(work);
        }
        self.owed_s = self.owed_s.max(0.0) - took_s;
    }

    /// Notes that turns waited for reading, while a new question would wait for `line_s`.
    ///
    /// A crowd behind a few addresses waits in side lines, so turns also get the `share_aside` that those are sure of.
    /// Their length doesn't count, or one range could fill its own and keep everyone's datagrams unread.
    pub(super) fn hold_up(&mut self, took: Duration, line_s: f64, share_aside: f64) {
        let share = (line_s / LONG_LINE_S)
            .max(share_aside)
            .clamp(*WORK_SHARE.start(), *WORK_SHARE.end());
        self.owed_s += took.min(MAX_STEP).as_secs_f64() * share / (1.0 - share);
    }
}
