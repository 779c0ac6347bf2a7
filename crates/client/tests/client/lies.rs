//! Lies that could keep a client from an honest server, or pass for its word. In virtual time.

use std::time::{Duration, Instant, UNIX_EPOCH};

use lanternway_download::machine::{Action, Answer, Download, Event, MAX_SEEN_BY};
use lanternway_download::{Guards, Job, Outcome, Policy, Witnesses};
use lanternway_format::Period;
use lanternway_net::seal::Outline;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::sim::Conduct::{self, *};
use crate::sim::{AUTHORITY, Comparer, LARGE_BASE, Net, Request, WANTED, by_both_carriers, update};

const SECOND: Duration = Duration::from_secs(1);

#[test]
#[ignore = "long"]
fn a_false_outline_that_hints_at_the_honest_fallbacks_does_not_rule_them_out() {
    by_both_carriers(|| {
        for seed in 0..40 {
            let mut net = Net::without_guards(&[Dripping, Frozen(97), Honest, Honest]);
            net.fallbacks = (0..4).collect();
            net.hints.insert(0, vec![2, 3]);
            let run = net.cold(seed);
            assert_eq!(run.report.outcome, Outcome::Current, "seed {seed}");
            assert!(run.took < 10 * SECOND, "seed {seed}: {:?}", run.took);
        }
    });
}

#[test]
fn a_stale_update_that_never_ends_does_not_hide_the_list_that_ends_an_outage() {
    by_both_carriers(|| {
        let mut net = Net::of(&[DrippingAs(99), Frozen(98)]);
        (net.witnesses, net.change) = (Witnesses::NONE, Some((10 * SECOND, 1, Honest)));
        let run = net.download(Some(98), 0);
        assert_eq!(run.report.outcome, Outcome::Current);
        assert!(run.took < 15 * SECOND, "{:?}", run.took);
    });
}

#[test]
#[ignore = "long"]
fn a_stale_update_that_never_ends_does_not_keep_a_cold_client_from_the_true_stale_one() {
    by_both_carriers(|| {
        for seed in 0..10 {
            let mut net = Net::without_guards(&[Frozen(98); 5]);
            (net.conducts[0], net.fallbacks) = (DrippingAs(99), (0..5).collect());
            net.hints.insert(0, Vec::new());
            let run = net.cold(seed);
            assert_eq!(run.report.held, Some(Period(98)), "seed {seed}");
            let arrived = run.report.arrivals.iter().map(|(time, _)| *time).max();
            assert!(arrived < Some(10 * SECOND), "seed {seed}: {arrived:?}");
            assert!(run.took < 45 * SECOND, "seed {seed}: {:?}", run.took);
        }
    });
}

#[test]
fn a_long_wait_that_is_promised_before_there_is_a_list_does_not_hide_the_true_one() {
    by_both_carriers(|| {
        for published in [8, 14, 25, 40].map(|seconds| seconds * SECOND) {
            let mut net = Net::of(&[Queued(60 * SECOND), Frozen(LARGE_BASE)]);
            (net.witnesses, net.change) = (Witnesses::NONE, Some((published, 1, Honest)));
            let run = net.download(Some(LARGE_BASE), 0);
            assert_eq!(run.report.outcome, Outcome::Current);
            assert!(run.took < published + 6 * SECOND, "{:?}", run.took);
        }
    });
}

#[test]
fn a_guard_that_puts_a_question_in_an_endless_queue_is_left_within_seconds() {
    let run = Net::of(&[Deferring, Honest]).warm(0);
    assert!(run.took < 4 * SECOND, "{:?}", run.took);
}

#[test]
fn a_cache_that_takes_back_an_endless_wait_does_not_keep_the_client() {
    let warm = Net::of(&[Wavering, Honest, Honest, Honest, Honest]).download(Some(LARGE_BASE), 0);
    assert!(warm.took < 4 * SECOND, "{:?}", warm.took);
    let mut net = Net::without_guards(&[Queued(SECOND); 9]);
    net.conducts[0] = Wavering;
    let cold = net.cold(0);
    assert!(cold.took < 6 * SECOND, "{:?}", cold.took);
}

