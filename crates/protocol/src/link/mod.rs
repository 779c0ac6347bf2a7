//! The sending end of the links between authorities, without sockets or clock, for every driver.
//!
//! Times are from any fixed instant.

mod gauge;
mod outbox;

use std::time::Duration;

use crate::{Pace, Slowest};
pub use outbox::Outbox;

/// A message's length comes before it.
pub const FRAME_HEADER_BYTES: usize = 4;

/// What a queued message is counted to cost beyond its length, so that tiny ones are bounded too.
pub const MESSAGE_OVERHEAD_BYTES: usize = 256;

/// Acknowledgements are at least this far apart, and this close while the protocol is behind.
pub const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(200);

/// Having read this much more, the listener acknowledges at once, to keep a fast link full.
pub const ACKNOWLEDGEMENT_BYTES: u64 = 256 << 10;

impl Pace {
    /// What the `needed` best of these links can take. The others must not hold a quorum up.
    ///
    /// Any peer can make its link look slow, so the slowest are overlooked, one for each of the `liars`.
    ///
    /// On no lane has data queued for longer than `proven_wait` and then arrived.
    pub fn of(mut links: Vec<Self>, needed: usize, liars: usize, proven_wait: Duration) -> Self {
        links.sort_unstable_by_key(|it| it.wait);
        let wait = links.iter().take(needed).map(|it| it.wait).max();
        links.sort_unstable_by_key(|it| it.room_bytes);
        let room_bytes = links
            .iter()
            .rev()
            .take(needed)
            .map(|it| it.room_bytes)
            .min();
        links.sort_unstable_by_key(|it| it.slowest.room_bytes);
        let slowest = Slowest {
            room_bytes: (links.get(liars)).map_or(usize::MAX, |it| it.slowest.room_bytes),
            is_thin: links.iter().filter(|it| it.slowest.is_thin).count() > liars,
        };
        let is_sound = |it: &&Self| !it.is_thin && it.slowest.room_bytes != usize::MAX;
        Self {
            is_thin: links.iter().any(|it| it.is_thin)
                && links.iter().filter(is_sound).count() < needed,
            room_bytes: room_bytes.unwrap_or(usize::MAX),
            slowest,
            // Links on which nothing arrives are dead, and not full.
            wait: wait.unwrap_or_default().min(proven_wait),
        }
    }

    /// What the link to one peer can take.
    pub fn of_link(round: &Outbox, uploads: &Outbox, now: Duration) -> Self {
        let room_bytes = uploads.room_bytes(round.backlog_bytes());
        let is_thin = round.stays_thin(now) || uploads.stays_thin(now);
        let wait = uploads.wait(now).max(round.wait(now));
        // One that is merely idle has shown nothing against it.
        let is_dead = !(round.is_alive(now) || uploads.is_alive(now))
            && (round.is_overdue(now) || uploads.is_overdue(now));
        let slowest = Slowest {
            room_bytes: match is_dead {
                true => usize::MAX,
                // Its connections' least windows are together more than it carries, so its queue must empty first.
                false if is_thin && !wait.is_zero() => 0,
                false => room_bytes,
            },
            is_thin,
        };
        Self {
            room_bytes,
            slowest,
            wait,
            is_thin,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lane;

    /// Its answer to a ping came 4 s ago, and since then a message has waited so long for a connection.
    fn quiet_link(waited_ms: Option<u64>) -> Pace {
        let (mut round, at) = (Outbox::new(Lane::Round), Duration::from_millis);
        round.push("ping".into(), at(0));
        round.start_next(at(0), 0).unwrap();
        round.acknowledge(u64::MAX, at(280), Duration::ZERO);
        if let Some(waited_ms) = waited_ms {
            round.push("vote".into(), at(4280 - waited_ms));
        }
        Pace::of_link(&round, &Outbox::new(Lane::Uploads), at(4280))
    }

    #[test]
    fn a_quorum_needs_a_thin_link_only_once_the_others_have_left_something_unanswered() {
        let thin = Pace {
            is_thin: true,
            ..quiet_link(None)
        };
        for (waited_ms, is_needed) in [(None, false), (Some(600), false), (Some(800), true)] {
            let mut links = vec![quiet_link(waited_ms); 7];
            links.push(thin);
            assert_eq!(Pace::of(links, 5, 2, Duration::ZERO).is_thin, is_needed);
        }
    }

    #[test]
    fn the_pace_is_the_fifth_best_links_and_a_wait_counts_only_once_something_has_arrived() {
        let pace = |room_bytes, seconds| Pace {
            room_bytes,
            slowest: Slowest::UNHINDERED,
            wait: Duration::from_secs(seconds),
            is_thin: false,
        };
        let links = Vec::from_iter([3, 8, 1, 6, 2, 7, 4, 5].map(|it| pace(it as usize, it)));
        for (proven, expected) in [(9, 5), (2, 2), (0, 0)] {
            assert_eq!(
                Pace::of(links.clone(), 5, 2, Duration::from_secs(proven)),
                pace(4, expected)
            );
        }
    }
}
