//! The test vectors of the `parts` and `log` lines, which the Python verifier is also run on.
//!
//! `LANTERNWAY_WRITE_VECTORS=1` writes them anew.

use std::{fs, path::Path, time::Duration};

use lanternway_format::{
    Body, Document, Entry, Flags, ParseError, Period, Role, UnverifiedLean,
    parts::{Map, Midstate, Parts},
    testing::{self, TestNetwork},
};

/// Entries that meet each rule of map order and of numbering.
fn entries() -> Vec<Entry> {
    let addresses = [
        ("192.0.2.10:443", "-"),
        ("192.0.2.9:9001", "[2001:db8::2]:9001"),
        ("192.0.2.9:9001", "[2001:db8::1]:9001"),
        ("192.0.2.9:9001", "-"),
        ("192.0.2.9:9001", "-"),
        ("192.0.2.9:443", "-"),
        ("-", "[2001:db8::10]:443"),
        ("-", "[2001:db8::9]:443"),
        ("192.0.2.200:80", "-"),
        ("192.0.2.1:80", "-"),
        ("192.0.2.100:9001", "-"),
    ];
    let entry = |(number, (ipv4, ipv6)): (u32, (&str, &str))| {
        let mut entry = testing::entry(number);
        let profile = &mut entry.profile;
        (profile.ipv4, profile.ipv6) = (ipv4.parse().ok(), ipv6.parse().ok());
        profile.family = (number < 5).then(|| testing::key("family", (number % 3).into()).public());
        entry.second_confirmed = profile.second_address().is_some();
        entry.weight += 10 * number;
        match number {
            0 => entry.flags |= Flags::GUARD,
            1 | 5 => profile.policy = "accept:80,443".parse().unwrap(),
            8 | 9 => profile.role = Role::Cache,
            _ => {}
        }
        if matches!(number, 2 | 8) {
            entry.extension = "Running,Valid,Wide can=more\npq AAAA".parse().unwrap();
        }
        entry
    };
    (0..).zip(addresses).map(entry).collect()
}

fn child(test: &TestNetwork, parent: Option<&Document>) -> Body {
    let period = parent.map_or(Period(1), |parent| parent.period().next());
    let mut body = test.body(period, parent, parent.map_or(Vec::new(), |_| entries()));
    body.merge_version = 5;
    let params = [("least", i32::MIN), ("none", 0)];
    body.int_params = (params.map(|(name, value)| (name.parse().unwrap(), value))).into();
    body.continue_log(parent.map(|parent| &**parent));
    body.commit_to_parts();
    body
}

/// The values on the way from a document to its `parts` line and back to its digest.
fn steps(document: &Document) -> String {
    let lean = document.lean();
    let tree = lean.body().key_tree();
    let Parts { header, map, keys } = Parts::new(&Map::of(lean.body()), tree.root());
    let midstate = hex::encode(Midstate::of(&lean).unwrap().to_bytes());
    let proofs = tree.keys().iter().map(|it| tree.prove(it.id).unwrap());
    let proofs = Vec::from_iter(proofs.map(|proof| hex::encode(proof.to_bytes())));
    format!(
        "header = \"{header}\"\nmap = \"{map}\"\nkeys = \"{keys}\"\nmidstate = \"{midstate}\"\nproofs = {proofs:#?}\n"
    )
}

#[test]
fn this_release_writes_the_committed_vectors() {
    let genesis = "2027-01-01T00:00:00Z".parse().unwrap();
    let test = TestNetwork::new(genesis, Duration::from_secs(60));
    let first = test.sign(child(&test, None));
    let parent = (2..=6).fold(first.clone(), |it, _| test.sign(child(&test, Some(&it))));
    let document = test.sign(child(&test, Some(&parent)));

    let [mut false_parts, mut false_log] = [(); 2].map(|()| Body::clone(document.body()));
    false_parts.entries[0].weight += 1;
    false_log.unknown_annex_lines.clear();
    false_log.continue_log(Some(&first));
    false_log.commit_to_parts();
    let text = |body| test.sign_by(body, 0..6).to_text();

    for (name, bytes) in [
        ("parts-no-entries.txt", first.to_text()),
        ("parts-parent.txt", parent.to_text()),
        ("parts-parent.txt.annex", parent.annex_text()),
        ("parts.txt", document.to_text()),
        ("parts.txt.annex", document.annex_text()),
        ("parts-map.txt", document.to_map().unwrap().text().to_vec()),
        ("parts.toml", steps(&document).into()),
        ("false-parts.txt", text(false_parts)),
        ("false-log.txt", text(false_log)),
    ] {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../verifier/vectors");
        let path = folder.join(name);
        if std::env::var_os("LANTERNWAY_WRITE_VECTORS").is_some() {
            fs::write(&path, &bytes).unwrap();
        }
        assert!(fs::read(path).unwrap() == bytes, "{name} has changed");
    }
}

const MAP: &str = include_str!("../../../verifier/vectors/parts-map.txt");

#[test]
fn a_maps_text_reads_as_the_map_of_its_list() {
    let list = include_bytes!("../../../verifier/vectors/parts.txt");
    let [list, map] = [list, MAP.as_bytes()].map(|it| UnverifiedLean::parse_held(it).unwrap());
    assert_eq!((&map, map.body_bytes()), (&list, list.body_bytes()));
    assert_eq!(map.map(), list.to_map().unwrap().map());
    assert_eq!(
        UnverifiedLean::parse(MAP.as_bytes()),
        Err(ParseError::IsMap)
    );
}

#[test]
fn no_byte_of_a_maps_text_can_change_under_its_digest() {
    let map = UnverifiedLean::parse_held(MAP.as_bytes());
    for at in 0..MAP.len() {
        let mut changed = MAP.as_bytes().to_vec();
        changed[at] ^= 1;
        assert_ne!(UnverifiedLean::parse_held(&changed), map, "byte {at}");
        assert_ne!(
            UnverifiedLean::parse_held(&changed[..at]),
            map,
            "cut at {at}"
        );
    }
}

#[test]
fn a_map_that_an_editor_saved_is_refused_by_name() {
    for saved in [format!("\u{feff}{MAP}"), MAP.replace('\n', "\r\n")] {
        assert_eq!(
            UnverifiedLean::parse_held(saved.as_bytes()),
            Err(ParseError::Resaved)
        );
    }
}
