//! What a liar's answers and votes may cost.

use lanternway_format::{
    Body, Digest, DocumentId, Entry, Height, Period, UnverifiedDocument, binary, testing,
    work::Work,
};
use lanternway_protocol::{
    Input, Message, StoragePlace, Topic, View,
    message::{Brief, Encoded, Item, Ready, SignedVote, Told},
};

use crate::{rig::*, votes::has_opened};

#[test]
fn a_fetched_certificate_that_a_revocation_voids_is_not_kept() {
    let mut rig = Rig::new();
    rig.publish_revocation(1);
    rig.pass(4);
    let (relay, other) = (rig.relay(1), rig.relay(2));
    for copies in 0..20 {
        // Each is another certificate for the same upload, which seat 1 accepted with its revoked key.
        let batch = [vec![relay.clone()], vec![other.clone(); copies]].concat();
        let certificate = rig.certify(rig.batch(&batch));
        rig.hear(2, rig.told(0, vec![relay.digest()])).unwrap();
        rig.wait(GRACE);
        assert!(rig.hear(2, Message::Certificate(certificate)).is_err());
    }
    assert_eq!(rig.records(StoragePlace::Disk, "fetched-"), 0);
}

fn claim(rig: &mut Rig, id: DocumentId) {
    let signatures = Vec::new();
    rig.hear(1, Message::Published { id, signatures }).unwrap();
}

/// A child of its document with 10 MB of text, nearly all of it one policy again and again.
fn swollen(rig: &Rig) -> UnverifiedDocument {
    let ports: Vec<_> = (0..160).map(|at| (10_000 + 2 * at).to_string()).collect();
    let mut entry = testing::entry(0);
    entry.profile.policy = format!("accept:{}", ports.join(",")).parse().unwrap();
    let mut body: Body = rig.child(Period(START + 1));
    body.entries = vec![entry; 10_000];
    for (number, entry) in body.entries.iter_mut().enumerate() {
        entry.profile.identity.0 = digest(number).0;
    }
    body.entries.sort_by_key(Entry::id);
    UnverifiedDocument::new(body, Vec::new())
}

#[test]
fn a_peers_word_alone_makes_it_expand_no_huge_document_before_a_deadline_is_missed() {
    for mut rig in [Rig::new(), Rig::voting()] {
        rig.script(1..=8, |peer| peer.tells_time = false);
        let document = swollen(&rig);
        let answer = body_message(&document);
        claim(&mut rig, document.id());
        let before = Work::HashedByte.done();
        let _ = rig.hear(1, answer);
        let hashed = Work::HashedByte.done() - before;
        assert!(hashed < 5_000_000, "{hashed} bytes");
    }
}

#[test]
fn a_peer_whose_annex_names_another_base_than_its_document_is_shunned() {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells_time = false);
    let document = UnverifiedDocument::new(rig.child(Period(START + 1)), Vec::new());
    let whole = lanternway_codec::encode(Some(rig.newest().body()), &document);
    let annex = binary::encode(&(2u8, document.period(), Some(Period(1)), 0usize, 0usize));
    let encoded = [lanternway_codec::lean_part(&whole).unwrap(), &annex].concat();
    claim(&mut rig, document.id());
    assert!((rig.hear(1, answer(&document, Encoded::Whole(encoded.into())))).is_err());
    rig.forget();
    rig.assert_after(4 * VIEW, |rig| {
        rig.fetched(1).contains(&Item::Body(document.digest()))
    });
}

#[test]
fn a_peer_whose_answer_is_overtaken_by_a_newer_document_is_not_shunned() {
    let mut rig = Rig::new();
    rig.script(1..=8, |peer| peer.tells_time = false);
    let [asked, newer, next] =
        [1, 2, 3].map(|it| rig.net.sign_by(rig.child(Period(START + it)), 1..=6));
    claim(&mut rig, asked.id());
    assert!(rig.fetched(1).contains(&Item::Body(asked.digest())));
    rig.give_all([
        Input::Document(newer),
        rig.message(1, &body_message(&asked)),
    ]);
    claim(&mut rig, next.id());
    rig.wait(GRACE);
    assert!(rig.fetched(1).contains(&Item::Body(next.digest())));
}

#[test]
fn a_vote_that_names_two_uploads_of_one_relay_is_not_merged() {
    let mut rig = Rig::voting();
    let both = [1, 2].map(|revision| rig.revision(1, revision));
    let certificate = rig.certify(rig.batch(&both));
    rig.hear_vote(&rig.vote(8, |vote| {
        vote.uploads = certificate.batch.header.descriptors.clone();
        vote.uploads.sort();
    }));
    let _ = rig.hear(8, Message::Certificate(certificate));
    rig.hear_votes(1..=5);
    let sent = rig.sent(rig.leader(0)).into_iter().rev();
    let held = find!(sent, Message::Ready(Ready { votes, .. }) => votes.len());
    assert_eq!(held, Some(6));
}

