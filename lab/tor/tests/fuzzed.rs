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

#[test]
fn an_address_with_a_zone_is_refused_since_no_document_can_hold_one() {
    let text = "network-status-version 3 microdesc\n\
                r one AQEBAQEBAQEBAQEBAQEBAQEBAQE 2038-01-01 00:00:00 192.0.2.1 9001 0\n\
                a [2001:db8::%1]:443\n";
    let error = Consensus::parse(text).err().unwrap();
    assert_eq!(format!("{error:#}"), "line 3: the address has a zone");
}
