//! What identity keys sign: key certificates, revocations, hand-overs and merge orders.

use std::time::Duration;

use lanternway_format::{
    ApprovalError, Body, Digest, Document, DocumentId, Endorsement, EndorsementError, Epoch,
    Format, Handover, HandoverError, Height, KeyCertificate, MergeOrder, Period, PublicKey,
    Purpose, Rank, RankedHandover, Revoked, Seat, SecretKey, Signature, Timestamp, Trust,
    VerifyError,
    testing::{self, TestNetwork},
};

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60))
}

/// A hand-over that gives seat 8 another port, approved by the first six seats.
fn handover(test: &TestNetwork, epoch: u32, port: u16, number: u64) -> RankedHandover {
    let mut member = testing::member(8, &test.identities[8]);
    member.peer = format!("127.0.0.1:{port}");
    let (epoch, from, seat, approvals) = (Epoch(epoch), Period(epoch.into()), Seat(8), Vec::new());
    let mut ranked = RankedHandover::from(Handover {
        epoch,
        from,
        seat,
        member,
        approvals,
    });
    ranked.rank.number = number;
    for (seat, identity) in (0..6).zip(&test.identities) {
        ranked.approve(test.network.id(), Seat(seat), identity);
    }
    ranked
}

/// The document of a period and that height, in which seat 0 revoked its first key at height `since`.
fn revoking(test: &TestNetwork, period: u64, parent: Option<u64>, since: u64) -> Body {
    let mut body = test.body(Period(period), None, Vec::new());
    let id = |period| DocumentId {
        period: Period(period),
        digest: Digest::default(),
    };
    (body.height, body.parent) = (Height(period), parent.map(id));
    (body.keys[0].revoked_below, body.keys[0].revoked_since) = (2, Height(since));
    body
}

fn after(test: &TestNetwork, document: &Document) -> Trust {
    let mut trust = test.trust();
    trust.learn(document);
    trust
}

#[test]
fn a_certificate_is_one_identitys_and_never_revokes_its_own_key() {
    let test = network();
    let certificate = testing::signer(&test.identities[0], 3, 9).certificate;
    assert_eq!(
        [0, 1].map(|seat| certificate.is_from(&test.identities[seat].public())),
        [true, false]
    );
    assert_eq!(certificate.revokes(), 3);
}

#[test]
fn a_key_that_begins_as_a_period_ends_does_not_sign_for_it() {
    let test = network();
    let (schedule, identity) = (test.network.schedule(), &test.identities[0]);
    let span = schedule.valid_until(Period(1))..Timestamp(u64::MAX);
    let certificate = KeyCertificate::issue(identity, identity.public(), 1, 0, span);
    assert_eq!(
        [1, 2].map(|period| certificate.covers(schedule, Period(period))),
        [false, true]
    );
}

#[test]
fn a_secret_key_is_stored_as_its_seed_and_printed_as_its_public_half() {
    let key = SecretKey::from_seed([7; 32]);
    assert_eq!(key.expose_seed(), [7; 32]);
    assert_eq!(
        format!("{key:?}"),
        format!("SecretKey(for {})", key.public())
    );
}

#[test]
fn each_kind_of_signature_is_held_against_the_revocations_that_its_makers_must_have_known() {
    let test = network();
    let (identity, key) = (test.signers[0].identity, test.signers[0].certificate);
    let trust = |parent, since| after(&test, &test.sign(revoking(&test, 20, Some(parent), since)));
    for (parent, since, when, is_revoked) in [
        (19, 20, Revoked::ByNow, true),
        (19, 20, Revoked::Ignored, false),
        (19, 20, Revoked::ForGood, false),
        (19, 19, Revoked::ForGood, true),
        (18, 18, Revoked::ForGood, false),
        (18, 17, Revoked::ForGood, true),
        (19, 10, Revoked::ByHeight(Height(9)), false),
        (19, 10, Revoked::ByHeight(Height(10)), true),
        (19, 10, Revoked::BeforeBatch(Height(13)), false),
        (19, 10, Revoked::BeforeBatch(Height(14)), true),
    ] {
        assert_eq!(
            trust(parent, since).is_revoked(&identity, &key, when),
            is_revoked,
            "{since} {when:?}"
        );
    }
    let (trust, next) = (
        trust(19, 20),
        testing::signer(&test.identities[0], 2, 2).certificate,
    );
    assert!(!trust.is_revoked(&identity, &next, Revoked::ByNow));
    assert_eq!(
        [0, 1].map(|seat| trust.revoked_below(&test.signers[seat].identity)),
        [2, 0]
    );
    assert_eq!(revoking(&test, 20, None, 20).revocations().count(), 1);
}