#[test]
fn a_short_reply_that_is_dribbled_does_not_hold_up_the_next_poll() {
    let mut net = Net::of(&[Dribbling, Frozen(99)]);
    net.witnesses = Witnesses::NONE;
    let run = net.warm(0);
    assert!(run.took < 4 * SECOND, "{:?}", run.took);
}

#[test]
fn an_old_snapshot_in_place_of_a_plain_range_is_not_the_servers_word_on_absence() {
    let mut net = Net::without_guards(&[ForgedRanges(97); 3]);
    (net.fallbacks, net.pulls) = ((0..3).collect(), false);
    let report = net.cold(0).report;
    assert_eq!((report.corroborated, report.stale_answers()), (false, 0));
}

#[test]
fn an_absurd_length_in_place_of_a_range_is_refused() {
    let mut net = Net::without_guards(&[ForgedLength(u64::MAX - 2)]);
    net.pulls = false;
    let report = net.cold(0).report;
    assert_eq!(report.outcome, Outcome::Exhausted);
    let fault = report.faults[0].to_string();
    assert!(fault.contains("longer than the limit"), "{fault}");
}

#[test]
fn caches_that_hide_their_queues_until_asked_do_not_keep_a_client_from_an_honest_one() {
    by_both_carriers(|| {
        // Each promises a little less than the last, whichever way round they are asked.
        for waits in [[60, 59, 58, 57], [57, 58, 59, 60], [60; 4]] {
            let mut conducts = waits.map(|wait| Luring(wait * SECOND)).to_vec();
            conducts.push(Queued(SECOND / 10));
            for held in [None, Some(LARGE_BASE)] {
                let mut net = match held {
                    Some(_) => Net::of(&conducts),
                    None => Net::without_guards(&conducts),
                };
                let run = net.download(held, 0);
                assert_eq!(run.report.outcome, Outcome::Current);
                assert!(
                    run.took < 8 * SECOND,
                    "{waits:?} from {held:?}: {:?}",
                    run.took
                );
            }
        }
    });
}

#[test]
fn only_the_answer_that_describes_an_update_tells_the_time() {
    let caches = Net::without_guards(&[Honest]).caches(false);
    let job = Job {
        policy: &Policy::TUNNELLED,
        ..Job::new(&caches, None, Period(WANTED))
    };
    let mut guards = Guards::default();
    let mut download = Download::new(job, &mut guards);
    let next_request = |download: &mut Download| loop {
        if let Action::Ask { id, .. } | Action::Pull { id, .. } = download.poll_action().unwrap() {
            break id;
        }
    };
    let (sealed, told) = (next_request(&mut download), UNIX_EPOCH + SECOND);
    download.handle_server_time(sealed, told, Instant::now());
    let outline = Answer::Outline(Outline::of(WANTED, &update(0, WANTED)));
    download.handle_event(SECOND, sealed, Event::Answer(outline), &mut Comparer(&[0]));
    download.handle_timeout(SECOND);
    // The snapshot itself comes in plain text, where the path can write any date.
    let plain = next_request(&mut download);
    download.handle_server_time(plain, UNIX_EPOCH, Instant::now());
    assert_eq!(download.finish().times[0].time, told);
}

