//! The authority's own vote, and the form of its peers'.

use std::net::{Ipv4Addr, SocketAddrV4};

use lanternway_format::{DocumentId, Period, Seat, Standing, binary::BinaryError};
use lanternway_merge::{Settings, Vote, VoteError};
use lanternway_protocol::{
    Event, EvidenceError, Input, Message, Offence, Topic, Waiting,
    message::{Item, SignedVote},
};

use crate::rig::*;

/// Whether it has opened this seat's vote and found it good.
pub fn has_opened(rig: &Rig, voter: u8) -> bool {
    count!(rig.events(), Event::MergeVersions { seat, .. } if seat.0 == voter) > 0
}

/// What a fresh authority makes of one vote of seat 1.
pub fn verdict(edit: impl FnOnce(&Rig, &mut Vote)) -> Result<(), Offence> {
    let mut rig = Rig::voting();
    let vote = rig.vote(1, |vote| edit(&rig, vote));
    let outcome = rig.hear(1, Message::Vote(vote));
    assert_eq!(has_opened(&rig, 1), outcome.is_ok());
    outcome
}

#[test]
fn it_votes_at_the_cut_and_no_sooner() {
    let mut rig = Rig::new();
    rig.assert_after(rig.next_cut().since(rig.time()), Rig::has_voted);
    assert_eq!(rig.own_vote().unwrap().parent, Some(rig.newest().id()));
}

#[test]
fn it_names_its_vote_again_each_second_until_the_document_is_published() {
    let mut rig = Rig::voting();
    let signed = rig.own_vote().unwrap().signed;
    for _ in 0..2 {
        rig.forget();
        rig.assert_after(RESEND, |rig| rig.sent(1).contains(&Message::Claim(signed)));
        assert!(!rig.has_voted(), "the whole vote is sent once");
    }
    rig.pass(1);
    rig.forget();
    rig.wait(PING);
    rig.give(Input::Connected(rig.identity(1))).unwrap();
    assert_eq!(count!(rig.sent(1), Message::Claim(_) | Message::Vote(_)), 0);
}

#[test]
fn it_votes_again_on_a_newer_parent_unless_the_round_is_decided() {
    for is_decided in [false, true] {
        let mut rig = Rig::voting();
        let missed = rig.net.sign_by(rig.child(rig.round()), 0..9);
        rig.wait_for_cut();
        if is_decided {
            rig.hear(1, rig.decided(digest(1))).unwrap();
        }
        rig.give(Input::Document(missed.clone())).unwrap();
        assert_eq!(
            rig.own_vote().unwrap().parent == Some(missed.id()),
            !is_decided
        );
    }
}

#[test]
fn without_a_document_it_votes_only_once_the_fallbacks_have_had_none() {
    let mut rig = Rig::stopped(START, |_| {});
    rig.newest = None;
    rig.restart();
    rig.wait_for_cut();
    assert!(!rig.has_voted());
    let reason = find!(rig.events(), Event::Waiting { reason, .. } => *reason);
    assert_eq!(reason, Some(Waiting::NoDocument));
    rig.give(Input::FallbacksChecked).unwrap();
    assert_eq!(rig.own_vote().unwrap().parent, None);
}

#[test]
fn its_vote_judges_each_relay_by_its_newest_upload() {
    let mut rig = Rig::with(|body| list_counted(body, 1..=3));
    let elsewhere = SocketAddrV4::new(Ipv4Addr::new(127, 9, 9, 9), 9001);
    let uploads = [
        counted(&rig.world, 1, |profile| profile.revision = 5),
        counted(&rig.world, 2, |profile| {
            (profile.revision, profile.ipv4) = (6, Some(elsewhere))
        }),
        counted(&rig.world, 3, |profile| {
            (profile.revision, profile.standing) = (7, Standing::Retired)
        }),
        counted(&rig.world, 4, |profile| profile.revision = 8),
    ];
    let certificate = rig.certify(rig.batch(&uploads));
    rig.hold(&certificate).unwrap();
    rig.wait_for_cut();
    let vote = rig.opened_vote();
    let mut digests = certificate.batch.header.descriptors;
    digests.sort();
    assert_eq!(vote.uploads, digests);
    let revisions = lanternway_merge::Revisions::of(lanternway_merge::Version::V4, &uploads);
    let weights = uploads.each_ref().map(|upload| {
        let index = rig.newest().body().index_of(&upload.profile().identity);
        let listed = index.and_then(|index| vote.listed[index].weight);
        (
            listed,
            vote.opinion(None, upload.profile(), &revisions).weight,
        )
    });
    // One that moves is judged at both addresses, and one that retires as it is listed.
    assert_eq!(
        weights,
        [
            (Some(5), None),
            (Some(1), Some(6)),
            (Some(1), None),
            (None, Some(8))
        ]
    );
}

#[test]
fn settings_that_peers_would_refuse_are_left_out_of_its_vote() {
    for (set, voted) in [
        (Settings::MAX_NAMES, Settings::MAX_NAMES),
        (Settings::MAX_NAMES + 1, 0),
    ] {
        let mut rig = Rig::new();
        let params = (0..set).map(|number| (format!("param{number}").parse().unwrap(), 1));
        rig.operator.desk().settings.params = params.collect();
        rig.wait_for_cut();
        assert_eq!(rig.opened_vote().settings.params.len(), voted);
    }
}