#[test]
fn after_a_gap_a_reader_goes_by_the_final_height_that_the_document_states() {
    let test = network();
    for (since, counts) in [(10, false), (11, true)] {
        let mut newest = revoking(&test, 20, Some(18), since);
        newest.final_before_gap = Some(Height(10));
        let later = Body {
            keys: Vec::new(),
            ..revoking(&test, 23, Some(22), 0)
        };
        let verdict = after(&test, &test.sign(newest)).verify(test.sign_by(later, 0..6));
        assert_eq!(verdict.is_ok(), counts, "{since}");
    }
}

#[test]
fn a_final_revocation_stays_final_after_a_gap_in_documents_that_state_no_final_height() {
    let test = network();
    let mut trust = after(&test, &test.sign(revoking(&test, 20, Some(19), 19)));
    let mut next = revoking(&test, 22, Some(20), 19);
    next.height = Height(21);
    trust.learn(&test.sign(next));
    let (identity, key) = (test.signers[0].identity, test.signers[0].certificate);
    assert!(trust.is_revoked(&identity, &key, Revoked::ForGood));
}

#[test]
fn a_document_counts_the_keys_that_it_and_its_own_parent_do_not_revoke() {
    let mut test = network();
    let trust = after(&test, &test.sign(revoking(&test, 1, None, 1)));
    let plain = |period, parent| Body {
        keys: Vec::new(),
        ..revoking(&test, period, parent, 0)
    };
    let counts = |body| trust.verify(test.sign_by(body, 0..6)).is_ok();
    assert!(
        !counts(plain(2, Some(1))),
        "a child of the revoking document"
    );
    assert!(
        counts(Body {
            height: Height(1),
            ..plain(2, None)
        }),
        "a rival first document"
    );
    assert!(counts(plain(1, Some(1))), "a document that is no newer");
    let own = revoking(&test, 1, None, 1);
    let too_few = VerifyError::TooFewSignatures {
        got: 5,
        quorum: 6,
        revoked: 1,
    };
    assert_eq!(
        test.trust().verify(test.sign_by(own.clone(), 0..6)),
        Err(too_few)
    );
    test.signers[0] = testing::signer(&test.identities[0], 2, 2);
    assert!(test.trust().verify(test.sign_by(own, 0..6)).is_ok());
}

#[test]
fn a_quorum_is_six_different_seats_good_signatures() {
    let test = network();
    let statement = test
        .network
        .statement(Purpose::Stamp, Period(1), Digest::default());
    let check = |signers: [u8; 6], seats: [u8; 6]| {
        let endorse = |index: usize| {
            test.signers[usize::from(signers[index])].endorse(Seat(seats[index]), &statement)
        };
        let all: [Endorsement; 6] = std::array::from_fn(endorse);
        (test.trust()).check_quorum(
            Epoch(0),
            Revoked::ByNow,
            all.iter().map(|each| (statement, each)),
        )
    };
    let (six, five) = ([0, 1, 2, 3, 4, 5], [0, 1, 2, 3, 4, 4]);
    assert_eq!(check(six, six), Ok(()));
    assert_eq!(check(five, five), Err(EndorsementError::NoQuorum(6)));
    assert_eq!(
        check(five, six),
        Err(EndorsementError::Bad("authority5".parse().unwrap()))
    );
}

