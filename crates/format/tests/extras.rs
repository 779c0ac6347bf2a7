//! Capabilities and second keys, in descriptors and in documents.

use std::time::Duration;

use lanternway_format::parts::Map;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{
    AnnexEntry, Body, Capabilities, DescriptorError, Extras, Period, PublicKey, SignedDescriptor,
    Timestamp, binary,
};

const KEY: PublicKey = PublicKey([7; 32]);

fn extras(names: &str, key: Option<PublicKey>) -> Extras {
    Extras::new(&names.parse().unwrap(), key)
}

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60))
}

#[test]
fn capabilities_have_one_spelling_and_a_limit() {
    let read = |text: &str| text.parse::<Capabilities>().ok().map(|it| it.to_string());
    assert_eq!(read(" udp, flow.2,udp\n").unwrap(), "flow.2,udp");
    assert!(read(&"a".repeat(128)).is_some());
    for text in [
        "a b",
        "UDP",
        "a,,b",
        "a\nrelay",
        "é",
        "a=b",
        &"a".repeat(129),
    ] {
        assert_eq!(read(text), None, "{text}");
    }
}

#[test]
fn only_a_descriptor_with_extras_has_the_new_version() {
    let cases = [
        ("", None, 2),
        ("udp", None, 3),
        ("", Some(KEY), 3),
        ("a,b", Some(KEY), 3),
    ];
    for (names, key, version) in cases {
        let mut descriptor = testing::descriptor(0, Timestamp(0));
        descriptor.profile.extras = extras(names, key);
        let signed = descriptor.sign(&network().network, &testing::key("relay", 0));
        assert_eq!(signed.bytes()[0], version);
        assert_eq!(SignedDescriptor::parse(signed.bytes().clone()), Ok(signed));
    }
}

#[test]
fn a_descriptor_spells_its_extras_in_one_way() {
    let refusal = |names: &str| {
        let content = (
            3u8,
            testing::descriptor(0, Timestamp(0)),
            names,
            None::<PublicKey>,
        );
        SignedDescriptor::parse(
            [binary::encode(&content).to_vec(), vec![0; 64]]
                .concat()
                .into(),
        )
        .err()
    };
    assert_eq!(refusal("a,b"), None);
    for names in ["", "b,a", "a,a", "a, b", "a,"] {
        assert_eq!(refusal(names), Some(DescriptorError::Spelling), "{names}");
    }
    assert!(matches!(
        refusal("a\nrelay"),
        Some(DescriptorError::Malformed(_))
    ));
}

#[test]
fn the_map_has_the_capabilities_and_the_proof_has_the_key() {
    let mut entry = testing::entry(0);
    entry.profile.extras = extras("flow.2,udp", Some(KEY));
    let mut body = network().body(Period(1), None, vec![entry]);
    body.commit_to_parts();
    let list = body.lean();
    let (map, tree) = (Map::of(&list), list.key_tree());
    let relay = map.entries().lend(0);
    assert_eq!(Vec::from_iter(relay.capabilities()), ["flow.2", "udp"]);
    assert_eq!(
        (relay.second_key(), list.entries[0].second_key()),
        (None, Some(KEY))
    );
    let proof = tree.prove(list.entries[0].id).unwrap();
    assert_eq!(
        proof.verify(tree.root(), 0, 1).unwrap().second_key(),
        Some(KEY)
    );
}

#[test]
fn a_whole_entry_keeps_its_line_whatever_a_later_release_puts_beside_its_extras() {
    let mut body: Body = network().body(Period(1), None, vec![testing::entry(0)]);
    for (text, names, key) in [
        (format!(" can=a\nsecond-key {KEY}"), "a", Some(KEY)),
        (
            format!("New,Valid can=a can=b\nsecond-key {KEY}\nthird 3"),
            "a",
            Some(KEY),
        ),
        (format!(" more can=a\nfirst 1\nsecond-key {KEY}"), "", None),
        (format!(" can=b,a\nsecond-key {KEY} more"), "", None),
        (" can=\nsecond-key short".into(), "", None),
    ] {
        let mut line = body.lean().entries[0].clone();
        line.extension = text.parse().unwrap();
        body.entries[0] = AnnexEntry::of(&body.entries[0]).join(&line);
        assert_eq!(body.entries[0].profile.extras, extras(names, key), "{text}");
        assert_eq!(body.lean().entries[0], line);
    }
}
