//! The bound on a round in `docs/design.md`, at its worst: 8,000 relays, 10 Mbit/s, round trips of up to
//! 280 ms, two liars and one authority down. A run also fails if any of the six serves a document after
//! its deadline. Seat 2 leads the first round, and seat 3 the second.

mod moves;

use lanternway_sim::search::Script;
use moves::*;

/// The rows of the bound, in milliseconds.
const SIX_VOTES: u64 = 2600;
const GRACE: u64 = 640;
const BAD_VIEWS: u64 = 7400;
const GOOD_VIEW: u64 = 1100;
const SERVING: u64 = 3400;
const _: () = assert!(SIX_VOTES + BAD_VIEWS + GOOD_VIEW + SERVING < 15_000);

fn lie(name: &str) -> String {
    format!("[[moves]]\nmove = 'lie'\nlie = '{name}'\n")
}

/// The liars vote early, and not to seats 7 and 8, and tell leaders that they hold every vote. They
/// take no other part, and fill those two's links.
fn two_left_out() -> String {
    let moves = withhold(&["Vote", "ClaimVote"], &[0, 1, 2, 3, 6]) + &withhold(&STEPS, &[]);
    format!(
        "liars_ahead_ms = 1900\n{}{moves}{}",
        all_upload(0),
        junk(EVERY_LANE, &[0, 1, 2, 3, 6], 52_000)
    )
}

struct Worst {
    failed_views: u64,
    sixth_signature: u64,
    serving: u64,
    /// The most that one holder sent.
    bytes_in_parts: u64,
}

fn play(rounds: u8, liars: [u8; 2], down: u8, more: &str) -> Worst {
    play_with_slow_clocks(rounds, liars, down, more, &[])
}

/// The clocks of these seats are nearly a skew behind.
fn play_with_slow_clocks(
    rounds: u8,
    liars: [u8; 2],
    down: u8,
    more: &str,
    slow: &[usize],
) -> Worst {
    let script = format!(
        "relays = 8000\nrounds = {rounds}\nlatency_ms = 140\nliars = {liars:?}\ndown = [{down}]\n{more}"
    );
    let script: Script = toml::from_str(&script).unwrap();
    let mut plan = script.plan();
    slow.iter().for_each(|seat| plan.skews[*seat] = -1800);
    let outcome = plan.play(false, None);
    assert!(!outcome.is_cut_short, "{script}");
    if let Err(failure) = &outcome.result {
        panic!("{failure}\n{script}");
    }
    let read = |name: &str| {
        let all = (outcome.readings.iter()).filter(|(other, _)| other.starts_with(name));
        all.inspect(|(name, value)| println!("{value} {name}"))
            .map(|(_, value)| value)
            .sum()
    };
    let sixth_signature = read("ms from the cut to the sixth honest signature");
    Worst {
        failed_views: read("views that failed"),
        sixth_signature,
        serving: read("ms from the cut to the last publication") - sixth_signature,
        bytes_in_parts: read("bytes of Part from one authority to honest peers"),
    }
}

#[test]
#[ignore = "long"]
fn the_longest_votes_cost_no_view() {
    assert_eq!(play(1, [0, 1], 8, &lie("bulky-vote")).failed_views, 0);
}

#[test]
#[ignore = "long"]
fn junk_that_fills_all_three_of_each_liars_lanes_costs_no_view() {
    let worst = play(
        1,
        [2, 3],
        4,
        &(lie("bulky-vote") + &junk(EVERY_LANE, &[], -2000)),
    );
    assert_eq!(worst.failed_views, 3);
}

#[test]
#[ignore = "long"]
fn full_shares_of_the_dearest_certificates_spread_through_junk_by_the_cut() {
    let to_liars =
        "[[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = 3900\npace_ms = 10\nis_split = true
        spares = [0, 1, 2, 3, 6, 7, 8]\nspan.from_ms = 12000\n";
    let junk = junk(&["Ping", "Holdings"], &[], 12_000) + &junk(&["Told"], &[], 57_000);
    let silence = withhold(&["Vote", "Claim", "Ready"], &[]);
    let worst = play(
        2,
        [4, 5],
        6,
        &(lie("lopsided-stamps") + to_liars + &silence + &junk),
    );
    assert!(worst.sixth_signature <= SIX_VOTES + GRACE + GOOD_VIEW);
}

#[test]
#[ignore = "long"]
fn two_that_are_refused_the_liars_votes_sign_with_the_rest_and_fetch_the_document_through_junk() {
    let worst = play(2, [4, 5], 6, &two_left_out());
    assert!(worst.sixth_signature <= SIX_VOTES + GRACE + GOOD_VIEW);
    assert!(worst.bytes_in_parts > 2 * 400_000 / 4 && worst.serving <= SERVING);
}

#[test]
#[ignore = "long"]
fn three_bad_leaders_take_all_their_time_though_every_relay_uploads() {
    let worst = play(2, [3, 4], 5, &two_left_out());
    assert_eq!(worst.failed_views, 3);
    assert!((9_900..=SIX_VOTES + BAD_VIEWS + GOOD_VIEW).contains(&worst.sixth_signature));
}

#[test]
#[ignore = "long"]
fn a_first_leader_whose_clock_is_slow_keeps_its_view() {
    let worst = play_with_slow_clocks(1, [3, 4], 5, &lie("bulky-vote"), &[2, 6]);
    assert_eq!(worst.failed_views, 0);
    assert!(worst.sixth_signature > 1800);
}