/// Every listed cache and seven fallbacks of eight do something bad, and hint at anyone.
#[test]
#[ignore = "long"]
fn no_mix_of_lies_hides_the_list_or_shows_the_client_to_more_than_the_bounds() {
    by_both_carriers(|| {
        const LISTED: usize = 40;
        let (old, queued) = (Frozen(97), Queued(15 * SECOND));
        let bad = [
            Busy,
            Silent,
            old,
            Frozen(99),
            Corrupt,
            Truncated,
            Stalling,
            Trickling(600),
            Dripping,
            DrippingAs(99),
            DrippingAs(101),
            Dribbling,
            Endless,
            queued,
            Full,
            ForgedRanges(97),
        ];
        for seed in 0..300 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let kinds: Vec<_> = bad.sample(&mut rng, 1 + seed as usize % 4).collect();
            let mut conducts: Vec<_> = (1..LISTED + 8)
                .map(|_| **kinds.choose(&mut rng).unwrap())
                .collect();
            conducts.push(Honest);
            let mut net = Net::without_guards(&conducts);
            net.fallbacks = net.listed.split_off(LISTED);
            for cache in 0..LISTED + 7 {
                let hints = (0..12).map(|_| rng.random_range(0..LISTED + 8));
                net.hints.insert(cache, hints.collect());
            }
            net.policy.datagrams = rng.random();
            let held = *[None, Some(99), Some(98), Some(LARGE_BASE)]
                .choose(&mut rng)
                .unwrap();
            let run = net.download(held, seed);
            let case = format!("seed {seed}, {kinds:?} from {held:?}: {:?}", run.took);
            assert_eq!(run.report.outcome, Outcome::Current, "{case}");
            assert!(run.took < 75 * SECOND, "{case}");
            let listed = run.seen_by.iter().filter(|cache| **cache < LISTED).count();
            assert!(
                listed <= held.map_or(MAX_SEEN_BY - 1, |_| Guards::ACTIVE),
                "{case}"
            );
            // The authorities have no keys here.
            for (_, _, request) in run
                .requests
                .into_iter()
                .filter(|(_, to, _)| *to < LISTED + 8)
            {
                match request {
                    Request::Sealed(named) => {
                        assert_eq!(named, held.unwrap_or(0), "{case}")
                    }
                    Request::Plain(named) => assert_eq!(named, 0, "{case}"),
                    Request::Outline | Request::Range(..) => {
                        assert_eq!(held, None, "{case}")
                    }
                }
            }
        }
    });
}

#[test]
fn one_fallback_among_dead_ones_keeps_no_client_from_the_authorities() {
    by_both_carriers(|| {
        for lie in [Busy, Frozen(0), Frozen(97), Full] {
            for (dead, seed) in [(3, 0), (3, 1), (3, 2), (12, 3)] {
                let mut net = Net::without_guards(&[vec![lie], vec![Silent; dead]].concat());
                (net.listed, net.fallbacks) = (Vec::new(), (0..=dead).collect());
                net.authorities = Some(Honest);
                let run = net.cold(seed);
                assert_eq!(run.report.outcome, Outcome::Current, "{lie:?}, {dead} dead");
                assert!(run.took < 15 * SECOND, "{lie:?}, {dead}: {:?}", run.took);
            }
        }
    });
}

#[test]
fn one_fallback_among_dead_ones_keeps_no_running_client_from_the_authorities() {
    for seed in 0..20 {
        let mut net = Net::of(&[&[Frozen(99); 5][..], &[Silent; 5]].concat());
        (net.listed, net.fallbacks) = ((0..4).collect(), (4..10).collect());
        net.authorities = Some(Honest);
        let mut polls = (0..4).map(|poll| {
            let (skip, count) = (2 * poll, 2);
            net.witnesses = Witnesses { skip, count };
            net.warm(seed).report.outcome
        });
        assert!(polls.any(|it| it == Outcome::Current), "seed {seed}");
    }
}

#[test]
fn in_an_outage_each_silent_authority_costs_one_patience() {
    let took = |silent_authorities, seed| {
        let mut net = Net::of(&[Frozen(99); 2]);
        (net.fallbacks, net.authorities) = (vec![0, 1], Some(Frozen(99)));
        net.silent_authorities = silent_authorities;
        net.warm(seed).took
    };
    let longest = |silent| (0..300).map(|seed| took(silent, seed)).max().unwrap();
    let (one, four) = (longest(1), longest(4));
    // At this round trip, a question is late after 350 ms.
    assert!(
        four <= one + 3 * Duration::from_millis(350),
        "{one:?} {four:?}"
    );
}

