//! The fields of an entry, and what readers make of them.

use lanternway_format::{
    Body, Entry, ExitPolicy, Extension, Flags, Nickname, Position, PositionWeights, Role, Word,
    testing,
};

#[test]
fn a_nickname_and_a_word_are_short_and_plain() {
    for (text, is_nickname, is_word) in [
        ("a".repeat(19), true, true),
        ("a".repeat(20), false, true),
        ("a".repeat(40), false, true),
        ("a".repeat(41), false, false),
        ("a.-_+".into(), false, true),
        ("a b".into(), false, false),
        (String::new(), false, false),
    ] {
        assert_eq!(
            (
                text.parse::<Nickname>().is_ok(),
                text.parse::<Word>().is_ok()
            ),
            (is_nickname, is_word),
            "{text}"
        );
    }
}

#[test]
fn a_policy_allows_the_ports_that_it_accepts_or_does_not_reject_and_never_port_0() {
    let allowed = |text: &str| {
        [0, 79, 80, 81, 82].map(|port| text.parse::<ExitPolicy>().unwrap().allows(port))
    };
    assert_eq!(
        allowed("accept:22,80-81"),
        [false, false, true, true, false]
    );
    assert_eq!(
        allowed("reject:22,80-81"),
        [false, true, false, false, true]
    );
}

#[test]
fn a_policys_ranges_ascend_without_overlap_in_1024_bytes() {
    let is_policy = |text: &str| text.parse::<ExitPolicy>().is_ok();
    assert!(is_policy("accept:1-5,6") && !is_policy("accept:1-5,5"));
    let ports: String = (10_000..10_169).map(|port| format!(",{port}")).collect();
    let [longest, longer] = [100, 1000].map(|first| format!("accept:{first}{ports}"));
    assert_eq!(longest.len(), 1024);
    assert!(is_policy(&longest) && !is_policy(&longer));
}

#[test]
fn an_extensions_flags_are_words_of_which_one_is_unknown() {
    for (text, is_taken) in [
        ("Fast,Shiny x", true),
        ("Fast x", false),
        ("Shiny,- x", false),
        ("Shiny,a/b", false),
        (" x\nrelay y", false),
    ] {
        assert_eq!(text.parse::<Extension>().is_ok(), is_taken, "{text}");
    }
}

#[test]
fn an_entry_is_usable_if_it_is_both_running_and_valid() {
    for (flags, is_usable) in [
        ("Running,Valid", true),
        ("Running", false),
        ("Fast,Valid", false),
    ] {
        let entry = Entry {
            flags: flags.parse().unwrap(),
            ..testing::entry(1)
        };
        let body = Body {
            entries: vec![entry],
            ..Body::default()
        };
        assert_eq!(
            [
                body.entries[0].is_usable(),
                body.lean().entries[0].is_usable()
            ],
            [is_usable; 2]
        );
    }
}

#[test]
fn entries_are_found_by_identity_and_by_role() {
    let mut entries = Vec::from_iter((0..3).map(testing::entry));
    entries.sort_by_key(Entry::id);
    entries[1].profile.role = Role::Cache;
    assert!(entries[0].id() < entries[1].id());
    let body = Body {
        entries: entries.clone(),
        ..Body::default()
    };
    let lean = body.lean();
    for (index, entry) in entries.iter().enumerate() {
        let identity = &entry.profile.identity;
        assert_eq!(
            (body.index_of(identity), body.entry(identity)),
            (Some(index), Some(entry))
        );
        assert_eq!(
            lean.find(entry.id()).unwrap().address(),
            entry.profile.address()
        );
    }
    assert_eq!(body.entry(&testing::entry(3).profile.identity), None);
    assert_eq!(
        (body.relays().count(), Vec::from_iter(body.caches())),
        (2, vec![&entries[1]])
    );
}

#[test]
fn the_middle_gets_what_a_relay_does_not_give_to_the_ends_and_a_bad_exit_is_no_exit() {
    let weights = PositionWeights {
        guard_as_guard: 6000,
        exit_as_exit: 7000,
        both_as_guard: 1000,
        both_as_exit: 2000,
    };
    for (flags, shares) in [
        ("-", [0, 10_000, 0]),
        ("Guard", [6000, 4000, 0]),
        ("Exit", [0, 3000, 7000]),
        ("Exit,Guard", [1000, 7000, 2000]),
        ("BadExit,Exit,Guard", [0, 3000, 0]),
        ("BadExit,Guard", [0, 3000, 0]),
    ] {
        let flags: Flags = flags.parse().unwrap();
        assert_eq!(
            [Position::Guard, Position::Middle, Position::Exit].map(|at| weights.share(flags, at)),
            shares
        );
    }
}

#[test]
fn naming_a_flag_twice_does_not_clear_it() {
    assert_eq!("Fast,Fast".parse(), Ok(Flags::FAST));
}

#[test]
fn only_a_policy_that_rejects_every_port_allows_none() {
    let allows_any = |text: &str| {
        text.parse::<lanternway_format::ExitPolicy>()
            .unwrap()
            .allows_any()
    };
    assert!(
        ["accept:22", "reject:2-65535", "reject:1-21,23-65535"]
            .into_iter()
            .all(allows_any)
    );
    assert!(
        !["reject:1-65535", "reject:1-21,22-65535"]
            .into_iter()
            .any(allows_any)
    );
}
