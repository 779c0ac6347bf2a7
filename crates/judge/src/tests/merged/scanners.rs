//! The weights that scanners give, which no fault of theirs and no cap moves.

use super::*;

const DAY: Duration = Duration::from_secs(24 * 3600);
/// Both relays claim 1,000.
const MEASURED: [u32; 2] = [8000, 50];

impl Chain {
    /// Five seats have measured relays 0 and 1.
    async fn measured() -> Self {
        let mut chain = Self::new([]);
        chain.round(&[]).await;
        chain.give_file(4..9, 0..2);
        chain.rounds(2).await;
        assert_eq!(chain.weights(), MEASURED);
        chain
    }

    fn give_file(&self, seats: Range<usize>, relays: Range<usize>) {
        let date = self.body().valid_after.as_secs();
        let line = |it: usize| {
            let key = self.entry(it as u32).profile.identity;
            format!("bw={} master_key_ed25519={key}\n", MEASURED[it])
        };
        let text = format!("{date}\n{}", String::from_iter(relays.map(line)));
        let file = Arc::new(BandwidthFile::parse(&text).unwrap());
        self.set(seats, |policy| policy.measurements = Some(file.clone()));
    }

    /// No list comes for so long.
    fn wait(&mut self, time: Duration) {
        let schedule = self.net.network.schedule();
        let valid_after = self.body().valid_after + time;
        let body = Body {
            period: schedule.period_at(valid_after),
            valid_after,
            ..Body::clone(self.body())
        };
        self.parent = UnverifiedDocument::new(body, Vec::new());
    }

    fn weights(&self) -> [u32; 2] {
        [0, 1].map(|it| self.entry(it).weight)
    }
}

#[tokio::test(start_paused = true)]
async fn measured_weights_stay_while_two_scanners_authorities_are_down() {
    let mut chain = Chain::measured().await;
    chain.voters = 0..7;
    chain.rounds(2).await;
    assert_eq!(chain.weights(), MEASURED);
    assert!(chain.entry(1).is_measured());
}

#[tokio::test(start_paused = true)]
async fn old_files_raise_no_weight_and_four_weeks_later_relays_have_their_own_word_again() {
    let mut chain = Chain::measured().await;
    for (days, weights) in [(4, [1000, 50]), (23, [1000, 50]), (2, [1000, 1000])] {
        chain.wait(days * DAY);
        chain.round(&[]).await;
        assert_eq!(chain.weights(), weights);
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_every_file_has_lost_keeps_its_weight_for_three_days() {
    let mut chain = Chain::measured().await;
    for (days, weight) in [(0, 8000), (2, 8000), (2, 20)] {
        chain.wait(days * DAY);
        chain.give_file(ALL, 1..2);
        chain.round(&[]).await;
        assert_eq!(chain.entry(0).weight, weight);
    }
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