#[test]
fn fallbacks_that_all_stay_busy_only_put_the_authorities_off() {
    let mut net = Net::without_guards(&[Busy; 4]);
    (net.fallbacks, net.authorities) = ((0..4).collect(), Some(Honest));
    assert_eq!(net.cold(0).report.outcome, Outcome::Current);
}

#[test]
fn nothing_that_a_guard_does_while_it_delivers_is_remembered() {
    let remembered = |conduct, round_trip_ms| {
        let mut net = Net::of(&[conduct, Honest, Honest, Honest]);
        net.round_trip = Duration::from_millis(round_trip_ms);
        // The others are slower to answer, as far as the guard can bring that about.
        net.conducts[1..].fill(Stalling);
        (0..3).for_each(|seed| drop(net.warm(seed)));
        net.guards
    };
    let untouched = remembered(Honest, 20);
    assert_eq!(remembered(Honest, 300), untouched);
    assert_eq!(remembered(StreamsOnly, 20), untouched);
}

#[test]
fn a_guard_that_understates_a_deltas_length_does_not_make_the_true_one_too_long() {
    let run = Net::of(&[Understating, Honest, Honest, Honest, Honest]).warm(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    assert_eq!(run.seen_by.len(), 2);
}

#[test]
fn a_guard_that_offers_a_snapshot_to_a_running_client_is_checked_against_the_others_at_once() {
    let mut net = Net::of(&[Honest; 5]);
    net.snapshots_only = true;
    let asked = net.warm(0).requests.into_iter().find(|(_, to, _)| *to == 1);
    assert_eq!(asked.map(|(time, ..)| time), Some(net.round_trip));
}

#[test]
fn a_guard_that_calls_a_delta_a_snapshot_does_not_decide_what_others_are_asked() {
    let mut net = Net::of(&[Miscalling, Honest, Honest, Honest, Honest]);
    let run = net.download(Some(LARGE_BASE), 0);
    assert_eq!(run.report.outcome, Outcome::Current);
    let mut of_others = run.requests.iter().filter(|(_, cache, _)| *cache != 0);
    assert!(!of_others.any(|(.., request)| matches!(request, Request::Range(..))));
}

#[test]
#[ignore = "long"]
fn two_updates_on_a_slow_link_do_not_oust_each_other_for_ever() {
    for seed in 0..60 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let draw = |_| *[Miscalling, Miscalling, Honest].choose(&mut rng).unwrap();
        let mut net = Net::without_guards(&Vec::from_iter((0..27).map(draw).chain([Honest])));
        (net.fallbacks, net.authorities) = (net.listed.split_off(20), Some(Honest));
        (net.downlink, net.round_trip) = (12_500, SECOND / 10);
        let run = net.download(Some(LARGE_BASE), seed);
        assert!(run.took < 60 * SECOND, "seed {seed}: {:?}", run.took);
    }
}

#[test]
fn a_steady_drip_does_not_pass_for_a_slow_start_on_a_far_path() {
    let mut net = Net::of(&[&[DrippingAs(101); 4][..], &[Honest]].concat());
    (net.downlink, net.round_trip) = (200_000, SECOND * 7 / 10);
    let run = net.warm(0);
    assert!(run.took < 20 * SECOND, "{:?}", run.took);
}

#[test]
#[ignore = "long"]
fn a_stale_update_from_many_liars_does_not_crowd_out_the_wanted_one() {
    for seed in 0..8 {
        let mut net = Net::of(&[&[DrippingAs(99); 11][..], &[Honest]].concat());
        net.fallbacks = net.listed.split_off(4);
        (net.downlink, net.round_trip) = (40_000, SECOND * 18 / 10);
        let run = net.download(Some(LARGE_BASE), seed);
        assert!(run.took < 90 * SECOND, "seed {seed}: {:?}", run.took);
    }
}

