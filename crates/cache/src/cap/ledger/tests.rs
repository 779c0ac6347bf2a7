use std::collections::VecDeque;

use rand::{Rng as _, SeedableRng as _, rngs::StdRng};

use super::*;

const CAP: i64 = 1_000_000_000_000;
const TERMS: Terms = Terms {
    cap_bytes: CAP,
    period: Duration::from_secs(3600),
};
const STEP: Duration = Duration::from_secs(600);
const MONTH_STEPS: usize = DAYS * 144;

/// A cache whose listing follows its mode as late as it can.
struct Cache {
    ledger: Ledger,
    listings: VecDeque<bool>,
}

impl Cache {
    fn new(phase: f64) -> Self {
        let steps = (TERMS.period * 29 / 12).as_secs() / STEP.as_secs();
        Self {
            ledger: Ledger::new(TERMS, phase),
            listings: vec![true; steps as usize].into(),
        }
    }

    fn is_listed(&self) -> bool {
        self.listings[0]
    }

    fn step(&mut self, wanted_bytes: i64) -> i64 {
        let most = i64::from(TERMS.most_capacity_kb_s()) * STEP.as_millis() as i64;
        let is_closed = self.ledger.mode() == Mode::Closed;
        let spent = if is_closed { 0 } else { wanted_bytes.min(most) };
        self.ledger.advance(STEP, spent);
        self.listings.pop_front();
        self.listings.push_back(self.ledger.mode() == Mode::Serving);
        assert!(!(is_closed && self.is_listed()), "it refuses while listed");
        spent
    }
}

#[test]
fn a_flood_neither_breaks_the_cap_in_any_month_nor_closes_a_listed_cache() {
    for phase in [0.0, 0.3, 0.99] {
        let mut cache = Cache::new(phase);
        let flood = |step| if step < MONTH_STEPS { 0 } else { i64::MAX };
        let spent = Vec::from_iter((0..3 * MONTH_STEPS).map(|step| cache.step(flood(step))));
        let worst: i64 = spent
            .windows(MONTH_STEPS)
            .map(|it| it.iter().sum())
            .max()
            .unwrap();
        assert!((CAP * 95 / 100..=CAP).contains(&worst), "{worst}");
    }
}

/// The fewest and most of 400 like caches, started together, that are listed in their second month.
fn listed_range(wanted_bytes: impl Fn(usize) -> i64) -> (usize, usize) {
    let mut rng = StdRng::seed_from_u64(1);
    let mut caches = Vec::from_iter((0..400).map(|_| Cache::new(rng.random())));
    let counts = Vec::from_iter((0..2 * MONTH_STEPS).map(|step| {
        for cache in &mut caches {
            cache.step(wanted_bytes(step) * i64::from(cache.is_listed()));
        }
        caches.iter().filter(|it| it.is_listed()).count()
    }));
    let month = || counts[MONTH_STEPS..].iter().copied();
    let range = (month().min().unwrap(), month().max().unwrap());
    println!("{range:?}");
    range
}

#[test]
fn caches_that_are_asked_for_twice_their_caps_take_turns() {
    let (fewest, most) = listed_range(|_| 2 * CAP / MONTH_STEPS as i64);
    assert!(fewest > 120 && most < 220);
}

#[test]
fn a_days_traffic_in_one_hour_sends_no_cache_with_savings_to_rest() {
    let rush = MONTH_STEPS + 100..MONTH_STEPS + 106;
    let usual = CAP * 7 / 10 / MONTH_STEPS as i64;
    let (fewest, _) = listed_range(|step| usual * if rush.contains(&step) { 25 } else { 1 });
    assert_eq!(fewest, 400);
}

#[test]
fn kills_gain_a_cache_nothing() {
    let (second, mut spent) = (Duration::from_secs(1), 0);
    let mut stored = Ledger::new(TERMS, 1.0);
    for _life in 0..DAY.as_secs() / 10 {
        let mut ledger = stored.clone();
        for _ in 0..10 {
            let bytes = 1_000_000 * i64::from(ledger.mode() == Mode::Serving);
            ledger.advance(second, bytes);
            spent += bytes;
            if ledger.has_outspent(&stored) {
                stored = ledger.clone();
            }
        }
    }
    assert!((spent - TERMS.share_bytes()).abs() <= 1_000_000);
}

#[test]
fn a_rest_ends_when_it_was_said_to_or_when_the_cap_is_raised() {
    let mut ledger = Ledger::new(TERMS, 0.5);
    ledger.advance(STEP, TERMS.share_bytes() * 5 / 2);
    let mut raised = ledger.clone();
    raised.adopt(Terms {
        cap_bytes: 3 * CAP,
        ..TERMS
    });
    assert_eq!(raised.mode(), Mode::Serving);
    ledger.advance(ledger.rest_left() - STEP, 0);
    assert_eq!(ledger.mode(), Mode::Resting);
    ledger.advance(STEP, 0);
    assert_eq!(ledger.mode(), Mode::Serving);
    ledger.advance(DAY * 29, 0);
    assert_eq!(ledger.month_bytes(), raised.month_bytes());
    ledger.advance(DAY, 0);
    assert_eq!(ledger.month_bytes(), 0);
}
