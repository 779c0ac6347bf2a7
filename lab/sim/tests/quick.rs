//! A fixed set of seeds. Each test also checks that its runs did what they are there for.

use std::time::Duration;

use clap::ValueEnum as _;
use lanternway_format::Period;
use lanternway_liars::Lie;
use lanternway_sim::*;

fn run(family: Family, seeds: impl IntoIterator<Item = u64>) -> Counts {
    let mut counts = Counts::default();
    for seed in seeds {
        match family.plan(seed).run(false) {
            Ok(report) => counts.absorb(&report.counts),
            Err(failure) => panic!("lanternway-sim {family} --first {seed} --trace\n{failure}"),
        }
    }
    counts
}

fn assert_every_period_on_time(counts: &Counts) {
    assert_eq!(
        counts.get(Counter::PeriodsOnTime),
        counts.get(Counter::Periods)
    );
    assert!(counts.get(Counter::Receipts) > 0);
}

#[test]
#[ignore = "long"]
fn a_seed_replays_exactly() {
    let run = |seed| Family::Everything.plan(seed).run(false);
    let first = run(0);
    assert_eq!(first, run(0));
    assert_ne!(first, run(1));
}

#[test]
fn without_faults_every_authority_serves_the_same_file() {
    let counts = run(Family::Calm, 0..2);
    assert_every_period_on_time(&counts);
    assert_eq!(counts.get(Counter::DocumentsWithSplitSignatures), 0);
}

#[test]
#[ignore = "long"]
fn no_lie_delays_a_period_even_with_one_authority_down() {
    let lies = Lie::ALL.len() as u64;
    let counts = run(Family::OneLie, lies..2 * lies);
    assert_every_period_on_time(&counts);
    assert!(counts.get(Counter::ForgedReceiptsRefused) > 0);
}

#[test]
#[ignore = "long"]
fn forged_trials_vouches_differences_and_impatience_delay_no_period() {
    assert_every_period_on_time(&run(Family::Views, [3, 15]));
}

#[test]
#[ignore = "long"]
fn liars_neither_steer_the_random_value_nor_stop_it() {
    let counts = run(Family::Random, [5]);
    assert_every_period_on_time(&counts);
    // The first three documents bring merge version 5, the keys and a pot.
    assert_eq!(
        counts.get(Counter::RandomValuesDrawn),
        counts.get(Counter::Documents) - 3
    );
}

#[test]
#[ignore = "long"]
fn bursts_that_fill_thin_links_delay_no_period() {
    let counts = run(Family::ThinLinks, 0..6);
    assert_every_period_on_time(&counts);
    assert!(counts.get(Counter::ReportsOfFullLinks) > 0);
}

#[test]
fn a_founder_whose_clock_was_never_right_recovers_again_after_a_restart() {
    run(Family::Clocks, [773_001]);
}

#[test]
fn a_wrong_clock_and_two_liars_do_not_set_the_time_that_one_with_five_peers_tells() {
    run(Family::Clocks, [773_006]);
}

/// It has rebooted on a clock that is a day ahead, and so can't tell which round is its first. It restarts just before a cut.
#[test]
#[ignore = "long"]
fn one_of_six_that_restarts_at_a_cut_after_a_reboot_on_a_wrong_clock_costs_no_period() {
    run(Family::Clocks, [200]);
}

/// A limit: seven have lost their disks, and four restart just after a cut, before a peer that remembers has their
/// numbers. Another host could have run unnoticed, so they don't go by their journals, and sit that round out.
#[test]
#[should_panic(expected = "don't serve period 3")]
#[ignore = "long"]
fn lost_authorities_that_restart_after_a_cut_take_part_in_its_round() {
    run(Family::Restarts, [47]);
}

/// Nine origins could fill links of 100 kbit/s before any acknowledgement shows that they are full.
#[test]
#[ignore = "long"]
fn a_burst_that_meets_idle_thin_links_at_the_cut_delays_no_period() {
    run(Family::ThinLinks, [9302]);
}

/// One upload comes within 10 s of a cut only by its origin's clock.
#[test]
fn an_origin_leaves_thin_links_to_the_round_by_its_own_clock() {
    let plan = Family::ThinLinks.plan(410_007);
    assert_every_period_on_time(&plan.run(false).unwrap().counts);
}

/// Uploads of a new network's first seconds fill five links of 100 kbit/s.
#[test]
#[ignore = "long"]
fn uploads_just_before_the_first_cut_on_thin_links_delay_no_period() {
    run(Family::ThinLinks, [9334, 9561, 9571]);
}

/// A burst comes just at a cut, in a later period.
#[test]
#[ignore = "long"]
fn a_round_that_thin_links_slow_down_keeps_its_good_leader() {
    run(Family::ThinLinks, [9385, 9421, 9485, 9579, 9611]);
}

/// The first three leaders have thin links too, and no proposal crosses those within a view's time.
#[test]
#[ignore = "long"]
fn a_first_burst_at_a_cut_delays_no_period_though_the_leaders_have_thin_links() {
    run(Family::ThinLinks, [9560]);
}

#[test]
fn a_two_faced_vote_leaves_a_proof() {
    let counts = run(Family::OneLie, [Lie::TwoFacedVote as u64]);
    assert!(counts.get(Counter::ProofsOfEquivocation) > 0);
}

#[test]
#[ignore = "long"]
fn a_thief_delays_no_revocation() {
    let counts = run(Family::OneLie, [Lie::StolenKey as u64]);
    // Both liars' owners revoke before every round, so each document must have both.
    assert_eq!(
        counts.get(Counter::Revocations),
        2 * counts.get(Counter::Documents)
    );
}

