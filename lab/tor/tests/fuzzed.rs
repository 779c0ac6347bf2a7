//! Inputs that fuzzing found.

use lanternway_tor::{Chain, Consensus, Microdescriptors};

fn consensus(date: &str) -> anyhow::Result<Consensus> {
    Consensus::parse(&format!(
        "network-status-version 3 microdesc\nvalid-after {date} 00:00:00\ndirectory-footer\n"
    ))
}

#[test]
fn a_date_that_no_key_is_certified_for_is_refused() {
    let last = consensus("2106-02-07").unwrap();
    let document = Chain::new(Microdescriptors::default()).push(&last);
    assert_eq!(document.body().valid_after, last.valid_after);

    let error = consensus("2106-02-08").err().unwrap();
    assert_eq!(
        format!("{error:#}"),
        "line 2: `valid-after` is later than February 2106"
    );
}
