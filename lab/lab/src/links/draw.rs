//! Bad links, drawn by lot.

use std::num::NonZeroU32;

use lanternway_herd::Speed;
use lanternway_herd::speed::{Change, Loss, Reorder};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// All that may be wrong with a link.
const FAULTS: [fn(&mut Speed, &mut StdRng); 12] = [
    |line, rng| line.change = Some(change(line, rng, [0.03, 0.5])),
    |line, rng| line.change = Some(change(line, rng, [2.0, 20.0])),
    |line, rng| {
        let for_ms = Some(between(rng, 200.0, 5000.0));
        line.change = Some(Change {
            downlink: 0,
            for_ms,
            ..change(line, rng, [1.0, 1.0])
        });
    },
    |line, rng| {
        let (share, late_ms) = (percent(rng, 1.0, 30.0), between(rng, 5.0, 80.0));
        line.reorder = Some(Reorder { share, late_ms });
    },
    |line, rng| {
        let (share, burst_ms) = (percent(rng, 1.0, 8.0), None);
        line.loss = Some(Loss { share, burst_ms });
    },
    |line, rng| {
        let share = percent(rng, 1.0, 10.0);
        let burst_ms = NonZeroU32::new(between(rng, 10.0, 200.0));
        line.loss = Some(Loss { share, burst_ms });
    },
    |line, rng| {
        line.rival_after_ms = Some(match rng.random_bool(0.5) {
            true => rng.random_range(0..1000),
            false => rng.random_range(-10_000..0),
        });
    },
    |line, rng| (line.policed_burst, line.buffer_ms) = (Some(between(rng, 8.0, 200.0)), None),
    |line, rng| line.delay_ms = Some(between(rng, 600.0, 3000.0)),
    |line, _| line.answers_handshakes = true,
    |line, rng| line.mtu = Some(rng.random_range(576..1280)),
    |line, rng| line.flow_cut = Some(between(rng, 16.0, 64.0)),
];
/// The share of links with a second fault.
const TWO_FAULTS: f64 = 0.4;

/// Link `number` of `seed`. Consecutive ones have each fault in turn, and one has none.
pub fn line(seed: u64, number: u32) -> Speed {
    let rng = &mut StdRng::seed_from_u64(seed << 32 | u64::from(number));
    let mut line = Speed {
        name: Some(format!("lot{number}")),
        downlink: between(rng, 16.0, 6000.0),
        buffer_ms: Some(between(rng, 40.0, 2000.0)),
        delay_ms: Some(between(rng, 10.0, 300.0)),
        ..Speed::default()
    };
    let first = FAULTS.get(number as usize % (FAULTS.len() + 1));
    let second = (rng.random_bool(TWO_FAULTS)).then(|| &FAULTS[rng.random_range(0..FAULTS.len())]);
    for fault in first.into_iter().chain(second) {
        fault(&mut line, rng);
    }
    line
}

/// To a speed between these multiples of the line's, while a first download is under way.
fn change(line: &Speed, rng: &mut StdRng, factors: [f64; 2]) -> Change {
    let [least, most] = factors.map(|factor| (factor * f64::from(line.downlink)).max(12.0));
    let soon_ms = 3 * line.delay_ms.unwrap_or(0) + 200_000 / line.downlink;
    Change {
        after_ms: rng.random_range(soon_ms / 2..=soon_ms),
        downlink: between(rng, least, most),
        for_ms: None,
    }
}

/// Each order of magnitude is as likely.
fn between(rng: &mut StdRng, least: f64, most: f64) -> u32 {
    rng.random_range(least.ln()..=most.ln()).exp().round() as u32
}

fn percent(rng: &mut StdRng, least: f64, most: f64) -> f64 {
    f64::from(between(rng, least, most)) / 100.0
}
