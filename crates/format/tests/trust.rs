use std::time::Duration;

use lanternway_format::{
    AgeError, ApprovalError, Body, Committee, CommitteeError, EndorsementError, Epoch, Handover,
    HandoverError, KeyCertificate, ParseError, Period, Purpose, Seat, Signer, Timestamp,
    UnverifiedLean, VerifyError,
    testing::{self, TestNetwork},
};

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60))
}

fn body(test: &TestNetwork, period: u64) -> Body {
    test.body(Period(period), None, (0..3).map(testing::entry).collect())
}

fn handover(test: &TestNetwork, approvals: u8) -> (Handover, Signer) {
    let identity = testing::key("authority", 9);
    let member = testing::member(9, &identity);
    let mut handover = Handover {
        epoch: Epoch(1),
        from: Period(5),
        seat: Seat(0),
        member,
        approvals: Vec::new(),
    };
    for seat in 0..approvals {
        handover.approve(
            test.network.id(),
            Seat(seat),
            &test.identities[usize::from(seat)],
        );
    }
    (handover, testing::signer(&identity, 1, 0))
}

#[test]
fn six_signatures_make_a_document_and_five_do_not() {
    let test = network();
    assert!(
        test.trust()
            .verify(test.sign_by(body(&test, 1), 3..9))
            .is_ok()
    );
    let five = test.trust().verify(test.sign_by(body(&test, 1), 4..9));
    assert_eq!(
        five,
        Err(VerifyError::TooFewSignatures {
            got: 5,
            quorum: 6,
            revoked: 0
        })
    );
}

#[test]
fn two_keys_of_one_authority_are_not_two_signatures() {
    let test = network();
    let five = test.sign_by(body(&test, 1), 0..5);
    let statement = test
        .network
        .statement(Purpose::Document, Period(1), five.digest());
    let second_key = testing::signer(&test.identities[4], 2, 0);
    let with = |seat| {
        five.with_signatures(
            [
                five.signatures(),
                &[second_key.endorse(Seat(seat), &statement)],
            ]
            .concat(),
        )
    };
    assert_eq!(test.trust().verify(with(4)), Err(VerifyError::Order));
    assert_eq!(
        test.trust().verify(with(5)),
        Err(EndorsementError::Bad("authority5".parse().unwrap()).into())
    );
}

#[test]
fn no_change_of_one_byte_verifies() {
    let test = network();
    let (trust, text) = (
        test.trust(),
        test.sign_by(body(&test, 1), 0..7).text().to_vec(),
    );
    assert!(trust.verify(UnverifiedLean::parse(&text).unwrap()).is_ok());
    for index in 0..text.len() {
        let mut altered = text.clone();
        altered[index] ^= 1;
        assert!(
            !UnverifiedLean::parse(&altered).is_ok_and(|document| trust.verify(document).is_ok()),
            "byte {index}"
        );
    }
}

#[test]
fn a_resaved_or_cut_file_is_refused_by_name() {
    let test = network();
    let text = String::from_utf8(test.sign(body(&test, 1)).text().to_vec()).unwrap();
    let parse = |text: &str| UnverifiedLean::parse(text.as_bytes()).unwrap_err();
    assert_eq!(parse(&text.replace('\n', "\r\n")), ParseError::Resaved);
    assert_eq!(parse(&format!("\u{feff}{text}")), ParseError::Resaved);
    for other in ["\u{1}\u{9}\r\n", "\u{feff}format = 1\n"] {
        assert_eq!(parse(other), ParseError::NotADocument);
    }
    assert_eq!(parse(text.trim_end()), ParseError::Truncated);
    assert_eq!(
        parse(&text.replace("period 1\n", "period 01\n")),
        ParseError::Spelling { line: 3 }
    );
}

#[test]
fn a_document_is_usable_from_its_start_until_three_periods_past_its_end() {
    let schedule = *network().network.schedule();
    let (from, until) = (
        schedule.genesis + Duration::from_secs(60),
        schedule.genesis + Duration::from_secs(300),
    );
    let at = |now| schedule.check_usable(Period(2), now);
    assert!(matches!(
        at(Timestamp(from.0 - 1)),
        Err(AgeError::NotYetValid { .. })
    ));
    assert_eq!((at(from), at(until)), (Ok(()), Ok(())));
    assert!(matches!(
        at(Timestamp(until.0 + 1)),
        Err(AgeError::Expired { .. })
    ));
}

