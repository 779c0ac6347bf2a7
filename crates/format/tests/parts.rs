//! The `parts` line: what it binds, and that the map alone is enough to check the signatures.

use std::{collections::HashSet, time::Duration};

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use lanternway_format::{
    Body, Digest, Endorsement, Entry, Flags, Form, Hash256, LeanBody, LeanEntry, Period, Role,
    Timestamp, UnknownLine, UnverifiedDocument, UnverifiedLean,
    parts::{HeldMap, KeyProof, KeyProofError, Map, MapError, Midstate, Parts},
    testing::{self, TestNetwork},
};

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60))
}

/// Every fifth is a cache. Some have families, second addresses, or no first one.
fn entry(number: u32) -> Entry {
    let mut entry = testing::entry(number);
    let profile = &mut entry.profile;
    if number % 5 == 4 {
        profile.role = Role::Cache;
    }
    if number % 3 == 1 {
        profile.ipv6 = Some(format!("[::1]:{}", 9000 - number).parse().unwrap());
        profile.ipv4 = profile.ipv4.filter(|_| number % 2 == 1);
        entry.second_confirmed = profile.ipv4.is_some();
    }
    profile.family = (number % 4 < 2).then(|| testing::key("family", (number % 4).into()).public());
    entry
}

fn body(entries: u32) -> Body {
    network().body(Period(1), None, (0..entries).map(entry).collect())
}

fn signed(mut body: Body) -> UnverifiedLean {
    body.commit_to_parts();
    network().sign_by(body, 0..6).to_lean()
}

/// All that a cache would send a map client.
#[derive(Clone)]
struct Sent {
    header: LeanBody,
    /// In map order.
    entries: Vec<LeanEntry>,
    keys: Hash256,
    midstate: Vec<u8>,
    signatures: Vec<Endorsement>,
}

impl Sent {
    fn of(document: &UnverifiedLean) -> Self {
        let list = document.unverified_body();
        Self {
            header: list.map_header(),
            entries: Map::of(list).entries().lend_all().cloned().collect(),
            keys: list.key_tree().root(),
            midstate: Midstate::of(document).unwrap().to_bytes(),
            signatures: document.signatures().into(),
        }
    }

    /// The document's digest, if a new client's trust accepts this.
    fn verify(self) -> Option<Digest> {
        let held = HeldMap::new(
            self.map()?,
            self.keys,
            Midstate::from_bytes(&self.midstate)?,
        );
        let document = UnverifiedLean::from_map(held, self.signatures);
        Some(network().trust().verify(document).ok()?.digest())
    }

    fn map(&self) -> Option<Map> {
        Map::new(self.header.clone(), self.entries.clone()).ok()
    }

    fn caches(&mut self) -> [&mut LeanEntry; 2] {
        let mut caches = self.entries.iter_mut().filter(|it| it.role == Role::Cache);
        [(); 2].map(|()| caches.next().unwrap())
    }
}

#[test]
fn the_map_alone_verifies_the_signatures_wherever_in_a_block_the_line_starts() {
    let mut offsets = HashSet::new();
    for (length, entries) in (1..=64).flat_map(|length| [0, 1, 20].map(|count| (length, count))) {
        let mut body = body(entries);
        let text = "x".repeat(length);
        body.unknown_lines.push(UnknownLine { after: 12, text });
        let document = signed(body);
        assert_eq!(Sent::of(&document).verify(), Some(document.digest()));
        offsets.insert((entries, document.body_bytes() % 64));
    }
    assert_eq!(offsets.len(), 3 * 64);
}

#[test]
fn a_map_client_follows_hand_overs_and_needs_six_signatures() {
    let moved = network().after_moves(Period(9), 3);
    let entries = body(20).entries;
    let document = signed(moved.body().with_entries(entries));
    let mut sent = Sent::of(&document);
    assert_eq!(sent.header.handovers.len(), 3);
    assert_eq!(sent.clone().verify(), Some(document.digest()));
    sent.signatures.pop();
    assert_eq!(sent.verify(), None);
}

