//! The costs, the general moves and the search.

use std::time::Duration;

use lanternway_sim::{
    Check, Counter, Failure, Outcome,
    search::{Move, Script, Search},
};

const SIXTH_SIGNATURE: &str = "ms from the cut to the sixth honest signature";

fn script(moves: &str) -> Script {
    toml::from_str(&format!("liars = [0, 1]\n{moves}")).unwrap()
}

fn play(script: &Script) -> Outcome {
    let outcome = script.plan().play(false, None);
    if let Err(failure) = &outcome.result {
        panic!("{failure}\n{script}");
    }
    outcome
}

fn refusals(outcome: &Outcome) -> Vec<&String> {
    let names = outcome.readings.keys();
    names.filter(|name| name.starts_with("refusals")).collect()
}

#[test]
#[ignore = "long"]
fn no_script_that_once_failed_a_check_still_does() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/scripts")).unwrap();
    // Those in the folder `long` take too long.
    let texts: Vec<_> = (files.map(|file| file.unwrap().path()))
        .filter(|path| path.is_file())
        .map(|path| std::fs::read_to_string(path).unwrap())
        .collect();
    assert!(texts.len() >= 2);
    for text in texts {
        play(&toml::from_str(&text).unwrap());
    }
}

#[test]
fn junk_on_a_line_delays_what_comes_after_it() {
    let flood = script(
        r#"[[moves]]
        move = "send"
        span.from_ms = -2000
        on.every = 1000
        kind = "Ping"
        copies = 10
        edits = [{ path = "", change = "set", by = [200000, 1, 0] }]"#,
    );
    let [calm, flooded] = [script(""), flood].map(|script| play(&script).readings[SIXTH_SIGNATURE]);
    assert!(flooded > calm + 20, "{calm} ms, then {flooded} ms");
}

#[test]
fn a_longer_list_costs_time_and_memory() {
    let [short, long] = ["relays = 100", "relays = 4000"].map(|size| play(&script(size)).readings);
    for name in [
        "ms of processor time at one authority",
        "memory at one authority, in bytes",
    ] {
        assert!(
            long[name] > short[name] * 11 / 10,
            "{name}: {short:?} {long:?}"
        );
    }
}

#[test]
fn an_edit_that_changes_nothing_leaves_every_message_as_it_was() {
    let rule = "[[moves]]\nmove = 'send'\ncopies = 1\n";
    let edited = format!("{rule}is_unsigned = true\nedits = [{{ path = 'nothing' }}]");
    let [plain, edited] = [rule, &edited].map(|moves| play(&script(moves)).result.unwrap());
    assert_eq!(plain, edited);
}

#[test]
fn an_edited_claim_is_refused_unless_it_is_signed_again() {
    let rule = r#"[[moves]]
        move = "send"
        on = "besides"
        kind = "ClaimPrepare"
        copies = 1
        edits = [{ path = "claim.subject", change = "scramble", by = [0, 0, 1] }]
        "#;
    let (signed, unsigned) = (
        play(&script(rule)),
        play(&script(&format!("{rule}is_unsigned = true"))),
    );
    assert_eq!(refusals(&unsigned), ["refusals for Signature"]);
    assert!(refusals(&signed).is_empty());
    let proofs = |outcome: Outcome| {
        outcome
            .result
            .unwrap()
            .counts
            .get(Counter::ProofsOfEquivocation)
    };
    assert!(proofs(signed) > 0);
    assert_eq!(proofs(unsigned), 0);
}

#[test]
fn a_votes_content_can_be_edited_from_the_first_round_on() {
    let outcome = play(&script(
        r#"[[moves]]
        move = "send"
        kind = "Vote"
        copies = 1
        edits = [{ path = "unpacked.certificate.serial", change = "add", by = [1, 0, 0] }]"#,
    ));
    assert_eq!(refusals(&outcome), ["refusals for Vote"]);
}