#[test]
#[ignore = "long"]
fn a_hand_over_that_is_years_off_gives_way_to_its_replacement() {
    let counts = run(Family::Replacements, [0]);
    assert_eq!(counts.get(Counter::HandoversReplaced), 1);
    assert_eq!(counts.get(Counter::HandoversCompleted), 1);
}

/// One loses its disk as a newcomer is seated and cut off. It waits, though it reaches five members and the leaver.
#[test]
#[ignore = "long"]
fn one_that_is_lost_need_not_count_another_seats_leaver() {
    run(Family::Handovers, [12_100_025]);
}

/// In release 0.3 each of these lost a period.
#[test]
#[ignore = "long"]
fn hand_overs_that_some_members_are_cut_off_from_lose_no_period() {
    let counts = run(Family::Handovers, [7008, 7133, 7158, 910_308]);
    assert!(counts.get(Counter::HandoversCompleted) >= 4);
}

#[test]
#[ignore = "long"]
fn a_receipt_that_no_disk_outlives_is_excused_and_counted_as_broken() {
    let mut plan = Family::Calm.plan(0);
    let at = time_of(schedule().cut(Period(3))) - Duration::from_secs(10);
    plan.has_caches = true;
    plan.uploads = [60, 5]
        .map(|before| Upload {
            at: at - Duration::from_secs(before),
            relay: before as u32 % 9,
            origin: 0,
            content: Content::Next,
        })
        .into();
    for host in 0..9 {
        let restart = Restart {
            reboots: true,
            disk: Disk::Empty,
        };
        let (trigger, downtime) = (Trigger::AtOnce, Duration::from_secs(1));
        plan.faults.push((
            at..at,
            Fault::Crash {
                host,
                trigger,
                downtime,
                restart,
            },
        ));
    }
    // The earlier upload is listed, and the caches have that list.
    let counts = plan.run(false).unwrap().counts;
    let counters = [
        Counter::Receipts,
        Counter::ReceiptsExcused,
        Counter::ExcusedReceiptsBroken,
    ];
    assert_eq!(counters.map(|it| counts.get(it)), [2, 1, 1]);
    plan.is_literal = true;
    assert_eq!(plan.run(false).unwrap_err().check, Check::ReceiptHonoured);
}

#[test]
fn three_authorities_down_delay_no_period() {
    assert_every_period_on_time(&run(Family::ThreeDown, [0, 41, 83]));
}

#[test]
#[ignore = "long"]
fn six_clocks_that_jump_together_delay_no_period() {
    assert_every_period_on_time(&run(Family::ClockJumps, 0..8));
}

#[test]
#[ignore = "long"]
fn no_rival_upload_displaces_one_with_a_receipt() {
    let counts = run(Family::Rivals, [0, 5, 6]);
    for name in [
        Counter::StartsWithLostDisk,
        Counter::HandoversCompleted,
        Counter::UploadsDeleted,
    ] {
        assert!(counts.get(name) > 0, "no {name}");
    }
}

#[test]
#[ignore = "long"]
fn nothing_that_liars_keep_displaces_a_later_command_or_brings_a_dropped_relay_back() {
    let counts = run(Family::SharedKeys, [0, 2]);
    assert!(counts.get(Counter::StoppedRelaysDropped) > counts.get(Counter::Returns));
    assert!(counts.get(Counter::Returns) > 0);
}

#[test]
#[ignore = "long"]
fn every_family_keeps_the_promises() {
    let mut counts = Counts::default();
    for family in Family::value_variants() {
        counts.absorb(&run(*family, [1]));
    }
    for name in [
        Counter::StartsWithLostDisk,
        Counter::HandoversCompleted,
        Counter::StoppedRelaysDropped,
    ] {
        assert!(counts.get(name) > 0, "no {name}");
    }
}

#[test]
#[ignore = "long"]
fn no_period_is_missed_while_the_merge_version_moves_up_down_and_up_again() {
    for seed in 0..3 {
        let counts = run(Family::Upgrades, [seed]);
        assert_every_period_on_time(&counts);
        let moves = [Counter::MergeMovesUp, Counter::MergeMovesDown].map(|each| counts.get(each));
        assert_eq!(moves, [2, 1], "seed {seed}");
    }
}

#[test]
#[ignore = "long"]
fn authorities_that_all_reboot_on_slow_clocks_are_on_time_once_those_are_set_right() {
    let counts = run(Family::Clocks, [7, 11, 15, 19]);
    assert!(counts.get(Counter::PeriodsOnTime) >= 8);
}

#[test]
#[ignore = "long"]
fn liars_and_restarts_neither_pass_a_budget_nor_keep_an_operator_out() {
    for (seed, listed) in [(2, 300), (3, 100)] {
        let counts = run(Family::Budgets, [seed]);
        assert_every_period_on_time(&counts);
        assert!(
            counts.get(Counter::MostCrowdListed) >= listed,
            "seed {seed}"
        );
    }
}

#[test]
#[ignore = "long"]
fn nine_that_lose_their_disks_before_the_second_round_build_on_the_first_list() {
    run(Family::Restarts, [103]);
}

#[test]
#[ignore = "long"]
fn nine_that_lose_every_copy_of_a_final_list_may_begin_anew() {
    run(Family::Restarts, [15]);
}

#[test]
fn a_lost_host_that_starts_with_a_document_hears_from_the_fallbacks() {
    run(Family::Restarts, [111]);
}