#[test]
fn a_short_lie_that_is_dribbled_does_not_oust_a_long_true_update() {
    for seed in 0..8 {
        let mut net = Net::without_guards(&[Dribbling, Honest]);
        (net.listed, net.fallbacks, net.downlink) = (Vec::new(), vec![0, 1], 25_000);
        let run = net.cold(seed);
        // The snapshot alone takes the link 20 s.
        assert!(run.took < 26 * SECOND, "seed {seed}: {:?}", run.took);
    }
}

#[test]
fn a_long_lie_that_fills_a_slow_link_makes_way_for_the_true_update() {
    for seed in 0..8 {
        let mut net = Net::of(&[&[Dripping; 7][..], &[Honest]].concat());
        (net.fallbacks, net.downlink) = (net.listed.split_off(4), 12_500);
        let run = net.download(Some(LARGE_BASE), seed);
        // The lie would take the link 168 s, and the true update takes it 10.
        assert!(run.took < 35 * SECOND, "seed {seed}: {:?}", run.took);
    }
}

#[test]
fn guards_that_trickle_true_bytes_do_not_pass_for_a_slow_link() {
    for datagrams in [true, false] {
        let mut net = Net::of(&[&[Trickling(3000); 4][..], &[Honest]].concat());
        net.policy.datagrams = datagrams;
        let run = net.download(Some(LARGE_BASE), 0);
        // One alone would take 43 s.
        assert!(run.took < 12 * SECOND, "{datagrams}: {:?}", run.took);
    }
}

#[test]
fn tricklers_on_every_stream_do_not_keep_an_honest_fallback_waiting() {
    for (bytes_per_s, seed) in [50, 600, 1500, 5000].into_iter().zip(0..) {
        let mut net = Net::without_guards(&[&[Trickling(bytes_per_s); 19][..], &[Honest]].concat());
        (net.fallbacks, net.policy.datagrams) = (net.listed.split_off(12), false);
        let run = net.cold(seed);
        assert!(run.took < 20 * SECOND, "{bytes_per_s}: {:?}", run.took);
    }
}

#[test]
fn caches_that_all_trickle_add_up_and_show_a_new_client_to_no_authority() {
    for (bytes_per_s, fallbacks) in [(5000, 3), (5000, 8), (5500, 3), (10_000, 3)] {
        let mut net = Net::without_guards(&vec![Trickling(bytes_per_s); 12 + fallbacks]);
        (net.fallbacks, net.policy.datagrams) = (net.listed.split_off(12), false);
        net.authorities = Some(Honest);
        let run = net.cold(1);
        let case = format!(
            "{bytes_per_s}, {fallbacks}: {:?} {:?}",
            run.took, run.seen_by
        );
        // Three streams would take 33 s.
        assert!(run.took < 22 * SECOND, "{case}");
        assert!(run.seen_by.len() <= MAX_SEEN_BY, "{case}");
        assert!(!run.seen_by.contains(&AUTHORITY), "{case}");
    }
}

/// A first download among 12 caches and 30 fallbacks, and how many servers see it.
fn cold_among_many(conduct: Conduct, downlink: u32, datagrams: bool) -> usize {
    let mut net = Net::without_guards(&[conduct; 42]);
    (net.fallbacks, net.policy.datagrams) = (net.listed.split_off(12), datagrams);
    (net.authorities, net.downlink) = (Some(Honest), downlink);
    let run = net.cold(0);
    assert_eq!(run.report.outcome, Outcome::Current);
    let authorities =
        (run.requests.iter()).filter(|it| it.1 == AUTHORITY && !matches!(it.2, Request::Range(_)));
    run.seen_by.iter().filter(|it| **it != AUTHORITY).count() + authorities.count()
}