#[test]
fn a_cache_can_change_nothing_that_it_sends_a_map_client() {
    let sent = Sent::of(&signed(body(20)));
    let lies: [fn(&mut Sent); 21] = [
        |it| it.header.position_weights.guard_as_guard += 1,
        |it| it.header.votes.0[0] = 1,
        |it| it.header.int_params = [("x".parse().unwrap(), 0)].into(),
        |it| it.keys.0[31] ^= 1,
        |it| it.entries[9].weight += 1,
        |it| it.entries[9].flags ^= Flags::GUARD,
        |it| {
            it.entries[9].family = it.entries[9]
                .family
                .xor(it.entries.iter().find_map(|it| it.family))
        },
        |it| it.entries[9].ipv4.as_mut().unwrap().set_port(1),
        |it| it.entries[0].ipv6.as_mut().unwrap().set_port(1),
        |it| assert!((it.entries[2].ipv4.replace("0.0.0.0:0".parse().unwrap())).is_none()),
        |it| assert!((it.entries[3].ipv6.replace("[::]:0".parse().unwrap())).is_none()),
        |it| it.entries.swap(8, 9),
        |it| it.entries.truncate(19),
        |it| it.entries[0].extension = " more".parse().unwrap(),
        |it| it.entries[0].version = "9".parse().unwrap(),
        |it| it.entries[0].policy = "accept:25".parse().unwrap(),
        |it| it.caches()[0].role = Role::Relay,
        |it| it.caches()[0].id.0[15] ^= 1,
        |it| it.caches()[0].onion_key.0[0] ^= 1,
        |it| it.caches()[0].extension = "\npq AAAA".parse().unwrap(),
        |it| {
            let [a, b] = it.caches();
            (a.id, a.onion_key, b.id, b.onion_key) = (b.id, b.onion_key, a.id, a.onion_key);
        },
    ];
    for (number, lie) in lies.iter().enumerate() {
        let mut sent = sent.clone();
        lie(&mut sent);
        // Only the swap may be refused for its order. The hash must catch the others.
        assert_eq!(sent.map().is_none(), number == 11, "lie {number}");
        assert_eq!(sent.verify(), None, "lie {number}");
    }
    for at in 0..sent.midstate.len() {
        let (mut flipped, mut cut) = (sent.clone(), sent.clone());
        flipped.midstate[at] ^= 0x80;
        cut.midstate.truncate(at);
        assert_eq!([flipped.verify(), cut.verify()], [None; 2], "byte {at}");
    }
}

#[test]
fn what_the_hash_does_not_cover_never_reaches_a_map() {
    let mut sent = Sent::of(&signed(body(20)));
    let honest = sent.map().unwrap();
    for entry in &mut sent.entries {
        entry.family.iter_mut().for_each(|name| name.0[0] ^= 1);
        if entry.role == Role::Relay {
            (entry.id.0, entry.onion_key.0) = ([7; 16], [7; 32]);
            entry.extension = "\npq AAAA".parse().unwrap();
        }
    }
    assert_eq!(sent.map(), Some(honest));
}

#[test]
fn a_map_passes_neither_for_a_text_nor_for_a_list_with_keys() {
    let list = signed(body(20));
    let map = list.to_map().unwrap();
    assert_eq!([list.form(), map.form()], [Form::List, Form::Map]);
    assert!(UnverifiedLean::parse(map.text()).is_err());
    let relays = Vec::from_iter(map.entries().lend_all().filter(|it| it.role == Role::Relay));
    assert_eq!(relays.len(), 16);
    for relay in relays {
        assert!(relay.lacks_keys() && relay.id.to_string().starts_with("unknown+"));
    }
    let mut whole = (list.unverified_body().entries.iter()).chain(map.unverified_body().caches());
    assert!(!whole.any(LeanEntry::lacks_keys));
}

