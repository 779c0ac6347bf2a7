//! Starts a crowd of empty caches in virtual time, as if the list had 50,000 relays.
//!
//! `cargo run --example empty_caches -- CACHES LISTS BAD_SHARE SEED`

#[path = "../tests/crowd/net.rs"]
mod net;
#[path = "../tests/crowd/world.rs"]
mod world;

use net::Conduct::{Lying, Silent, Trickling};

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).flat_map(|it| it.parse::<f64>()));
    let [caches, lists, bad_share, seed] = numbers[..] else {
        eprintln!("usage: empty_caches CACHES LISTS BAD_SHARE SEED");
        std::process::exit(2);
    };
    let crowd = world::Crowd {
        caches: caches as usize,
        lists: lists as u64,
        bad: (bad_share, &[Lying, Silent, Trickling]),
        silent_authorities: if bad_share > 0.0 { 3 } else { 0 },
        spread: std::time::Duration::ZERO,
        seed: seed as u64,
    };
    let outcome = crowd.start();
    let [p50, p99, last] = [50, 99, 100].map(|it| outcome.percentile(it));
    let (share, scale) = (outcome.snapshots_sent / caches, outcome.scale);
    println!("open after: p50 {p50:.1?}, p99 {p99:.1?}, last {last:.1?}");
    println!("authorities sent {share:.3} snapshots a cache; each byte stood for {scale}");
}