#[test]
fn a_document_of_format_1_needs_good_signatures_too() {
    let test = network();
    let body = Body {
        format: Format::V1,
        ..test.body(Period(1), None, Vec::new())
    };
    let good = test.sign_by(body, 0..6);
    let mut signatures = good.signatures().to_vec();
    signatures[5].signature = signatures[4].signature;
    assert!(
        test.trust()
            .verify(good.with_signatures(signatures))
            .is_err()
    );
    assert!(test.trust().verify(good).is_ok());
}

#[test]
fn a_key_of_small_order_signs_only_in_format_1() {
    let test = network();
    // The neutral point, under which that point and a zero are a signature on anything.
    let (mut key, mut signature) = (PublicKey([0; 32]), Signature([0; 64]));
    (key.0[0], signature.0[0]) = (1, 1);
    let certificate = KeyCertificate::issue(
        &test.identities[5],
        key,
        1,
        0,
        Timestamp(0)..Timestamp(u64::MAX),
    );
    for format in [Format::V1, Format::V2] {
        let short = test.sign_by(
            Body {
                format,
                ..test.body(Period(1), None, Vec::new())
            },
            0..5,
        );
        let odd = Endorsement {
            seat: Seat(5),
            certificate,
            signature,
        };
        let document = short.with_signatures([short.signatures(), &[odd]].concat());
        assert_eq!(test.trust().verify(document).is_ok(), format == Format::V1);
    }
}

#[test]
fn a_list_that_has_seated_a_key_of_small_order_still_verifies() {
    let test = network();
    let mut handover = handover(&test, 1, 2, 0).handover;
    handover.member.identity = PublicKey::default();
    for (seat, identity) in (0..6).zip(&test.identities) {
        handover.approve(test.network.id(), Seat(seat), identity);
    }
    assert!(test.network.founders().check_draft(&handover).is_err());
    let mut body = test.body(Period(1), None, Vec::new());
    body.keys.truncate(8);
    body.handovers.push(handover.clone());
    test.trust().verify(test.sign_by(body, 0..6)).unwrap();

    let mut file = test.network.file().clone();
    file.authorities[8] = handover.member;
    lanternway_format::Network::new(file).unwrap();
}

#[test]
fn an_approval_counts_once_and_for_one_handover() {
    let test = network();
    let (founders, good) = (test.network.founders(), handover(&test, 1, 2, 0).handover);
    let (mut repeated, mut moved, mut late) = (good.clone(), good.clone(), good.clone());
    repeated.approvals[5] = good.approvals[4];
    moved.member.peer = "127.0.0.1:3".into();
    late.epoch = Epoch(2);
    let fault = |handover| founders.after(handover, test.network.id()).err();
    assert_eq!(
        fault(&repeated),
        Some(HandoverError::Approvals(ApprovalError::Order))
    );
    assert_eq!(
        fault(&moved),
        Some(HandoverError::Approvals(ApprovalError::BadApproval(
            "authority0".parse().unwrap()
        )))
    );
    assert_eq!(founders.check_draft(&moved), Ok(()));
    let cause = founders.check_draft(&late).unwrap_err().to_string();
    assert_eq!(cause, "it starts epoch 2, but the next epoch is 1");
    assert_eq!(
        (late.epoch.previous(), Height(7).to_string()),
        (Epoch(1), "7".into())
    );
}

#[test]
fn a_handover_is_spelled_with_at_most_32_approvals() {
    let mut handover = handover(&network(), 1, 2, 0).handover;
    for (approvals, is_read) in [(6, true), (32, true), (33, false)] {
        handover.approvals.resize(approvals, handover.approvals[0]);
        assert_eq!(
            handover.to_string().parse() == Ok(handover.clone()),
            is_read
        );
    }
}

#[test]
fn a_handover_is_named_at_most_two_periods_ahead() {
    let handover = handover(&network(), 10, 2, 0).handover;
    assert_eq!(
        [7, 8, 99].map(|period| handover.may_be_named_in(Period(period))),
        [false, true, true]
    );
}