#[test]
fn each_entry_of_a_map_has_the_position_of_its_proof_even_at_a_shared_address() {
    let mut body = body(40);
    for (entry, number) in body.entries.iter_mut().zip(0..) {
        entry.weight = number;
        if number % 2 == 0 {
            entry.profile.ipv4 = "127.1.0.7:9001".parse().ok();
        }
    }
    let list = signed(body);
    let (held, list) = (list.to_map().unwrap(), list.unverified_body());
    let (map, tree) = (held.map().unwrap(), list.key_tree());
    for entry in held.entries().lend_all() {
        let proof = tree.prove(list.entries[entry.weight as usize].id).unwrap();
        let position = map.position(entry.id).unwrap();
        assert!(proof.verify(map.keys_root(), position, 40).is_ok());
    }
    assert_eq!(map.position(list.relays().next().unwrap().id), None);
}

#[test]
fn a_cache_may_have_neither_another_caches_id_nor_a_relays_stand_in() {
    let sent = Sent::of(&signed(body(20)));
    let relay = sent.entries.iter().find(|it| it.lacks_keys()).unwrap();
    for taken in [relay.id, sent.clone().caches()[1].id] {
        let mut sent = sent.clone();
        sent.caches()[0].id = taken;
        assert_eq!(
            Map::new(sent.header, sent.entries),
            Err(MapError::RepeatedId)
        );
    }
}

#[test]
fn a_list_gives_the_root_of_its_keys_only_if_its_line_is_true() {
    let mut list = LeanBody::clone(signed(body(20)).unverified_body());
    let root = |list: &LeanBody| list.committed_keys_root(&Map::of(list));
    assert_eq!(root(&list), Some(list.key_tree().root()));
    list.entries[0].weight += 1;
    assert_eq!(root(&list), None);
}

#[test]
fn a_list_with_a_false_line_or_none_has_no_map() {
    let mut body = body(20);
    assert_eq!(network().sign_by(body.clone(), 0..6).to_map(), None);
    body.commit_to_parts();
    body.entries[0].weight += 1;
    assert_eq!(network().sign_by(body, 0..6).to_map(), None);
}

#[test]
fn the_parameter_counts_only_once_a_release_that_knows_it_is_required() {
    let mut on = body(1);
    testing::prove_keys(&mut on);
    assert!(on.proves_keys());
    let edits: [fn(&mut Body); 5] = [
        |it| it.params.clear(),
        |it| it.log = None,
        |it| it.required_version = None,
        |it| it.required_version.as_mut().unwrap().version = "0.4.9".parse().unwrap(),
        |it| it.required_version.as_mut().unwrap().from = it.valid_until,
    ];
    for (number, edit) in edits.iter().enumerate() {
        let mut body = on.clone();
        edit(&mut body);
        assert!(!body.proves_keys(), "edit {number}");
    }
}

#[test]
fn further_words_of_the_last_entry_do_not_pass_for_a_parts_line() {
    let mut sent = Sent::of(&signed(body(1)));
    let line = Parts::new(&sent.map().unwrap(), sent.keys).line();
    for (separator, passes) in [("\n", true), (" ", false)] {
        let mut body = body(1);
        body.entries[0].extension = format!("{separator}{line}").parse().unwrap();
        sent.signatures = network().sign_by(body, 0..6).signatures().into();
        assert_eq!(sent.clone().verify().is_some(), passes);
    }
}

#[test]
fn a_change_to_any_field_makes_the_line_false() {
    let edits: [fn(&mut LeanEntry); 13] = [
        |it| it.role = [Role::Relay, Role::Cache][usize::from(it.role == Role::Relay)],
        |it| it.id.0[15] ^= 1,
        |it| it.onion_key.0[31] ^= 1,
        |it| it.ipv4 = "127.9.9.9:1".parse().ok(),
        |it| it.ipv6 = "[::1]:1".parse().ok(),
        |it| it.flags |= Flags::GUARD,
        |it| it.weight += 1,
        |it| it.version = "9".parse().unwrap(),
        |it| it.policy = "accept:25".parse().unwrap(),
        |it| it.family = it.family.xor(Some(it.id)),
        |it| it.extension = "Running,Valid,Wide".parse().unwrap(),
        |it| it.extension = " can=more".parse().unwrap(),
        |it| it.extension = "\nsecond-key AAAA".parse().unwrap(),
    ];
    let document = signed(body(20));
    assert_eq!(document.unverified_body().check_parts(), Ok(()));
    for (number, edit) in edits.iter().enumerate() {
        for at in 0..19 {
            let mut body = LeanBody::clone(document.unverified_body());
            edit(&mut body.entries[at]);
            assert!(body.check_parts().is_err(), "edit {number} of entry {at}");
        }
    }
}

