mod earned;
mod merged;

use std::{path::Path, time::Duration};

use lanternway_format::{
    Body, PublicKey, Timestamp,
    testing::{self, TestNetwork},
};
use lanternway_protocol::Judge as _;

use super::*;

struct Court {
    judge: Judge,
    entries: Vec<Entry>,
    period: Period,
}

impl Court {
    /// Relays that are listed with weight 1,000, and claim as much.
    fn new(relays: u32) -> Self {
        let net = TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(60));
        let mut judge = Judge::new(Knowledge::new(
            net.network,
            &net.signers[0].identity,
            Policy::default(),
        ));
        (0..relays).for_each(|number| judge.certified(&testing::descriptor(number, Timestamp(0))));
        Self {
            judge,
            entries: (0..relays).map(testing::entry).collect(),
            period: Period(1),
        }
    }

    fn claim(&mut self, relay: usize, bandwidth: u32) {
        let profile = self.entries[relay].profile.clone();
        self.judge.certified(&Descriptor {
            profile,
            bandwidth,
            ..testing::descriptor(0, Timestamp(0))
        });
    }

    fn set(&self, change: impl FnOnce(&mut Policy)) {
        self.judge
            .knowledge
            .policy
            .send_modify(|policy| change(Arc::make_mut(policy)));
    }

    fn measure(&self, at: Timestamp, relay: usize, bandwidth: u32) {
        let key = self.entries[relay].profile.identity;
        let text = format!(
            "{}\nbw={bandwidth} master_key_ed25519={key}\n",
            at.as_secs()
        );
        self.set(|policy| {
            policy.measurements = Some(Arc::new(BandwidthFile::parse(&text).unwrap()))
        });
    }

    /// Votes in the next period, after these probes.
    fn vote(&mut self, answers: impl Fn(usize) -> Option<bool>) -> Vec<Opinion> {
        self.period = self.period.next();
        for (index, Entry { profile, .. }) in self.entries.iter().enumerate() {
            if let Some(answered) = answers(index) {
                self.judge.knowledge.findings.record(
                    (
                        profile.identity,
                        profile.address().unwrap(),
                        Question::First,
                    ),
                    answered,
                );
            }
        }
        let subjects: Vec<_> = self
            .entries
            .iter()
            .map(|entry| Subject {
                profile: &entry.profile,
                listed: Some(entry),
            })
            .collect();
        let wall = self.judge.knowledge.network.schedule().cut(self.period);
        self.judge.opinions(
            &subjects,
            Now {
                wall,
                ..Now::default()
            },
        )
    }

    fn weights(&mut self) -> Vec<Option<u32>> {
        self.vote(|_| Some(true))
            .iter()
            .map(|opinion| opinion.weight)
            .collect()
    }
}

fn on(flag: Flags, opinions: &[Opinion]) -> Vec<Option<bool>> {
    opinions.iter().map(|opinion| opinion.on(flag)).collect()
}