#[test]
fn int_params_are_neither_voted_nor_taken_while_a_peer_may_run_release_0_4() {
    for (version, is_allowed) in [(4, false), (5, true)] {
        let mut rig = Rig::with(|body| body.merge_version = version);
        let params = [("bias".parse().unwrap(), Some(-1))];
        rig.operator.desk().settings.int_params = params.clone().into();
        rig.wait_for_cut();
        assert_eq!(
            rig.opened_vote().settings.int_params.len(),
            usize::from(is_allowed)
        );
        let vote = rig.vote(1, |vote| vote.settings.int_params = params.into());
        let refusal = vote.open(&rig.trust, rig.newest.as_deref()).err();
        assert_eq!(
            refusal,
            (!is_allowed).then_some(EvidenceError::Envelope(Seat(1)))
        );
    }
}

#[test]
pub fn a_votes_claim_must_name_its_content_its_parent_and_its_seat() {
    let mut rig = Rig::voting();
    let good = rig.vote(1, |_| {});
    let resigned = |seat, topic| SignedVote {
        signed: rig.sign(seat, rig.claim(topic, good.signed.claim.subject)),
        ..good.clone()
    };
    let other_parent = DocumentId {
        digest: digest(1),
        ..rig.newest().id()
    };
    let own_period = rig.net.sign(rig.child(rig.round()));
    for bad in [
        SignedVote {
            content: rig.vote(2, |_| {}).content,
            ..good.clone()
        },
        SignedVote {
            parent: Some(other_parent),
            ..good.clone()
        },
        resigned(2, good.signed.claim.topic),
        resigned(1, Topic::Vote { parent: Period(1) }),
        resigned(1, PREPARE),
        rig.vote_on(Some(&own_period), 1, |_| {}),
    ] {
        let refusal = Err(EvidenceError::Envelope(bad.signed.seat()).into());
        assert_eq!(rig.hear(1, Message::Vote(bad)), refusal);
    }
    rig.hear_vote(&good);
    assert!(has_opened(&rig, 1));
}

#[test]
fn a_vote_is_opened_up_to_24_mib() {
    let mut rig = Rig::voting();
    for (seat, bytes, cause) in [
        (
            1,
            24 << 20,
            VoteError::Malformed(BinaryError::Version(0)).into(),
        ),
        (2, (24 << 20) + 1, EvidenceError::Envelope(Seat(2))),
    ] {
        let vote = rig.envelope(rig.newest.as_ref(), seat, vec![0; bytes]);
        assert_eq!(rig.hear(seat, Message::Vote(vote)), Err(cause.into()));
    }
}

#[test]
pub fn a_vote_is_on_a_parent_of_an_earlier_period() {
    let mut rig = Rig::voting();
    let period = rig.round();
    for parent in [Period(u64::MAX), period, period.previous()] {
        let signed = rig.sign(1, rig.claim(Topic::Vote { parent }, digest(1)));
        let refusal = (parent >= period).then_some(Offence::ParentNotEarlier { period, parent });
        assert_eq!(rig.hear(1, Message::Claim(signed)).err(), refusal);
    }
    assert_eq!(rig.fetched(1), [Item::Vote(digest(1))]);
}

#[test]
fn a_vote_has_one_opinion_for_each_entry() {
    assert_eq!(
        verdict(|rig, vote| vote.uploads = vec![rig.newest().digest(); 2]),
        Err(EvidenceError::Vote(VoteError::Order).into())
    );
    assert_eq!(
        verdict(|_, vote| vote.listed.push(Default::default())),
        Err(EvidenceError::Vote(VoteError::Column).into())
    );
    assert_eq!(verdict(|_, _| {}), Ok(()));
}

#[test]
fn a_vote_puts_only_its_own_authoritys_key_in_the_document() {
    assert_eq!(
        verdict(|rig, vote| vote.certificate = rig.revoking_key(2, 2).certificate),
        Err(EvidenceError::Envelope(Seat(1)).into())
    );
    assert_eq!(
        verdict(|rig, vote| vote.certificate = rig.revoking_key(1, 2).certificate),
        Ok(())
    );
}

#[test]
fn a_vote_on_an_older_parent_is_not_worth_fetching_and_one_on_a_newer_replaces_it() {
    let mut rig = Rig::voting();
    let claim = |rig: &Rig, parent, subject| {
        let topic = Topic::Vote {
            parent: Period(parent),
        };
        Message::Claim(rig.sign(1, rig.claim(topic, digest(subject))))
    };
    rig.hear(1, claim(&rig, START - 1, 1)).unwrap();
    assert_eq!(rig.fetched(1), []);
    rig.hear(1, claim(&rig, START, 2)).unwrap();
    rig.hear(1, claim(&rig, START - 1, 1)).unwrap();
    rig.wait(RESEND);
    assert_eq!(rig.fetched(1), [Item::Vote(digest(2)); 2]);
}

#[test]
fn the_parent_of_a_peers_vote_is_fetched_from_that_peer() {
    let mut rig = Rig::voting();
    let missed = rig.net.sign(rig.child(rig.round()));
    rig.wait_for_cut();
    rig.hear_vote(&rig.vote_on(Some(&missed), 1, |_| {}));
    assert_eq!(rig.fetched(1), [Item::Body(missed.digest())]);
    assert!(!has_opened(&rig, 1));
    rig.hear(1, body_message(&missed)).unwrap();
    assert!(has_opened(&rig, 1));
}