#[test]
fn later_words_and_flags_go_in_the_map_and_later_lines_in_the_proof() {
    let mut body = body(1);
    body.entries[0].extension = "Running,Valid,Wide can=more\npq AAAA".parse().unwrap();
    let document = signed(body);
    let (map, keys) = (
        document.to_map().unwrap(),
        document.unverified_body().key_tree(),
    );
    let held = map.entries().lend(0);
    assert_eq!(held.extension.as_str(), "Running,Valid,Wide can=more");
    assert_eq!(&*keys.keys()[0].lines, "\npq AAAA");
    let proof = keys.prove(keys.keys()[0].id).unwrap();
    assert_eq!(KeyProof::from_bytes(&proof.to_bytes()), Ok(proof));
}

#[test]
fn the_line_comes_last_and_once_and_reads_back() {
    for entries in [0, 1, 20] {
        let mut body = body(entries);
        body.commit_to_parts();
        body.merge_version += 1;
        assert!(body.check_parts().is_err());
        body.continue_log(None);
        body.commit_to_parts();
        assert_eq!(body.check_parts(), Ok(()));
        let document = UnverifiedDocument::new(body.clone(), Vec::new());
        let text = str::from_utf8(document.text()).unwrap();
        assert_eq!(text.find("\nparts "), Some(text.len() - 51));
        let read = UnverifiedDocument::parse(document.text(), &document.annex_text()).unwrap();
        assert_eq!(**read.unverified_body(), body);
    }
}

#[test]
fn a_proof_is_as_rfc_6962_has_it_and_holds_only_at_its_position() {
    for count in 0..35 {
        let tree = signed(body(count as u32)).unverified_body().key_tree();
        let mut stock = MemoryBackedTree::<sha2::Sha256, _>::new();
        (tree.keys().iter()).for_each(|it| stock.push([&it.id.0[..], &it.onion_key.0].concat()));
        assert_eq!(tree.root().0[..], stock.root().as_bytes()[..]);
        for (own, keys) in tree.keys().iter().enumerate() {
            let bytes = tree.prove(keys.id).unwrap().to_bytes();
            assert_eq!(bytes[50..], *stock.prove_inclusion(own).as_bytes());
            let proof = KeyProof::from_bytes(&bytes).unwrap();
            for position in 0..2 * count + 1 {
                let expected = (position == own).then_some(keys);
                assert_eq!(
                    proof.verify(tree.root(), position, count),
                    expected.ok_or(KeyProofError::NotListed { position })
                );
            }
        }
        assert_eq!(tree.prove(entry(99).id()), None);
    }
}

#[test]
fn a_proof_that_is_changed_cut_or_lengthened_is_refused() {
    let tree = signed(body(20)).unverified_body().key_tree();
    let bytes = tree.prove(tree.keys()[7].id).unwrap().to_bytes();
    let holds = |bytes: &[u8]| {
        KeyProof::from_bytes(bytes).is_ok_and(|it| it.verify(tree.root(), 7, 20).is_ok())
    };
    assert!(holds(&bytes));
    for at in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[at] ^= 1;
        let longer = [&bytes, &bytes[..=at]].concat();
        assert!(!holds(&changed) && !holds(&bytes[..at]) && !holds(&longer));
    }
}

#[test]
fn a_proof_has_at_most_18_hashes_and_4096_bytes_of_lines() {
    let read = |lines: u16, hashes: usize| {
        let rest = vec![b'x'; usize::from(lines) + 32 * hashes];
        KeyProof::from_bytes(&[&[0; 48][..], &lines.to_be_bytes(), &rest].concat()).map(drop)
    };
    assert_eq!(read(4096, 18), Ok(()));
    assert_eq!(
        [read(4097, 18), read(4096, 19)],
        [Err(KeyProofError::Malformed); 2]
    );
}
