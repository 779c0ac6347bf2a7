//! A plan in the making, and the draws that every kind of fault needs.

use std::{ops::Range, time::Duration};

use lanternway_format::Period;
use rand::{
    Rng as _,
    seq::{IndexedRandom as _, IteratorRandom as _},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    ALL_HOSTS, Content, Disk, Hosts, Plan, Restart, Upload,
    plan::{HOSTS, SEATS, cut},
    relays::RELAYS,
    schedule,
};

pub const EVERY_LINK: [Hosts; HOSTS] = [ALL_HOSTS; HOSTS];

pub const WIPE: Restart = Restart {
    reboots: true,
    disk: Disk::Empty,
};

pub struct Draw {
    pub plan: Plan,
    pub rng: ChaCha8Rng,
}

impl Draw {
    pub fn uploads_at_the_cut(&mut self, period: Period) {
        for _ in 0..4 {
            let at = (cut(period) + self.up_to(3000)).saturating_sub(Duration::from_millis(1800));
            self.upload(at);
        }
    }

    pub fn upload(&mut self, at: Duration) {
        let liar = self
            .plan
            .liars
            .iter()
            .choose(&mut self.rng)
            .filter(|_| self.rng.random());
        let upload = Upload {
            at,
            relay: self.rng.random_range(0..RELAYS),
            origin: liar.unwrap_or(self.rng.random_range(0..SEATS)),
            content: match self.rng.random_ratio(1, 8) {
                true => Content::Repeat,
                false => Content::Next,
            },
        };
        self.plan.uploads.push(upload);
    }

    /// An instant in the thick of a round, or anywhere in the period before it.
    pub fn moment(&mut self, period: Period) -> Duration {
        let (before, width) = self.pick(&[(1500, 4000), (1500, 16_000), (60_000, 60_000)]);
        (cut(period) + self.up_to(width)).saturating_sub(Duration::from_millis(before))
    }

    pub fn span(&mut self, period: Period) -> Range<Duration> {
        let (start, longest) = (self.moment(period), self.pick(&[2000, 20_000, 90_000]));
        start..start + self.up_to(longest)
    }

    /// From just before the cut, for a few views or for the whole round.
    pub fn round_span(&mut self, period: Period) -> Range<Duration> {
        let (start, longest) = (
            cut(period) - schedule().skew(),
            self.pick(&[12_000, 25_000, 70_000]),
        );
        start..start + self.up_to(longest)
    }

    pub fn honest(&mut self) -> usize {
        let honest = (0..SEATS).filter(|host| !self.plan.liars.contains(*host));
        honest.choose(&mut self.rng).expect("at most two lie")
    }

    pub fn some(&mut self, of: Hosts, count: usize) -> Hosts {
        of.iter()
            .choose_multiple(&mut self.rng, count)
            .into_iter()
            .collect()
    }

    pub fn up_to(&mut self, ms: u64) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=ms * 1000))
    }

    pub fn pick<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("there are options")
    }
}
