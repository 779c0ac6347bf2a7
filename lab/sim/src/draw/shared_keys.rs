//! Several folders of one key run commands in quick succession, and some of those fail.

use std::time::Duration;

use lanternway_format::{Period, Standing};
use rand::{Rng as _, seq::IteratorRandom as _};

use super::draft::Draw;
use crate::{
    Class, Content, Hosts, Upload,
    plan::{SEATS, cut},
    relays::shared_key,
};

/// Enough for an early farewell to be dropped, and for the liars to try what came before it.
pub(super) const PERIODS: u64 = 34;

/// These keys run commands throughout. As many more leave early, and the first of those returns after its drop.
const KEYS: u32 = 3;

impl Draw {
    pub(super) fn shared_keys(&mut self) {
        for period in (2..PERIODS - 1).map(Period) {
            let (at, key) = (self.moment(period), self.rng.random_range(0..KEYS));
            self.commands(at, key);
        }
        for key in KEYS..2 * KEYS {
            let at = self.moment(Period(3));
            let (at, origin) = (self.commands(at, key), self.honest());
            self.command(at, (key, Standing::Leaving), origin);
        }
        let origin = self.honest();
        self.command(cut(Period(PERIODS - 2)), (KEYS, Standing::Active), origin);
    }

    /// Returns when all of them have ended.
    fn commands(&mut self, mut at: Duration, key: u32) -> Duration {
        for _ in 0..self.rng.random_range(2..=4) {
            let liar = self.plan.liars.iter().choose(&mut self.rng);
            let origin = liar.filter(|_| self.rng.random()).unwrap_or(self.honest());
            let standing = self.pick(&[Standing::Active, Standing::Active, Standing::Leaving]);
            self.command(at, (key, standing), origin);
            if self.rng.random_ratio(1, 4) {
                let step = self.pick(&[Class::Admit, Class::Accept, Class::Hold, Class::Stamp]);
                let count = self.rng.random_range(0..SEATS);
                let reached = self.some(Hosts::from_iter(0..SEATS), count);
                self.narrow(at..at + Duration::from_secs(2), origin, step, reached);
            }
            // Just after a receipt, or on either side of the margin.
            at += Duration::from_millis(self.pick(&[100, 700, 2900, 3000, 3000]));
        }
        at + Duration::from_secs(3)
    }

    fn command(&mut self, at: Duration, (key, standing): (u32, Standing), origin: usize) {
        self.plan.uploads.push(Upload {
            at,
            relay: shared_key(key),
            origin,
            content: Content::Elsewhere(standing),
        });
    }
}