#[test]
fn a_roll_that_a_thief_dated_far_ahead_gives_way_to_its_owners() {
    let mut rig = Rig::voting();
    let thiefs = Told {
        parent: Period(u64::MAX),
        first: 1,
        stamped: vec![digest(0)],
    };
    rig.hear(1, Message::Told(thiefs)).unwrap();
    let vote = rig.vote(1, |vote| vote.uploads = vec![digest(1)]);
    let mut parts: lanternway_merge::VoteParts = binary::open(&vote.content).unwrap();
    parts.uploads.clear();
    let content = binary::seal(&parts).into();
    let brief = Brief {
        vote: SignedVote { content, ..vote },
        places: vec![1].into(),
    };
    rig.hear(1, rig.told(0, vec![digest(1)])).unwrap();
    rig.hear(1, Message::VoteInBrief(brief)).unwrap();
    assert!(has_opened(&rig, 1));
}

#[test]
fn it_tells_of_no_recovered_upload_whose_certificate_has_expired() {
    let mut rig = Rig::stopped(START, |_| {});
    rig.script([1], |peer| peer.helps_catch_up = false);
    rig.restart();
    let nonce = find!(rig.sent(1), Message::CatchUp { nonce, .. } => nonce).unwrap();
    let expired = rig.certificate_at(Height(START - 13), rig.relay(1));
    let (newest, uploads) = (None, vec![dated(&expired)]);
    let holdings = Message::Holdings {
        nonce,
        newest,
        uploads,
        past: Default::default(),
    };
    rig.hear(1, holdings).unwrap();
    rig.hear(1, Message::Certificate(expired.clone())).unwrap();
    rig.wait(VIEW);
    // A peer would ask for it in vain, and 257 such would keep it from asking for anything else.
    let told = find!(rig.sent(2), Message::Told(told) => told.stamped);
    assert_eq!(rig.fetch([rig.item(upload_of(&expired))]), Ok(vec![]));
    assert_eq!(told, None);
}

/// The bytes that it hashes when a liar answers with the longest text that a short delta can describe.
fn cost_of_a_swollen_answer(is_decided: bool) -> u64 {
    let mut rig = Rig::voting();
    rig.script(1..=8, |peer| peer.tells_time = false);
    let ports = Vec::from_iter((0..160).map(|at| (10_000 + 2 * at).to_string()));
    let mut entry = testing::entry(0);
    entry.profile.policy = format!("accept:{}", ports.join(",")).parse().unwrap();
    let mut body = rig.child(Period(START + 1));
    body.entries = vec![entry; 45_000];
    for (number, entry) in body.entries.iter_mut().enumerate() {
        entry.profile.identity.0 = digest(number).0;
    }
    body.entries.sort_by_key(Entry::id);
    let encoded = lanternway_codec::encode(None, &UnverifiedDocument::new(body, Vec::new()));
    let (period, digest) = (Period(START + 1), digest(0));
    let wanted = match is_decided {
        true => rig.decided(digest),
        false => Message::Published {
            id: DocumentId { period, digest },
            signatures: Vec::new(),
        },
    };
    rig.hear(1, wanted).unwrap();
    let answer = Message::Body {
        digest,
        signatures: Vec::new(),
        encoded: Encoded::Whole(encoded.into()),
    };
    let before = Work::HashedByte.done();
    assert!(rig.hear(1, answer).is_err());
    Work::HashedByte.done() - before
}

#[test]
fn a_liars_answer_for_the_decided_document_is_not_expanded_without_limit() {
    let hashed = cost_of_a_swollen_answer(true);
    assert!(hashed < 10_000_000, "{hashed} bytes");
}

#[test]
fn a_liars_answer_for_a_document_that_only_it_names_is_not_either() {
    assert!(cost_of_a_swollen_answer(false) < 10_000_000);
}

#[test]
fn a_decided_document_that_is_truly_huge_is_read_on_three_answers_or_after_the_deadline() {
    for is_late in [false, true] {
        let mut rig = Rig::voting();
        let document = swollen(&rig);
        rig.hear(1, rig.decided(document.digest())).unwrap();
        for seat in [1, 2] {
            assert!(rig.hear(seat, body_message(&document)).is_err());
        }
        if is_late {
            rig.wait(PERIOD / 4);
        }
        let seat = if is_late { 1 } else { 3 };
        assert_eq!(rig.hear(seat, body_message(&document)), Ok(()));
        assert!(rig.fetch([Item::Body(document.digest())]).unwrap().len() == 1);
    }
}

#[test]
fn a_huge_document_is_read_from_its_one_holder_once_three_have_vouched_for_its_length() {
    for (vouchers, is_read) in [(2, false), (3, true)] {
        let mut rig = Rig::voting();
        let document = swollen(&rig);
        let vouched = Digest::of_value(&(document.digest(), START, 32_u64 << 20));
        rig.hear_claims(1..=vouchers, Topic::Vouch(View::FIRST), vouched);
        rig.hear(1, rig.decided(document.digest())).unwrap();
        assert_eq!(rig.hear(1, body_message(&document)).is_ok(), is_read);
    }
}