#[test]
fn a_known_handover_is_never_contradicted_and_a_network_has_a_thousand() {
    let test = TestNetwork::with(
        Timestamp::from_secs(1_800_000_000),
        Duration::from_secs(60),
        |file| {
            file.authorities.truncate(1);
            (file.quorum, file.liars) = (1, 0);
        },
    );
    let link = |epoch: u32, from: u32| {
        let member = testing::member(0, &test.identities[0]);
        let (epoch, from, seat, approvals) =
            (Epoch(epoch), Period(from.into()), Seat(0), Vec::new());
        let mut handover = Handover {
            epoch,
            from,
            seat,
            member,
            approvals,
        };
        handover.approve(test.network.id(), seat, &test.identities[0]);
        handover
    };
    let chain = Vec::from_iter((1..=1000).map(|epoch| link(epoch, epoch)));
    let trust = test.trust().extended(&chain).unwrap();
    assert_eq!(trust.handovers(), chain);
    let fault = |handover| trust.extended(&[handover]).err();
    assert_eq!(fault(link(5, 5)), None);
    assert_eq!(
        fault(link(5, 6)),
        Some(HandoverError::Contradicts(Epoch(5)))
    );
    assert_eq!(fault(link(1001, 1001)), Some(HandoverError::TooMany));
}

#[test]
fn of_two_handovers_exactly_one_replaces_the_other_and_a_higher_rank_does() {
    let test = network();
    let [low, twin, high] =
        [(2, 1), (3, 1), (2, 2)].map(|(port, rank)| handover(&test, 1, port, rank));
    assert!(
        high.replaces(&low) && high.replaces(&twin) && !low.replaces(&high) && !low.replaces(&low)
    );
    assert_ne!(low.replaces(&twin), twin.replaces(&low));
}

#[test]
fn a_rank_above_the_lowest_needs_six_approvals_of_its_own() {
    let test = network();
    let good = handover(&test, 1, 2, 1);
    let check = |number, approvals: &[_]| {
        let rank = Rank {
            number,
            approvals: approvals.to_vec(),
        };
        let ranked = RankedHandover {
            rank,
            ..good.clone()
        };
        ranked.check(test.network.founders(), test.network.id())
    };
    let bad = Err(HandoverError::Approvals(ApprovalError::BadApproval(
        "authority0".parse().unwrap(),
    )));
    assert_eq!(
        [check(0, &[]), check(1, &good.rank.approvals)],
        [Ok(()), Ok(())]
    );
    assert_eq!(
        check(1, &good.rank.approvals[1..]),
        Err(HandoverError::Approvals(ApprovalError::TooFewApprovals {
            got: 5,
            quorum: 6
        }))
    );
    assert_eq!(check(2, &good.rank.approvals), bad);
    let subject = Digest::of(format!("{} 1", good.handover.digest()).as_bytes());
    let signed = test
        .network
        .statement(Purpose::HandoverRank, good.handover.from, subject);
    assert!(
        test.identities[0]
            .public()
            .verify(&signed, &good.rank.approvals[0].1)
    );
}

#[test]
fn a_merge_order_needs_six_different_approvals_of_its_terms_and_holds_for_its_periods() {
    let test = network();
    let mut order = MergeOrder {
        version: 2,
        from: Period(5),
        until: Period(6),
        approvals: Vec::new(),
    };
    let check = |order: &MergeOrder| order.check(test.network.founders(), test.network.id());
    for (seat, got) in [
        (4, 1),
        (4, 1),
        (0, 2),
        (1, 3),
        (2, 4),
        (3, 5),
        (5, 6),
        (6, 7),
    ] {
        order.approve(
            test.network.id(),
            Seat(seat),
            &test.identities[usize::from(seat)],
        );
        assert_eq!(
            check(&order).err(),
            (got < 6).then_some(ApprovalError::TooFewApprovals { got, quorum: 6 })
        );
    }
    assert_eq!(
        [4, 5, 6, 7].map(|period| order.covers(Period(period))),
        [false, true, true, false]
    );
    let other = MergeOrder {
        version: 3,
        ..order.clone()
    };
    assert_eq!(
        check(&other),
        Err(ApprovalError::BadApproval("authority0".parse().unwrap()))
    );
    order.approvals[1] = order.approvals[0];
    assert_eq!(check(&order), Err(ApprovalError::Order));
}