#[test]
#[should_panic(expected = "too many saw it")]
fn three_authorities_end_the_search_on_a_link_that_needs_minutes() {
    for (downlink, datagrams) in [(4000, true), (4000, false), (10_000, true), (10_000, false)] {
        let seen_by = cold_among_many(Honest, downlink, datagrams);
        assert!(
            seen_by <= MAX_SEEN_BY + 3,
            "too many saw it at {downlink}: {seen_by}"
        );
    }
}

#[test]
fn three_slow_authorities_do_not_end_the_search_on_a_fast_link() {
    let took = |bytes_per_s| {
        let mut net = Net::without_guards(&[Down; 2]);
        (net.authorities, net.first_authorities) = (Some(Honest), Some(Trickling(bytes_per_s)));
        (net.policy.datagrams, net.pulls) = (false, false);
        let run = net.cold(0);
        assert_eq!(run.report.outcome, Outcome::Current);
        run.took
    };
    let times = [2000, 2500, 3000, 4000].map(took);
    assert!(times.iter().all(|it| *it < 12 * SECOND), "{times:?}");
}

#[test]
fn caches_that_all_trickle_at_two_kilobytes_show_a_new_client_to_twelve_servers() {
    let seen_by = cold_among_many(Trickling(2000), u32::MAX, true);
    assert!(seen_by <= MAX_SEEN_BY, "too many saw it: {seen_by}");
}

fn get_past_fading_caches_within(limit: Duration) {
    for (bytes_per_s, silent_from_s) in [(8000, 22), (12_000, 13)] {
        let mut net = Net::without_guards(&[Fading(bytes_per_s, silent_from_s * SECOND); 22]);
        (net.fallbacks, net.listed) = ((0..8).collect(), (4..22).collect());
        (net.policy, net.pulls, net.authorities) = (Policy::TUNNELLED, false, Some(Honest));
        let run = net.cold(0);
        assert_eq!(run.report.outcome, Outcome::Current);
        assert!(run.took < limit, "held for {:?}", run.took);
    }
}

#[test]
fn caches_that_trickle_and_then_fall_silent_hold_a_new_client_for_under_two_minutes() {
    get_past_fading_caches_within(120 * SECOND);
}

#[test]
#[should_panic(expected = "held for")]
fn caches_that_trickle_and_then_fall_silent_hold_a_new_client_for_under_a_minute() {
    get_past_fading_caches_within(60 * SECOND);
}

#[test]
fn a_false_promise_of_a_shorter_line_costs_no_place_at_another_guard() {
    let long = Queued(6 * SECOND);
    let beside = |first| Net::of(&[first, long, long, long]).download(Some(LARGE_BASE), 0);
    let (undisturbed, took) = (beside(long).took, beside(Overdue(5 * SECOND)).took);
    assert!(took <= undisturbed + SECOND, "{took:?} for {undisturbed:?}");
}

/// The liars outvote the one honest fallback, so their older list of 16 MB is fetched as a reserve. The true one needs 40 s.
#[test]
fn a_long_stale_lie_does_not_oust_the_one_true_update_from_a_slow_link() {
    for (round_trip_ms, most_s) in [(10, 55), (100, 55), (700, 65), (1800, 70)] {
        for seed in 0..8 {
            let mut net = Net::without_guards(&[&[DrippingAs(99); 27][..], &[Honest]].concat());
            net.fallbacks = net.listed.split_off(20);
            (net.downlink, net.round_trip) = (12_500, Duration::from_millis(round_trip_ms));
            let run = net.cold(seed);
            let case = format!("{round_trip_ms} ms, {seed}: {:?}", run.took);
            assert_eq!(run.report.outcome, Outcome::Current, "{case}");
            assert!(run.took < most_s * SECOND, "{case}");
        }
    }
}
