//! A crowd of newcomers in one /24 meets the production budgets, and two liars who work against them.

use std::time::Duration;

use lanternway_format::Period;
use lanternway_liars::Lie;
use rand::Rng as _;

use super::draft::Draw;
use crate::{
    Content, Disk, Fault, Restart, Trigger, Upload,
    plan::{Crowd, SEATS, cut},
    relays::{FIRST_OF_CROWD, RELAYS},
};

pub(super) const PERIODS: u64 = 30;

/// By then the network is founded.
const ARRIVAL: Period = Period(7);

/// More than seven honest authorities can accept in a period, four to an upload.
const KEYS_A_PERIOD: u32 = 70;

/// An accomplice's keys in three periods running: too many, or just what seven budgets take when
/// four pay for each, evenly or saved up. Uploads that are refused by some only get in its own way.
const PACES: [[u32; 3]; 3] = [[KEYS_A_PERIOD; 3], [26; 3], [56, 0, 20]];

/// A real operator's.
const HONEST_RELAYS: u32 = 300;

impl Draw {
    /// By the seed's remainder of three: the liars split the acceptances of an accomplice's relays;
    /// they also hoard the certificates; or they stall an honest operator's. On odd seeds, honest
    /// authorities restart between all rounds.
    pub(super) fn budgets(&mut self) {
        use Lie::{HoardedAcceptances, SplitAcceptances, StalledUploads};
        let lie =
            [SplitAcceptances, HoardedAcceptances, StalledUploads][self.plan.seed as usize % 3];
        self.plan.lies = vec![vec![lie]; PERIODS as usize + 2];
        for relay in 0..RELAYS {
            let origin = self.honest();
            self.post(cut(Period(2)) - Duration::from_secs(20), relay, origin);
        }
        let is_honest = lie == StalledUploads;
        self.plan.crowd = Some(Crowd {
            from: ARRIVAL,
            honest_relays: if is_honest { HONEST_RELAYS } else { 0 },
        });
        for period in (ARRIVAL.0..=PERIODS).map(Period) {
            let start = cut(period) - Duration::from_secs(38);
            if is_honest {
                self.honest_operator(start);
            } else {
                self.accomplice(start, period);
            }
            if self.plan.seed % 2 == 1 {
                self.restart_the_honest(start - Duration::from_secs(5));
            }
        }
    }

    /// Each relay tries two authorities in every period, until it is listed.
    fn honest_operator(&mut self, start: Duration) {
        for relay in FIRST_OF_CROWD..FIRST_OF_CROWD + HONEST_RELAYS {
            let (at, origin) = (start + self.up_to(20_000), self.rng.random_range(0..SEATS));
            self.post(at, relay, origin);
            self.post(at + Duration::from_secs(12), relay, (origin + 1) % SEATS);
        }
    }

    fn accomplice(&mut self, start: Duration, period: Period) {
        let liars: Vec<_> = self.plan.liars.iter().collect();
        let keys = PACES[self.plan.seed as usize / 6 % 3][(period.0 - ARRIVAL.0) as usize % 3];
        for (turn, origin) in (0..keys).zip(liars.into_iter().cycle()) {
            let relay = FIRST_OF_CROWD + period.0 as u32 * KEYS_A_PERIOD + turn;
            self.post(start + Duration::from_millis(500) * turn, relay, origin);
        }
    }

    /// All of them, and one without its disk.
    fn restart_the_honest(&mut self, at: Duration) {
        let (wiped, liars) = (self.honest(), self.plan.liars);
        for host in (0..SEATS).filter(|host| !liars.contains(*host)) {
            let disk = if host == wiped {
                Disk::Empty
            } else {
                Disk::Kept
            };
            let crash = Fault::Crash {
                host,
                trigger: Trigger::AtOnce,
                downtime: self.up_to(300),
                restart: Restart {
                    reboots: false,
                    disk,
                },
            };
            self.plan.faults.push((at..at, crash));
        }
    }

    fn post(&mut self, at: Duration, relay: u32, origin: usize) {
        self.plan.uploads.push(Upload {
            at,
            relay,
            origin,
            content: Content::Repeat,
        });
    }
}