#[test]
fn a_key_signs_only_for_the_periods_of_its_certificate() {
    let mut test = network();
    let span = Timestamp(0)..test.network.schedule().valid_until(Period(2));
    test.signers[0].certificate = KeyCertificate::issue(
        &test.identities[0],
        test.signers[0].key.public(),
        1,
        0,
        span,
    );
    assert!(
        test.trust()
            .verify(test.sign_by(body(&test, 2), 0..6))
            .is_ok()
    );
    let expired = EndorsementError::Expired {
        name: "authority0".parse().unwrap(),
        period: Period(3),
    };
    assert_eq!(
        test.trust().verify(test.sign_by(body(&test, 3), 0..6)),
        Err(expired.into())
    );
}

#[test]
fn a_revoked_key_stops_counting_once_a_document_says_so() {
    let test = network();
    let mut revoking = body(&test, 1);
    revoking.keys[0].revoked_below = 2;
    let mut trust = test.trust();
    assert!(trust.verify(test.sign_by(body(&test, 2), 0..6)).is_ok());
    trust.learn(&trust.verify(test.sign_by(revoking, 1..7)).unwrap());
    assert_eq!(
        trust.verify(test.sign_by(body(&test, 2), 0..6)),
        Err(VerifyError::TooFewSignatures {
            got: 5,
            quorum: 6,
            revoked: 1
        })
    );
}

#[test]
fn a_document_that_passes_over_a_revocation_counts_the_key_until_that_is_final() {
    let test = network();
    let child = |period: u64, parent: &Body| Body {
        height: parent.height.next(),
        parent: Some(test.sign_by(parent.clone(), 0..0).id()),
        keys: parent.keys.clone(),
        ..body(&test, period)
    };
    let root = body(&test, 1);
    let mut revoking = child(2, &root);
    (
        revoking.keys[0].revoked_below,
        revoking.keys[0].revoked_since,
    ) = (2, revoking.height);
    let rival = test.sign_by(child(4, &root), 0..6);
    let mut trust = test.trust();
    trust.learn(&trust.verify(test.sign_by(revoking.clone(), 1..7)).unwrap());
    assert!(trust.verify(rival.clone()).is_ok());
    trust.learn(
        &trust
            .verify(test.sign_by(child(3, &revoking), 1..7))
            .unwrap(),
    );
    assert_eq!(
        trust.verify(rival),
        Err(VerifyError::TooFewSignatures {
            got: 5,
            quorum: 6,
            revoked: 1
        })
    );
}

#[test]
fn a_hand_over_needs_a_quorum_and_retires_the_old_committee() {
    let old = network();
    let mut new = old.clone();
    let (approved, signer) = handover(&old, 6);
    new.signers[0] = signer;
    let document = |handover: &Handover, period| {
        new.sign_by(
            Body {
                handovers: vec![handover.clone()],
                ..body(&new, period)
            },
            0..6,
        )
    };
    let mut trust = old.trust();
    let too_few = HandoverError::Approvals(ApprovalError::TooFewApprovals { got: 5, quorum: 6 });
    assert_eq!(
        trust.verify(document(&handover(&old, 5).0, 5)),
        Err(too_few.into())
    );
    assert_eq!(
        trust.verify(document(&approved, 4)),
        Err(VerifyError::EarlyEpoch {
            epoch: Epoch(1),
            period: Period(4)
        })
    );
    trust.learn(&trust.verify(document(&approved, 5)).unwrap());
    assert_eq!(
        trust.verify(old.sign_by(body(&old, 6), 0..9)),
        Err(VerifyError::RetiredEpoch {
            got: Epoch(0),
            known: Epoch(1)
        })
    );
}

#[test]
fn a_quorum_that_liars_could_split_or_block_is_refused() {
    let found = |quorum, liars| {
        Committee::found(
            network().network.founders().members().to_vec(),
            quorum,
            liars,
        )
        .map(drop)
    };
    assert_eq!((found(6, 2), found(7, 2)), (Ok(()), Ok(())));
    assert_eq!(
        found(5, 2),
        Err(CommitteeError::Unsafe {
            size: 9,
            quorum: 5,
            liars: 2
        })
    );
    assert_eq!(
        found(6, 3),
        Err(CommitteeError::Unsafe {
            size: 9,
            quorum: 6,
            liars: 3
        })
    );
    assert_eq!(
        found(8, 2),
        Err(CommitteeError::Unreachable {
            size: 9,
            quorum: 8,
            liars: 2
        })
    );
}

#[test]
fn a_key_has_one_spelling() {
    let parse = |text: &str| text.parse::<lanternway_format::PublicKey>();
    let zeros = "A".repeat(42);
    assert_eq!(parse(&format!("{zeros}A")).unwrap().0, [0; 32]);
    // Bits past the last byte, padding, a space, and the wrong length.
    for end in ["B", "A=", "A ", " A", "", "AA"] {
        assert!(parse(&format!("{zeros}{end}")).is_err(), "`{end}`");
    }
}