#[test]
fn an_uploaders_relays_get_receipts_only_if_they_answer() {
    let receipts = |answers: &str| {
        let moves =
            format!("[[moves]]\nmove = 'upload'\nopen = 40\nranges = 40\nanswers = '{answers}'");
        play(&script(&moves))
            .result
            .unwrap()
            .counts
            .get(Counter::Receipts)
    };
    assert!(receipts("all") >= receipts("none") + 40);
}

#[test]
#[ignore = "long"]
fn a_script_lasts_many_rounds_and_restarts_any_of_the_last_six_honest_authorities() {
    let restart = |seat, at_ms, is_wiped| {
        format!(
            "[[moves]]\nmove = 'restart'\nseat = {seat}\nspan.from_ms = {at_ms}\nis_wiped = {is_wiped}\n"
        )
    };
    let moves = restart(3, 20_000, false) + &restart(4, 90_000, true);
    let outcome = play(&script(&format!("down = [2]\nrounds = 5\n{moves}")));
    let counts = outcome.result.unwrap().counts;
    assert_eq!(counts.get(Counter::Starts), 8 + 2);
    assert_eq!(counts.get(Counter::Documents), 5);
    assert!(counts.get(Counter::Receipts) >= 5 * 9);
    assert!(counts.get(Counter::MostBytesStored) > 0);
}

#[test]
#[ignore = "long"]
fn a_search_replays_exactly_and_finds_a_later_signature() {
    let search = || {
        let mut search = Search::new(SEED);
        assert_eq!(search.step(), None);
        let calm = search.records[SIXTH_SIGNATURE].0;
        for _ in 0..16 {
            if let Some((script, failure)) = search.step() {
                panic!("{failure}\n{script}");
            }
        }
        (calm, search.records)
    };
    const SEED: u64 = 12;
    let (calm, records) = search();
    let (latest, script) = &records[SIXTH_SIGNATURE];
    assert!(*latest > calm, "{calm} ms, then {latest} ms");
    assert_eq!(toml::from_str(&script.to_string()).as_ref(), Ok(script));
    assert_eq!(search().1, records);
}

#[test]
fn a_failure_counts_only_if_it_has_every_sign_that_is_sought() {
    let mut outcome = play(&script(""));
    let signs = |signs: &[&str]| {
        signs
            .iter()
            .map(|sign| sign.to_string())
            .collect::<Vec<_>>()
    };
    assert_eq!(outcome.failure_with(&[]), None);
    outcome.result = Err(Failure {
        check: Check::OnTime,
        at: Duration::ZERO,
        detail: String::new(),
    });
    assert!(
        outcome
            .failure_with(&signs(&["OnTime", "bytes of Vote"]))
            .is_some()
    );
    assert_eq!(outcome.failure_with(&signs(&["OnTime", "PastQuota"])), None);
    assert_eq!(outcome.failure_with(&signs(&["Space"])), None);
}

#[test]
fn a_script_is_reduced_to_what_its_failure_needs() {
    let long = script(
        r#"relays = 2000
        [[moves]]
        move = "stall"
        [[moves]]
        move = "upload"
        open = 9
        ports = 4
        spares = [1, 2]"#,
    );
    let is_needed = |each: &Move| matches!(each, Move::Upload(uploader) if uploader.ports == 4);
    let short = long.reduce(|shorter| shorter.moves.iter().any(is_needed));
    assert_eq!(
        short.to_string(),
        "\n[[moves]]\nmove = \"upload\"\nports = 4\n"
    );
}

#[test]
#[ignore = "long"]
fn receipts_that_a_snapshot_beside_two_liars_makes_late_are_listed() {
    let text = include_str!("../scripts/snapshot-while-its-fellow-stampers-are-away.toml");
    let mut script: Script = toml::from_str(text).unwrap();
    let counts = play(&script).result.unwrap().counts;
    assert!(counts.get(Counter::ReceiptsLate) >= 3);
    script.may_list_late = false;
    let failure = script.plan().play(false, None).result.unwrap_err();
    assert_eq!(failure.check, Check::ReceiptHonoured);
}
