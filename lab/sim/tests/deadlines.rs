//! Rounds that six connected honest authorities must finish on time, at 8,000 relays, 10 Mbit/s and round
//! trips of up to 280 ms. Each `control_…` leaves one fault out. Seat 3 leads the second round.

mod moves;

use std::time::Duration;

use lanternway_format::Period;
use lanternway_sim::{
    Content, Family, Fault, Hosts, LinkFault, Plan, Upload, schedule, search::Script, time_of,
};
use moves::*;

fn plan(more: &str) -> Plan {
    let script = format!("relays = 8000\nrounds = 2\nlatency_ms = 140\n{more}");
    toml::from_str::<Script>(&script).unwrap().plan()
}

fn second_cut() -> Duration {
    time_of(schedule().cut(Period(3)))
}

/// From this time on, nothing that the first seats send reaches the second.
fn cut(plan: &mut Plan, at: Duration, from: &[usize], to: &[usize]) {
    let to = Hosts::from_iter(to.iter().copied());
    let fault = LinkFault {
        links: std::array::from_fn(|host| to.filter(|_| from.contains(&host))),
        loss: 1.0,
        ..LinkFault::default()
    };
    (plan.link_faults).push((at..Duration::MAX, fault));
}

#[track_caller]
fn play(plan: &Plan) {
    let outcome = plan.play(false, None);
    let is_shown = |name: &str| name.starts_with("ms from the cut") || name.contains("of Part");
    for (name, value) in outcome.readings.iter().filter(|(name, _)| is_shown(name)) {
        println!("{value:>9} {name}");
    }
    if let Err(failure) = outcome.result {
        panic!("{failure}");
    }
}