#[test]
fn the_skew_is_a_thirtieth_of_the_period_and_ten_seconds_at_most() {
    let skew_ms = |period_s| {
        let test = TestNetwork::new(
            Timestamp::from_secs(1_800_000_000),
            Duration::from_secs(period_s),
        );
        test.network.schedule().skew().as_millis()
    };
    assert_eq!(
        [60, 297, 300, 303, 3600].map(skew_ms),
        [2000, 9900, 10_000, 10_000, 10_000]
    );
}

#[test]
fn a_void_period_has_no_document_and_its_neighbours_do() {
    let test = network();
    let with_void = |first, last| {
        let mut file = test.network.file().clone();
        file.void.push(lanternway_format::VoidPeriods {
            first: Period(first),
            last: Period(last),
        });
        lanternway_format::Network::new(file)
    };
    let network = with_void(5, 6).unwrap();
    assert_eq!(network.id(), test.network.id());
    assert_ne!(network.fingerprint(), test.network.fingerprint());
    let trust = lanternway_format::Trust::new(network);
    let refusal = |period| trust.verify(test.sign_by(body(&test, period), 0..9)).err();
    let void = |period| Some(VerifyError::Void(Period(period)));
    assert_eq!([4, 5, 6, 7].map(refusal), [None, void(5), void(6), None]);
    assert!(with_void(1, 1).is_ok() && with_void(0, 1).is_err() && with_void(6, 5).is_err());
}

/// A reader whose newest document is this one of period 5. Its keys have expired since, but for so many.
fn after_old_document(test: &TestNetwork, body: Body, live: usize) -> lanternway_format::Trust {
    let (mut old, mut trust) = (test.clone(), test.trust());
    for seat in 1 + live..9 {
        let until = test.network.schedule().valid_until(Period(5));
        old.signers[seat] = testing::expiring_signer(&test.identities[seat], until);
    }
    trust.learn(&trust.verify(old.sign_by(body, 1..7)).unwrap());
    trust
}

/// Whether a reader of this old document takes a later one of the founders.
fn takes_a_later(test: &TestNetwork, old: Body, live: usize) -> bool {
    let trust = after_old_document(test, old, live);
    trust.verify(test.sign_by(body(test, 9), 3..9)).is_ok()
}

fn seating(test: &TestNetwork) -> Body {
    let mut seating = body(test, 5);
    seating.handovers.push(handover(test, 6).0);
    seating
}

#[test]
fn expired_keys_cannot_shut_a_new_reader_out_with_a_revocation() {
    let test = network();
    let mut revoking = body(&test, 5);
    revoking.keys[8].revoked_below = u32::MAX;
    let taken = [2, 3].map(|live| takes_a_later(&test, revoking.clone(), live));
    assert_eq!(taken, [true, false]);
}

#[test]
fn a_handover_outlasts_the_keys_that_signed_its_document() {
    let test = network();
    assert!(!takes_a_later(&test, seating(&test), 0));
}

#[test]
fn expired_keys_cannot_shut_a_new_reader_out_with_a_withdrawn_handover() {
    let test = network();
    let last_use = test.network.schedule().usable_until(Period(5));
    let takes_the_true_one = |now| {
        let mut trust = test.trust();
        trust.learn_at(&test.lapsing_with_handover(Period(5)), now);
        trust.verify(test.sign_by(body(&test, 10), 3..9)).is_ok()
    };
    let taken = [last_use + Duration::from_millis(1), last_use].map(takes_the_true_one);
    assert_eq!(taken, [true, false]);
}

#[test]
fn an_expired_handover_is_doubted_unless_three_live_keys_signed_it_beside_the_newcomers() {
    let test = network();
    let schedule = test.network.schedule();
    for (live, is_doubted) in [(2, true), (3, false)] {
        let mut old = test.clone();
        old.signers[0] = handover(&test, 6).1;
        for seat in 1 + live..9 {
            let until = schedule.valid_until(Period(5));
            old.signers[seat] = testing::expiring_signer(&test.identities[seat], until);
        }
        let document = test.trust().verify(old.sign_by(seating(&test), 0..6));
        let now = schedule.valid_after(Period(20));
        assert_eq!(test.trust().doubts(&document.unwrap(), now), is_doubted);
    }
}

#[test]
fn a_true_revocation_outlasts_the_keys_that_signed_its_document() {
    let test = network();
    let mut revoking = body(&test, 5);
    revoking.keys[8].revoked_below = 2;
    revoking.keys[8].certificate = testing::signer(&test.identities[8], 2, 2).certificate;
    let trust = after_old_document(&test, revoking, 0);
    assert!(trust.verify(test.sign_by(body(&test, 9), 3..9)).is_err());
}