/// So many failures at once would be doubted.
#[tokio::test(start_paused = true)]
async fn relays_that_all_disown_their_onion_keys_lose_running_at_once_and_keep_their_uptime() {
    let mut court = Court::new(12);
    court.vote(|_| Some(true));
    for Entry { profile, .. } in &court.entries {
        let asked = (
            profile.identity,
            profile.address().unwrap(),
            Question::First,
        );
        (court.judge.knowledge.findings).record_disowning(asked, profile.onion_key);
    }
    assert_eq!(on(Flags::RUNNING, &court.vote(|_| None)), [Some(false); 12]);
    for entry in &mut court.entries {
        let uptime = court.judge.knowledge.history().of(&entry.profile.identity);
        assert!(uptime.was_never_down());
        entry.profile.onion_key = PublicKey([7; 32]);
    }
    assert_eq!(on(Flags::RUNNING, &court.vote(|_| None)), [Some(true); 12]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_claims_a_disowned_onion_key_in_a_later_revision_keeps_running() {
    let mut court = Court::new(3);
    court.vote(|_| Some(true));
    for Entry { profile, .. } in &court.entries {
        let address = profile.address().unwrap();
        let asked = (profile.identity, address, Question::First);
        (court.judge.knowledge.findings).record_disowning(asked, profile.onion_key);
    }
    // The first repeats a certificate, and the second puts its key back.
    court.entries[1].profile.revision += 2;
    court.claim(0, 1000);
    court.claim(1, 1000);
    let running = on(Flags::RUNNING, &court.vote(|_| None));
    assert_eq!(running, [false, true, false].map(Some));
}

#[tokio::test(start_paused = true)]
async fn running_follows_fresh_probes_and_abstains_without_them() {
    let mut court = Court::new(3);
    let probes = [Some(true), Some(false), None];
    assert_eq!(
        on(Flags::RUNNING, &court.vote(|relay| probes[relay])),
        probes
    );
    tokio::time::advance(Duration::from_secs(150)).await;
    assert_eq!(on(Flags::RUNNING, &court.vote(|_| None)), probes);
    tokio::time::advance(Duration::from_secs(1)).await;
    assert_eq!(on(Flags::RUNNING, &court.vote(|_| None)), [None; 3]);
}

#[test]
fn mass_failure_is_doubted_for_three_periods_and_total_failure_for_ever() {
    let mut court = Court::new(20);
    assert_eq!(
        court.vote(|relay| Some(relay >= 10))[0].on(Flags::RUNNING),
        Some(false)
    );
    let mostly = [(); 4].map(|()| court.vote(|relay| Some(relay >= 11))[0].on(Flags::RUNNING));
    assert_eq!(mostly, [None, None, None, Some(false)]);
    assert_eq!(on(Flags::RUNNING, &court.vote(|_| Some(false))), [None; 20]);
}

#[test]
fn caches_that_rest_together_lose_running_at_once_unless_nobody_answers() {
    let mut court = Court::new(10);
    (court.entries[..8].iter_mut()).for_each(|it| it.profile.role = Role::Cache);
    let running = on(Flags::RUNNING, &court.vote(|entry| Some(entry == 9)));
    assert_eq!(running[7..], [Some(false), None, Some(true)]);
    assert_eq!(on(Flags::RUNNING, &court.vote(|_| Some(false))), [None; 10]);
}

#[tokio::test(start_paused = true)]
async fn failures_in_an_outage_of_our_own_are_never_voted_however_few_they_are() {
    let mut court = Court::new(40);
    let mut running = async |seconds, answers: fn(usize) -> Option<bool>| {
        tokio::time::advance(Duration::from_secs(seconds)).await;
        let votes = on(Flags::RUNNING, &court.vote(answers));
        Vec::from_iter((0..40).filter(|relay| votes[*relay] == Some(false)))
    };
    assert_eq!(running(0, |relay| Some(relay != 0)).await, [0]);
    // The link is down while a quarter are probed. Relay 0 was dead before.
    running(10, |relay| (relay < 10).then_some(false)).await;
    assert_eq!(running(10, |_| None).await, [0]);
    // It returns, and a probe that was open by then fails.
    assert_eq!(
        running(1, |relay| [(10, true), (11, false)]
            .into_iter()
            .find_map(|(it, up)| (it == relay).then_some(up)))
        .await,
        [0]
    );
    assert_eq!(running(10, |_| None).await, [0]);
    assert_eq!(running(40, |relay| Some(relay > 1)).await, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_that_flaps_is_excused_again_and_relays_that_died_in_it_are_not() {
    for has_died in [false, true] {
        let mut court = Court::new(40);
        let mut down = async |probed: std::ops::Range<usize>, answered: bool| {
            tokio::time::advance(Duration::from_secs(10)).await;
            let votes = court.vote(|relay| probed.contains(&relay).then_some(answered));
            let running = on(Flags::RUNNING, &votes).into_iter();
            running.filter(|it| *it == Some(false)).count()
        };
        down(0..40, true).await;
        down(0..40, false).await;
        // The link is back while most are probed. The others fail again.
        assert_eq!(down(0..30, true).await, 0);
        down(30..40, false).await;
        if !has_died {
            assert_eq!(down(0..30, false).await, 0);
        }
        assert_eq!(down(0..30, true).await, if has_died { 10 } else { 0 });
    }
}

#[tokio::test(start_paused = true)]
async fn the_three_periods_of_doubt_start_when_some_relay_answers_again() {
    let mut court = Court::new(20);
    (0..5).for_each(|_| drop(court.vote(|_| Some(false))));
    let votes = [(); 4].map(|()| court.vote(|relay| Some(relay == 19))[0].on(Flags::RUNNING));
    assert_eq!(votes, [None, None, Some(false), Some(false)]);
}

#[tokio::test(start_paused = true)]
async fn when_all_relays_stop_and_their_hosts_refuse_they_are_doubted_for_three_periods() {
    let (mut court, mut votes) = (Court::new(20), Vec::new());
    for _ in 0..4 {
        for Entry { profile, .. } in &court.entries {
            let asked = (
                profile.identity,
                profile.address().unwrap(),
                Question::First,
            );
            court.judge.knowledge.findings.record_refusal(asked);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        votes.push(on(Flags::RUNNING, &court.vote(|_| None)));
    }
    assert_eq!(votes, [None, None, None, Some(false)].map(|it| [it; 20]));
}

#[tokio::test(start_paused = true)]
async fn a_silence_does_not_keep_the_last_few_relays_running_for_ever() {
    let mut court = Court::new(10);
    (court.entries[5..].iter_mut()).for_each(|entry| entry.flags -= Flags::RUNNING);
    court.vote(|_| Some(false));
    let (sweep, mut votes) = (sweep_time(&court.judge.knowledge.network, 10), Vec::new());
    for _ in 0..3 {
        tokio::time::advance(sweep).await;
        votes.push(court.vote(|_| Some(false))[0].on(Flags::RUNNING));
    }
    assert_eq!(votes, [None, None, Some(false)]);
}

#[test]
fn a_flapping_or_slow_relay_is_no_guard() {
    let mut court = Court::new(16);
    court.claim(1, 99);
    court.claim(2, 999);
    for period in 0..30 {
        court.vote(|relay| Some(relay != 0 || period % 5 != 0));
    }
    let opinions = court.vote(|_| Some(true));
    let earned = |relay: usize| opinions[relay].set - Flags::RUNNING - Flags::VALID;
    let expected = ["Fast", "Stable", "Fast,Stable", "Fast,Guard,Stable"];
    assert_eq!(
        [0, 1, 2, 3].map(|relay| earned(relay).to_string()),
        expected
    );
}

#[test]
fn an_authority_new_to_an_old_network_abstains_on_uptime_for_24_periods() {
    let mut court = Court::new(4);
    let old = Body {
        height: Height(1000),
        founding_height: Some(Height::FIRST),
        ..Body::default()
    };
    court.judge.knowledge.list.send_replace(Some(Arc::new(old)));
    for _ in 0..23 {
        let opinion = court.vote(|_| Some(true))[0];
        assert_eq!(
            [Flags::FAST, Flags::STABLE, Flags::GUARD].map(|flag| opinion.on(flag)),
            [Some(true), None, None]
        );
    }
    assert_eq!(court.vote(|_| Some(true))[0].on(Flags::GUARD), Some(true));
}

#[test]
fn exit_needs_both_web_ports_and_the_lists_take_valid_and_give_bad_exit() {
    let mut court = Court::new(3);
    court.entries[0].profile.policy = "accept:80,443".parse().unwrap();
    court.entries[1].profile.policy = "accept:443".parse().unwrap();
    let first = court.entries[0].profile.identity;
    court.set(|policy| {
        policy.reject = vec!["127.1.0.2/31".parse().unwrap()].into();
        policy.bad_exits = vec![first.to_string().parse().unwrap()].into();
    });
    let opinions = court.vote(|_| Some(true));
    assert_eq!(on(Flags::EXIT, &opinions), [true, false, false].map(Some));
    assert_eq!(
        on(Flags::BAD_EXIT, &opinions),
        [true, false, false].map(Some)
    );
    assert_eq!(on(Flags::VALID, &opinions), [true, true, false].map(Some));
    assert!(court.judge.rejects(&court.entries[2].profile));
    assert!(!court.judge.rejects(&court.entries[1].profile));
}

#[test]
fn only_a_fresh_measurement_lifts_a_weight_past_the_cap() {
    let mut court = Court::new(3);
    court.entries[2].profile.role = Role::Cache;
    (0..3).for_each(|relay| court.claim(relay, 900_000));
    let capped = [
        MAX_UNMEASURED_WEIGHT,
        MAX_UNMEASURED_WEIGHT,
        MAX_CACHE_CAPACITY,
    ]
    .map(Some);
    assert_eq!(court.weights(), capped);
    court.measure(Timestamp::from_secs(1_000_000), 0, 54_321);
    assert_eq!(court.weights(), [Some(54_300), capped[1], capped[2]]);
    court.measure(Timestamp::from_secs(1_000_000 - 3 * 86_400), 0, 54_321);
    assert_eq!(court.weights(), capped);
}

#[test]
fn an_authority_without_measurements_leaves_a_measured_weight_alone() {
    let mut court = Court::new(3);
    court
        .entries
        .iter_mut()
        .for_each(|entry| entry.weight = 50_000);
    court.claim(0, 900_000);
    court.claim(1, 20_000);
    court.entries[2].profile.identity = PublicKey([9; 32]);
    assert_eq!(court.weights(), [Some(50_000), Some(20_000), None]);
    court.measure(Timestamp::from_secs(1_000_000), 1, 30_000);
    assert_eq!(
        court.weights(),
        [MAX_UNMEASURED_WEIGHT, 30_000, MAX_UNMEASURED_WEIGHT].map(Some)
    );
}

#[test]
fn a_measurement_is_voted_only_while_it_is_news_or_a_quarter_off() {
    let mut court = Court::new(1);
    let mut vote = |listed, measured| {
        court.entries[0].weight = listed;
        court.measure(Timestamp::from_secs(1_000_000), 0, measured);
        court.weights()[0].unwrap()
    };
    assert_eq!(vote(1000, 1100), 1000);
    assert_eq!([vote(1000, 1120), vote(1000, 1120)], [1120; 2]);
    assert_eq!([vote(1050, 1120), vote(1050, 1120)], [1050; 2]);
    assert_eq!(vote(1060, 1130), 1130, "news that came with a move");
    assert_eq!([vote(904, 1130), vote(903, 1130)], [904, 1130]);
}

#[test]
fn history_goes_on_after_a_period_from_a_wrong_clock() {
    let relay = PublicKey([1; 32]);
    let mut history = History::default();
    for period in [1, 9000, 2, 3] {
        history.record(Period(period), [(relay, true)]);
    }
    assert_eq!(history.of(&relay).known_periods(), 4);
}

#[test]
fn history_counts_a_period_once_and_forgets_the_long_absent() {
    let (stays, leaves) = (PublicKey([1; 32]), PublicKey([2; 32]));
    let mut history = History::default();
    history.record(Period(1), [(stays, true), (leaves, true)]);
    history.record(Period(1), [(stays, true), (leaves, true)]);
    history.record(Period(721), [(stays, true)]);
    assert_eq!(history.of(&leaves).known_periods(), 1);
    history.record(Period(722), [(stays, true)]);
    assert_eq!(history.of(&leaves), Uptime::default());
    assert_eq!(history.of(&stays).mean_run_periods(), 3);
}

#[test]
fn the_first_format_of_the_history_opens() {
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/uptime-v1");
    let (history, relay) = (
        History::load(&file).unwrap(),
        testing::entry(0).profile.identity,
    );
    let uptime = history.of(&relay);
    assert_eq!(
        (
            uptime.known_periods(),
            uptime.mean_run_periods(),
            uptime.up_permille()
        ),
        (10, 4, 900)
    );
    assert_eq!(history.own_figure(&relay), Some(1000));
}
