//! Weights that scanners measured, and those that relays claim.

use super::*;

/// Gives these seats a bandwidth file with one measurement.
fn measure(chain: &Chain, seats: Range<usize>, number: u32, weight: u32) {
    let key = chain.entry(number).profile.identity;
    let file = BandwidthFile::parse(&format!("1060000\nbw={weight} master_key_ed25519={key}\n"));
    let file = Arc::new(file.unwrap());
    chain.set(seats, |policy| policy.measurements = Some(file.clone()));
}

#[tokio::test(start_paused = true)]
async fn a_lower_cap_cuts_a_relays_own_word_and_spares_what_scanners_gave() {
    let mut chain = Chain::new([]);
    chain.round(&[]).await;
    measure(&chain, ALL, 0, 900);
    chain.round(&[]).await;
    chain.set(ALL, |policy| policy.measurements = None);
    let weights = |chain: &Chain| [0, 1].map(|number| chain.entry(number).weight);
    chain.set(ALL, |policy| policy.max_unmeasured_weight = Some(800));
    chain.round(&[]).await;
    assert_eq!(weights(&chain), [900, 800]);
    chain.set(ALL, |policy| policy.max_unmeasured_weight = Some(500));
    chain.round(&[]).await;
    assert_eq!(weights(&chain), [900, 500]);
}

#[tokio::test(start_paused = true)]
async fn a_measured_weight_outlasts_the_move_to_version_4_though_most_scanners_are_lost() {
    let mut fast = founder(RELAYS);
    (fast.weight, fast.bandwidth) = (50_000, 60_000);
    let mut chain = Chain::new([fast]);
    assert_eq!(Version::of(chain.body()), Version::V3);
    measure(&chain, 5..9, RELAYS, 50_000);
    for _ in 0..3 {
        chain.round(&[]).await;
        assert_eq!(chain.entry(RELAYS).weight, 50_000);
    }
    assert!(chain.entry(RELAYS).is_measured() && !chain.entry(0).is_measured());
}

#[tokio::test(start_paused = true)]
async fn a_first_measurement_is_voted_though_it_is_near_the_relays_own_figure() {
    let mut chain = Chain::new([]);
    chain.round(&[]).await;
    measure(&chain, ALL, 0, 820);
    chain.round(&[]).await;
    assert_eq!(chain.entry(0).weight, 820);
}
