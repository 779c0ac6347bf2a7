//! Keeps peers on thin links level with the uploads, so that a round can count on them.
//!
//! A queue shows only a second or two after the batches that caused it, which near a cut is too late. So links that
//! were thin are left to the next round whether or not they look full by then.

use std::time::Duration;

use lanternway_format::{Period, Schedule, Timestamp};

use crate::{Slowest, Timing, context::Context};

/// What an origin may pass on even while the thin links have no room. Three peers that are all but cut off must not
/// stop the other six's receipts. Six origins at this rate carry the usual uploads of 8,000 relays.
const LEAST_BYTES_A_SECOND: usize = 500;

/// How long it saves that up. Each batch costs a certificate, however short it is.
const TURN: Duration = Duration::from_secs(3);

/// A round that has no document after so many first views' time is held up by something else.
const LONGEST_ROUND_VIEWS: u32 = 12;

#[derive(Default)]
pub(super) struct ThinLinks {
    remembered_until: Duration,
    /// When the last batches have had their time at the least rate.
    next_turn: Duration,
}

impl ThinLinks {
    /// Takes a report of their room, and what batches have taken since the last. Returns what they may be given.
    pub fn room_bytes(&mut self, cx: &Context, slowest: Slowest, spent_bytes: usize) -> usize {
        if spent_bytes > 0 {
            let seconds = spent_bytes as f64 / LEAST_BYTES_A_SECOND as f64;
            self.next_turn = cx.after(Duration::from_secs_f64(seconds).min(TURN));
        }
        if slowest.is_thin {
            // Links that only rounds fill show it once a period.
            self.remembered_until = cx.after(cx.network().schedule().length);
        }
        match slowest.room_bytes {
            _ if cx.now.monotonic < self.remembered_until
                && is_near_a_round(cx.network().schedule(), cx.now.wall, cx.newest_period()) =>
            {
                0
            }
            0 if self.next_turn + cx.batch_delay() <= cx.now.monotonic => {
                LEAST_BYTES_A_SECOND * TURN.as_secs() as usize
            }
            room_bytes => room_bytes,
        }
    }
}

/// From a sixth of a period before a cut until its document. One that is late still comes first, but one that can't
/// be made at all leaves uploads a third of each period, and most of a long one.
fn is_near_a_round(schedule: &Schedule, now: Timestamp, newest: Period) -> bool {
    let timing = Timing::new(schedule);
    let round = schedule.round_at(now + (schedule.length / 6).min(timing.upload));
    let longest = (schedule.length / 2).min(LONGEST_ROUND_VIEWS * timing.view);
    newest < round && now < schedule.cut(round) + longest
}

#[test]
fn a_round_without_a_document_stops_uploads_for_twelve_views_at_most() {
    for (length_s, stopped_s) in [(60, 30), (3600, 240)] {
        let (genesis, length) = (Timestamp(1 << 40), Duration::from_secs(length_s));
        let schedule = Schedule { genesis, length };
        let end = schedule.cut(Period(5)) + Duration::from_secs(stopped_s);
        let times = [end - Duration::from_millis(1), end];
        assert_eq!(
            times.map(|it| is_near_a_round(&schedule, it, Period(4))),
            [true, false]
        );
    }
}