/// Seats 6 and 7 lie. Their votes name uploads that they give only to seats 3, 4, 5 and 8. They pass honest
/// votes on to seat 5, and tell the second leader early what they hold.
///
/// From a second before the second cut, seat 5 hears no honest peer. They may still hear it.
fn deaf_seventh(is_heard: bool) -> Plan {
    let moves = "liars = [6, 7]\nliars_ahead_ms = 400
        [[moves]]\nmove = 'lie'\nlie = 'withheld-uploads'
        [[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = 1100\npace_ms = 1\nis_split = true
        spares = [0, 1, 2, 3, 4, 5, 8]\nspan.from_ms = 8000
        [[moves]]\nmove = 'send'\non = 'spread'\nkind = 'Vote'\ncopies = 1\nspares = [0, 1, 2, 3, 4, 8]
        [[moves]]\nmove = 'send'\non = 'besides'\nkind = 'Ready'\ncopies = 1\nspares = [0, 1, 2, 3, 5, 8]
        edits = [{ path = 'view', change = 'set', by = [1, 0, 0] }]\n";
    let to_holders = ["Told", "Certificate", "Vote", "ClaimVote", "ViewChange"];
    let steps = [
        "Propose",
        "ClaimP",
        "ClaimC",
        "ClaimD",
        "ClaimVouch",
        "Part",
        "Body",
    ];
    let withheld = withhold(&to_holders, &[3, 4, 5, 8]) + &withhold(&steps, &[]);
    let mut plan = plan(&format!("{moves}{withheld}"));
    let (six, at) = ([0, 1, 2, 3, 4, 8], second_cut() - Duration::from_secs(1));
    cut(&mut plan, at, &six, &[5]);
    if !is_heard {
        cut(&mut plan, at, &[5], &six);
    }
    plan
}

#[test]
#[ignore = "long"]
fn a_seventh_that_is_heard_and_hears_nothing_costs_no_deadline() {
    play(&deaf_seventh(true));
}

#[test]
#[ignore = "long"]
fn control_a_seventh_that_is_cut_off_both_ways_costs_none() {
    play(&deaf_seventh(false));
}

/// The worst round of `bound.rs`. 9 s into it, the connections between seat 7 and these seats are reset once.
fn reset(peers: &[usize]) -> Plan {
    let holders = [0, 1, 2, 3, 6];
    let withheld = withhold(&["Vote", "ClaimVote"], &holders) + &withhold(&STEPS, &[]);
    let seats = "liars = [3, 4]\ndown = [5]\nliars_ahead_ms = 1900";
    let junk = junk(EVERY_LANE, &holders, 52_000);
    let mut plan = plan(&format!("{seats}{}{withheld}{junk}", all_upload(0)));
    let (at, every) = (
        second_cut() + Duration::from_secs(9),
        Duration::from_secs(60),
    );
    for (host, peer) in peers.iter().flat_map(|peer| [(7, *peer), (*peer, 7)]) {
        let peers = Hosts::from_iter([peer]);
        let fault = Fault::HangUp { host, peers, every };
        plan.faults.push((at..at + Duration::from_millis(1), fault));
    }
    plan
}

#[test]
#[ignore = "long"]
fn one_authority_whose_connections_are_reset_costs_no_deadline() {
    play(&reset(&[0, 1, 2, 6, 8]));
}

#[test]
#[ignore = "long"]
fn control_the_same_round_with_no_reset_is_on_time() {
    play(&reset(&[]));
}

/// Seats 3 and 5 lie, and give their votes to these seats alone. Seat 4 is cut off 2 s into the round. Seat 5
/// proposes every vote late in the third view, and the liars then fill the others' links.
fn lone_holder(holders: &[u8]) -> Plan {
    lone_holder_after(&(all_upload(0) + "ports = 130"), holders)
}

fn lone_holder_after(uploads: &str, holders: &[u8]) -> Plan {
    let moves = "
        [[moves]]\nmove = 'lie'\nlie = 'lone-holder'
        [[moves]]\nmove = 'send'\nkind = 'Propose'\nspan.until_ms = 66500
        [[moves]]\nmove = 'send'\nkind = 'Propose'\ncopies = 1\ndelay_ms = 1500\n";
    let steps = [
        "ClaimP",
        "ClaimC",
        "ClaimD",
        "ViewChange",
        "Published",
        "Part",
        "Body",
    ];
    let withheld = withhold(&["Vote"], holders) + &withhold(&steps, &[]);
    let junk = junk(EVERY_LANE, holders, 69_000);
    let mut plan = plan(&format!("liars = [3, 5]{uploads}{moves}{withheld}{junk}"));
    let (six, at) = ([0, 1, 2, 6, 7, 8], second_cut() + Duration::from_secs(2));
    cut(&mut plan, at, &six, &[4]);
    cut(&mut plan, at, &[4], &six);
    plan
}

#[test]
#[ignore = "long"]
fn a_document_that_one_connected_authority_holds_is_served_by_all_on_time() {
    play(&lone_holder(&[4, 6]));
}

#[test]
#[ignore = "long"]
fn control_one_that_four_hold_is() {
    play(&lone_holder(&[0, 1, 2, 4, 6]));
}

/// Every relay takes a long policy of its own. The five can't fetch that through the junk, and must merge it.
#[test]
#[ignore = "long"]
fn a_change_of_megabytes_that_one_connected_authority_holds_is_served_by_all_on_time() {
    let uploads = all_upload(0).replace("is_split", "ports = 160\nis_split");
    play(&lone_holder_after(&uploads, &[4, 6]));
}

/// A known issue: 7,000 relays join with long policies, and the liars name 3,000 more uploads that the five lack. So those
/// can't merge the document, and must fetch all that has changed from its one holder.
#[test]
#[should_panic(expected = "{0, 1, 2, 7, 8} don't serve period 3")]
#[ignore = "long"]
fn megabytes_of_uploads_that_liars_give_to_one_authority_cost_no_deadline() {
    let uploads = "\nis_quiet = true\n[[moves]]\nmove = 'lie'\nlie = 'withheld-batches'
        [[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = 1500\npace_ms = 1\nports = 160\nis_split = true
        spares = [0, 1, 2, 4, 6, 7, 8]\nspan.from_ms = 8000
        [[moves]]\nmove = 'upload'\nopen = 1000\npace_ms = 10\nports = 160\nranges = 64\nis_split = true
        spares = [3, 5]\nspan.from_ms = 25000\n";
    let holders = [3, 4, 5, 6];
    let withheld = withhold(&["Told", "Certificate"], &holders);
    play(&lone_holder_after(
        &format!("{uploads}{withheld}"),
        &holders,
    ));
}

/// The holder's connections are reset once, while they carry what the five lack.
fn with_holder_reset(mut plan: Plan) -> Plan {
    let (at, every) = (
        second_cut() + Duration::from_millis(12_500),
        Duration::from_secs(60),
    );
    for host in [0, 1, 2, 7, 8] {
        let peers = Hosts::from_iter([6]);
        let fault = Fault::HangUp { host, peers, every };
        plan.faults.push((at..at + Duration::from_millis(1), fault));
    }
    plan
}

#[test]
#[ignore = "long"]
fn a_document_whose_one_holder_has_its_connections_reset_is_on_time() {
    play(&with_holder_reset(lone_holder(&[4, 6])));
}

#[test]
#[ignore = "long"]
fn a_change_of_megabytes_whose_one_holder_has_its_connections_reset_is_on_time() {
    let uploads = all_upload(0).replace("is_split", "ports = 160\nis_split");
    play(&with_holder_reset(lone_holder_after(&uploads, &[4, 6])));
}

/// Seats 0 and 1 ask the honest leader for a thousand uploads of each liar's vote, and junk fills their links from
/// then on. The next round must be on time too.
#[test]
#[ignore = "long"]
fn fetching_the_uploads_of_liars_votes_from_an_honest_leader_costs_no_deadline() {
    let moves = "liars = [6, 7]\ndown = [2]\nliars_ahead_ms = 1900
        [[moves]]\nmove = 'lie'\nlie = 'withheld-uploads'
        [[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = 1100\npace_ms = 1\nis_split = true
        spares = [0, 1, 2, 3, 4, 5, 8]\nspan.from_ms = 8000\n";
    let holders = [3, 4, 5, 8];
    let withheld = withhold(&["Told", "Certificate"], &holders) + &withhold(&STEPS, &[]);
    let junk = junk(EVERY_LANE, &holders, 58_000);
    let mut plan = plan(&format!("{moves}{withheld}{junk}"));
    plan.periods += 1;
    (0..2).for_each(|seat| plan.skews[seat] = -1900);
    play(&plan);
}

/// Seats 0 to 6 each take so many uploads, from 17 s before the second cut. Three of them are cut off 3 s before it,
/// so the round needs those on thin lines, which are far behind.
fn burst_beside(thin: &[usize], kbit: u32, each: u32) -> Plan {
    let mut plan = plan(&format!(
        "is_quiet = true\n[[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = {each}\npace_ms = 10
        is_split = true\nspares = [7, 8]\nspan.from_ms = 43000"
    ));
    (plan.thin_lines, plan.thin_factor) = (thin.iter().copied().collect(), 10_000 / kbit);
    let fault = LinkFault::around((0..3).collect());
    let at = second_cut() - Duration::from_secs(3);
    plan.link_faults.push((at..Duration::MAX, fault));
    plan
}

#[test]
#[ignore = "long"]
fn one_or_two_on_thin_links_that_have_fallen_behind_cost_no_deadline() {
    for thin in [&[8][..], &[7, 8]] {
        play(&burst_beside(thin, 500, 430));
    }
}

/// The change alone is more than those lines carry by the deadline, so their own authorities can't serve it then.
#[track_caller]
fn assert_only_they_are_late(plan: &Plan, thin: &str) {
    let failure = plan.run(false).unwrap_err().to_string();
    let expected = format!("of {{3, 4, 5, 6, 7, 8}}, {thin} don't serve period 3");
    assert!(failure.contains(&expected), "{failure}");
}

#[test]
#[ignore = "long"]
fn one_on_a_thin_link_delays_only_itself_after_nearly_every_relay_has_uploaded() {
    assert_only_they_are_late(&burst_beside(&[8], 250, 1000), "{8}");
}

#[test]
#[ignore = "long"]
fn so_do_two() {
    assert_only_they_are_late(&burst_beside(&[7, 8], 250, 1000), "{7, 8}");
}

/// Seat 8 has 100 kbit/s. Seven seats take 100 uploads each from 2 s before the cut, and these three are cut off just before it.
fn late_burst(cut_off: [usize; 3]) -> Plan {
    let script = "relays = 3000\nrounds = 2\nlatency_ms = 140\nis_quiet = true
        [[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = 100\npace_ms = 10
        is_split = true\nspares = [7, 8]\nspan.from_ms = 58000";
    let mut plan = toml::from_str::<Script>(script).unwrap().plan();
    (plan.thin_lines, plan.thin_factor) = (Hosts::from_iter([8]), 100);
    let (at, fault) = (
        second_cut() - Duration::from_millis(200),
        LinkFault::around(Hosts::from_iter(cut_off)),
    );
    plan.link_faults.push((at..Duration::MAX, fault));
    plan
}

#[track_caller]
fn assert_five_are_on_time(plan: &Plan) {
    if let Err(failure) = plan.run(false) {
        assert!(
            failure.to_string().contains("}, {8} don't serve"),
            "the five are late too: {failure}"
        );
    }
}

#[test]
#[ignore = "long"]
fn a_burst_beside_a_thin_sixth_delays_only_its_own_serving() {
    assert_five_are_on_time(&late_burst([0, 1, 2]));
}

/// A known issue: each change of view waits for the thin one, and the fourth view begins too late.
#[test]
#[should_panic(expected = "the five are late too")]
#[ignore = "long"]
fn a_burst_beside_a_thin_sixth_and_three_dead_leaders_delays_only_its_own_serving() {
    assert_five_are_on_time(&late_burst([3, 4, 5]));
}

/// Seats 3 to 7 have 100 kbit/s, and the first of them is cut off just after its vote. A hundred uploads come around the cut.
fn burst_beside_thin_leaders(seed: u64) -> Plan {
    let mut plan = Family::ThinLinks.plan(seed);
    (plan.periods, plan.latency) = (3, Duration::from_millis(140));
    plan.thin_lines = (3..8).collect();
    let fault = LinkFault::around(Hosts::from_iter([3]));
    let at = second_cut() + Duration::from_millis(500);
    plan.link_faults.push((at..Duration::MAX, fault));
    let upload = |count: u32| Upload {
        at: second_cut() - Duration::from_secs(1) + count * Duration::from_millis(20),
        relay: count / 9 % 9,
        origin: count as usize % 9,
        content: Content::Next,
    };
    plan.uploads = (0..100).map(upload).collect();
    plan
}

/// A known issue. Any change moves single seeds across the deadline, so it plays enough for one to be late.
#[test]
#[should_panic(expected = "don't serve period 3")]
#[ignore = "long"]
fn a_burst_beside_four_thin_leaders_after_a_dead_one_costs_no_deadline() {
    (0..30).for_each(|seed| play(&burst_beside_thin_leaders(seed)));
}

/// Every processor is so many times slower, and every sync takes 1.5 s.
fn starved(slower_work: u32) -> Plan {
    Plan {
        slower_work,
        slower_sync: Duration::from_millis(1500),
        ..plan("is_quiet = true")
    }
}

#[test]
fn control_slow_disks_and_a_hundredth_of_a_processor_cost_no_deadline() {
    play(&starved(100));
}

/// A limit: the round's own work then outlasts the deadline, whatever the timers do.
#[test]
#[should_panic(expected = "don't serve period")]
fn slow_disks_and_a_three_hundredth_of_a_processor_cost_no_deadline() {
    play(&starved(300));
}

/// A script's network is still being founded, so no rate limits these 64 ranges' 18,000 new relays.
#[test]
#[ignore = "long"]
fn a_flood_of_new_relays_in_the_founding_is_on_time_though_one_authority_holds_the_document() {
    let flood =
        "\nis_quiet = true\n[[moves]]\nmove = 'upload'\nopen = 2000\npace_ms = 15\nis_split = true
        ranges = 64\nspan.from_ms = 15000";
    play(&lone_holder_after(flood, &[4, 6]));
}
