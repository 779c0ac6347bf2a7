//! Pieces of the scripts that several tests play.

/// What a liar that votes and then stalls keeps back.
pub const STEPS: [&str; 8] = [
    "Propose",
    "ClaimP",
    "ClaimC",
    "ClaimD",
    "ViewChange",
    "Impatient",
    "Published",
    "Part",
];

/// Every listed relay uploads before the second round, and 64 ranges post as many new ones as are taken.
/// The round can be so many periods later.
pub fn all_upload(periods_later: u8) -> String {
    let [listed, new] = [20_000, 15_000].map(|ms| ms + 60_000 * i64::from(periods_later));
    format!("
    [[moves]]\nmove = 'upload'\nkeys = 'listed'\nopen = 1000\npace_ms = 10\nis_split = true\nspan.from_ms = {listed}
    [[moves]]\nmove = 'upload'\nopen = 500\nis_split = true\nranges = 64\nspan.from_ms = {new}\n")
}

/// The liars keep these kinds of message from all but these seats.
pub fn withhold(kinds: &[&str], spares: &[u8]) -> String {
    let rule = |kind| format!("[[moves]]\nmove = 'send'\nkind = '{kind}'\nspares = {spares:?}\n");
    kinds.iter().map(rule).collect()
}

pub const EVERY_LANE: &[&str] = &["Ping", "Told", "Holdings"];

/// The liars fill the lanes of these kinds of message, to all but these seats, from this long after the first cut.
pub fn junk(kinds: &[&str], spares: &[u8], from_ms: i64) -> String {
    let edits = "edits = [{ path = '', change = 'set', by = [200000, 1, 0] }]";
    let rule = |kind| {
        let when = format!("span.from_ms = {from_ms}\non.every = 500\nspares = {spares:?}");
        format!("[[moves]]\nmove = 'send'\nkind = '{kind}'\n{when}\ncopies = 5\n{edits}\n")
    };
    kinds.iter().map(rule).collect()
}
