//! Causes that a running network takes too long to reach, explained from a saved folder.

use lanternway_format::admission::params::PER_IPV4;
use lanternway_format::{Body, Entry, Flags, Height, Hit, Selectors, testing};
use serde_json::Value;

use crate::saved::{PARENT, SAVED, Saved};
use crate::support::{fail, succeed};

/// What `explain` says of `relay` after a round in which all nine vote `flags` for every entry.
fn explain(relay: &str, flags: Flags, edit_parent: impl FnOnce(&mut Body)) -> Value {
    let saved = Saved::round(flags, edit_parent);
    succeed(saved.dir(), &format!("explain {SAVED} {relay}"))
}

#[test]
fn an_idle_relay_is_warned_of_and_then_said_to_be_dropped() {
    let idle_for = |documents: u64| {
        explain("relay1", Flags::VALID, |body| {
            body.entries.push(Entry {
                flags: Flags::VALID,
                idle_since: Some(Height(PARENT + 1 - documents)),
                ..testing::entry(1)
            });
        })
    };
    let last = idle_for(Entry::IDLE_DOCUMENTS - 1);
    assert_eq!(last["listed"], true);
    assert_eq!(last["unanswered"].as_array().unwrap().len(), 9);
    let reason = last["reason"].as_str().unwrap();
    assert!(
        reason.ends_with("dropped from the next document"),
        "{reason}"
    );

    let dropped = idle_for(Entry::IDLE_DOCUMENTS);
    assert_eq!(dropped["listed"], false);
    assert_eq!(
        dropped["reason"],
        "it was dropped with this document, after 24 without Running or an upload"
    );
}

#[test]
fn a_relay_past_its_address_limit_is_told_why_it_lacks_valid() {
    let valid = |relay: &str, limit: u32| {
        let explanation = explain(relay, Flags::RUNNING | Flags::VALID, |body| {
            let (incumbent, mut second) = (testing::entry(1), testing::entry(2));
            second.profile.ipv4 = incumbent.profile.ipv4;
            second.flags = Flags::RUNNING;
            body.entries = vec![incumbent, second];
            body.params.insert(PER_IPV4.name.parse().unwrap(), limit);
        });
        let mut flags = explanation["flags"].as_array().unwrap().iter();
        let valid = flags.find(|tally| tally["flag"] == "Valid").unwrap();
        assert_eq!(valid["yes"], 9);
        let reason = valid["reason"].as_str().unwrap().to_owned();
        (valid["set"] == true, reason)
    };
    let crowded = "taken away: too many relays share its address";
    assert_eq!(valid("relay2", 1), (false, crowded.into()));
    assert_eq!(valid("relay1", 1), (true, "unchanged".into()));
    assert_eq!(valid("relay2", 2), (true, "changed by a majority".into()));
}

#[test]
fn a_sanctioned_relay_is_told_what_it_was_named_by_also_as_it_is_dropped() {
    for (idle_for, is_listed) in [(1, true), (Entry::IDLE_DOCUMENTS, false)] {
        let explanation = explain("relay1", Flags::RUNNING, |body| {
            let mut earlier = testing::entry(1).profile;
            earlier.ipv4 = "127.222.0.1:1".parse().ok();
            let mut entry = Entry {
                flags: Flags::RUNNING,
                idle_since: Some(Height(PARENT + 1 - idle_for)),
                ..testing::entry(1)
            };
            entry.add_hits(&[Hit::new(Selectors::of(&earlier), 0)]);
            body.entries.push(entry);
            body.merge_version = 5;
        });
        assert_eq!(explanation["listed"], is_listed);
        let reason = explanation["reason"].as_str().unwrap();
        assert!(
            reason.contains("named it when it had the address 127.222.0.1"),
            "{reason}"
        );
    }
}

#[test]
fn a_relay_that_matches_only_in_part_is_not_taken_for_the_one_named() {
    let saved = Saved::round(Flags::VALID, |body| body.entries.push(testing::entry(15)));
    fail(
        saved.dir(),
        &format!("explain {SAVED} relay1"),
        1,
        "match in part",
    );
}

#[test]
fn a_rejected_relay_is_said_to_be_dropped_for_lacking_valid() {
    let dropped = explain("relay1", Flags::RUNNING, |body| {
        body.entries.push(Entry {
            flags: Flags::RUNNING,
            idle_since: Some(Height(PARENT + 1 - Entry::IDLE_DOCUMENTS)),
            ..testing::entry(1)
        });
    });
    let reason = dropped["reason"].as_str().unwrap();
    assert!(reason.ends_with("it lacked Valid"), "{reason}");
}
