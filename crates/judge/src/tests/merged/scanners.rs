//! A fault of the scanners moves no weight that they gave.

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
