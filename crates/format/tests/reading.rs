//! Reading back all that a document can hold, and the sizes at which readers stop.

use std::time::Duration;

use lanternway_format::{
    BatchHeader, Body, DescriptorError, Digest, DocumentId, Entry, Epoch, Fingerprint, Format,
    Handover, Height, MergePlan, NextHandover, ParseError, Period, PublicKey, Receipt,
    ReceiptError, Revocation, Seat, SignedDescriptor, Stamp, Standing, Timestamp,
    UnverifiedDocument, UnverifiedLean, binary,
    limits::{
        MAX_ANNEX_BYTES, MAX_DELTA_BYTES, MAX_DOCUMENT_BYTES, MAX_ENTRIES, MAX_LINE_BYTES,
        MAX_OTHER_LINES, MAX_RETIRED, MAX_SIGNATURES_BYTES,
    },
    testing::{self, TestNetwork},
};

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1_800_000_000), Duration::from_secs(60))
}

fn body(relays: u32) -> Body {
    network().body(Period(2), None, (0..relays).map(testing::entry).collect())
}

fn unsigned(body: Body) -> UnverifiedDocument {
    UnverifiedDocument::new(body, Vec::new())
}

fn read_back(body: &Body) -> Result<Body, ParseError> {
    let written = unsigned(body.clone());
    let read = UnverifiedDocument::parse(written.text(), &written.annex_text())?;
    Ok(Body::clone(read.unverified_body()))
}

fn id(number: usize) -> Fingerprint {
    Fingerprint((number as u128).to_be_bytes())
}

#[test]
fn every_kind_of_line_reads_back() {
    let (test, mut body) = (network(), body(2));
    let member = testing::member(8, &test.identities[8]);
    let (epoch, from, seat, approvals) = (Epoch(1), Period(2), Seat(8), Vec::new());
    let mut handover = Handover {
        epoch,
        from,
        seat,
        member,
        approvals,
    };
    handover.approve(test.network.id(), Seat(0), &test.identities[0]);
    body.parent = Some(DocumentId {
        period: Period(1),
        digest: Digest::of(b"parent"),
    });
    body.merge_plan = Some(MergePlan {
        before: Some(2),
        next: 2,
        highest: 3,
        ordered_from: Period(4),
    });
    body.params = [("name".parse().unwrap(), 5)].into();
    body.recommended_versions = ["0.2.0".parse().unwrap()].into();
    body.recommended_relay_versions = ["0.2.0".parse().unwrap()].into();
    body.sealing_keys = [(Seat(2), lanternway_format::PublicKey([7; 32]))].into();
    body.handovers = vec![handover.clone()];
    body.next_handover = Some(NextHandover {
        named_in: Period(1),
        handover,
    });
    body.earlier_revocations = vec![Revocation {
        seat,
        below: 2,
        since: Height(1),
    }];
    body.retired = [(id(1), 7)].into();
    body.unknown_annex_lines = vec!["weather fair".into()];
    body.entries[0].profile.standing = Standing::Leaving;
    body.entries[0].profile.contact = Some("the operator".parse().unwrap());
    body.entries[1].annex_extension = " more".parse().unwrap();
    assert_eq!(read_back(&body).as_ref(), Ok(&body));
    assert_eq!(
        body.entries[0].profile.contact.as_ref().unwrap().as_str(),
        "the operator"
    );
}

#[test]
fn a_document_of_format_1_reads_back_and_has_no_annex_and_no_unknown_lines() {
    let mut body = Body {
        format: Format::V1,
        ..body(2)
    };
    body.entries[0].idle_since = Some(Height(1));
    assert_eq!(read_back(&body).as_ref(), Ok(&body));
    let written = unsigned(body.clone());
    assert_eq!(written.annex_digest(), None);
    let later = [written.text(), &b"weather\n"[..]].concat();
    assert!(matches!(
        UnverifiedLean::parse(&later),
        Err(ParseError::Field { .. })
    ));
    body.entries[1] = body.entries[0].clone();
    assert!(matches!(read_back(&body), Err(ParseError::Spelling { .. })));
}

#[test]
fn documents_are_equal_if_their_bodies_and_signatures_are() {
    let test = network();
    let document = test.sign_by(body(1), 0..6);
    assert_eq!(document, test.sign_by(body(1), 0..6));
    assert_ne!(document, test.sign_by(body(1), 1..7));
    assert_ne!(
        document,
        unsigned(body(2)).with_signatures(document.signatures().to_vec())
    );
    assert_eq!(
        format!("{document:?}"),
        format!("document {} of period 2, 6 signatures", document.digest())
    );
    assert_eq!(
        document.annex_digest(),
        Some(Digest::of(&document.annex_text()))
    );
    assert_eq!(**test.trust().verify(document).unwrap().body(), body(1));
}

#[test]
fn a_body_joins_only_the_document_that_shows_it_and_names_its_annex() {
    let lean = UnverifiedLean::clone(&unsigned(body(1)));
    let edits: [fn(&mut Entry); 2] = [|entry| entry.weight += 1, |entry| entry.bandwidth += 1];
    for edit in edits {
        let mut other = body(1);
        edit(&mut other.entries[0]);
        assert_eq!(
            UnverifiedDocument::join(lean.clone(), other),
            Err(ParseError::OtherAnnex)
        );
    }
}

fn joins(edit: impl FnOnce(&mut Body)) -> bool {
    let mut body = body(1);
    edit(&mut body);
    UnverifiedDocument::join(UnverifiedLean::clone(&unsigned(body.clone())), body).is_ok()
}

#[test]
fn no_unknown_part_of_an_annex_can_swallow_a_known_line() {
    let with_line = |line: String| joins(|body| body.unknown_annex_lines = vec![line]);
    assert!(with_line("x".repeat(MAX_LINE_BYTES)));
    for line in [
        "entry x",
        "retired x",
        "x\nretired x",
        &"x".repeat(MAX_LINE_BYTES + 1),
    ] {
        assert!(!with_line(line.into()), "{line}");
    }
    assert!(!joins(
        |body| body.entries[0].annex_extension = "\nx".parse().unwrap()
    ));
}

#[test]
fn an_annex_has_at_most_100_000_retired_keys_and_4096_unknown_lines() {
    for excess in [0, 1] {
        let retired = (0..MAX_RETIRED + excess).map(|number| (id(number), 0));
        assert_eq!(joins(|body| body.retired = retired.collect()), excess == 0);
        let unknown_annex_lines = vec!["x".into(); MAX_OTHER_LINES + excess];
        let body = Body {
            unknown_annex_lines,
            ..body(1)
        };
        assert_eq!(
            read_back(&body).err(),
            (excess > 0).then_some(ParseError::TooLarge)
        );
        assert_eq!(joins(|other| *other = body), excess == 0);
    }
}

#[test]
fn a_document_has_at_most_32_voters_and_4096_lines_before_its_entries() {
    for (format, excess) in [
        (Format::V1, 0),
        (Format::V1, 1),
        (Format::V2, 0),
        (Format::V2, 1),
    ] {
        let mut body = Body { format, ..body(2) };
        let voters = vec![Seat(0); 32 + excess];
        assert_eq!(
            read_back(&Body {
                voters,
                ..body.clone()
            })
            .is_ok(),
            excess == 0
        );
        let lines = unsigned(body.clone())
            .text()
            .split_inclusive(|byte| *byte == b'\n')
            .count()
            - 2;
        let params = (lines..MAX_OTHER_LINES + excess)
            .map(|number| (format!("p{number}").parse().unwrap(), 1));
        body.params = params.collect();
        assert_eq!(
            read_back(&body).err(),
            (excess > 0).then_some(ParseError::TooLarge)
        );
    }
}

#[test]
fn a_line_after_an_entry_is_unknown_or_refused_by_its_number() {
    let text = [unsigned(body(1)).text(), &b"height 1\n"[..]].concat();
    let cause = UnverifiedLean::parse(&text).unwrap_err().to_string();
    assert!(
        cause.contains("expected an entry or a signature"),
        "{cause}"
    );
}

/// Any server can send such lines in a delta's header. A parser that went over an entry's earlier
/// lines again for each new one would need many minutes for these.
#[test]
fn an_entry_is_followed_by_up_to_4096_bytes_of_lines_and_each_is_read_once() {
    let mut body = body(1000);
    let lines = "\nx".repeat(MAX_LINE_BYTES / 2);
    let extension: lanternway_format::Extension = lines.parse().unwrap();
    (body.entries.iter_mut()).for_each(|entry| entry.extension = extension.clone());
    assert!(read_back(&body).unwrap() == body);

    let text = String::from_utf8(unsigned(body).text().to_vec()).unwrap();
    let longer = text.replacen("\nx\nrelay", "\nxx\nrelay", 1);
    let refusal = UnverifiedLean::parse(longer.as_bytes());
    assert!(matches!(refusal, Err(ParseError::Field { .. })));
}

#[test]
#[ignore = "long"]
fn the_largest_list_has_250_000_entries() {
    for format in [Format::V1, Format::V2] {
        let mut body = Body {
            format,
            entries: vec![testing::entry(0); MAX_ENTRIES + 1],
            ..body(0)
        };
        for (number, entry) in body.entries.iter_mut().enumerate() {
            entry.profile.identity = PublicKey([0; 32]);
            entry.profile.identity.0[..16].copy_from_slice(&id(number).0);
        }
        let text = unsigned(body).text().clone();
        // The refusal comes with the last entry, so a fault just before that is found first.
        let last = text[..text.len() - 1]
            .iter()
            .rposition(|byte| *byte == b'\n')
            .unwrap();
        assert_eq!(
            UnverifiedLean::parse(&text).err(),
            Some(ParseError::TooLarge)
        );
        assert_eq!(
            UnverifiedLean::parse(&text[..last + 2]).err(),
            Some(ParseError::Truncated)
        );
    }
}

#[test]
fn a_text_is_read_up_to_48_mib_and_a_delta_can_hold_both() {
    assert_eq!(
        [MAX_DOCUMENT_BYTES, MAX_ANNEX_BYTES, MAX_DELTA_BYTES],
        [48 << 20, 48 << 20, 96 << 20]
    );
    for excess in [0, 1] {
        let mut text = vec![0; (48 << 20) + excess];
        text[..2].fill(b'\n');
        let is_too_large = |error| error == Some(ParseError::TooLarge);
        assert_eq!(is_too_large(UnverifiedLean::parse(&text).err()), excess > 0);
        let lean = UnverifiedLean::new(body(0).lean(), Digest::of(&text), Vec::new());
        assert_eq!(is_too_large(lean.with_annex(&text).err()), excess > 0);
        let line = "x".repeat(text.len() - "lanternway-annex 2\n\n".len());
        let body = Body {
            unknown_annex_lines: vec![line],
            ..body(0)
        };
        assert_eq!(
            is_too_large(UnverifiedDocument::join(lean, body).err()),
            excess > 0
        );
    }
}

#[test]
fn a_descriptor_is_read_up_to_2048_bytes_and_a_receipt_up_to_16_kib() {
    let descriptor = |bytes| SignedDescriptor::parse(vec![0; bytes].into()).unwrap_err();
    assert_eq!(
        [2048, 2049].map(descriptor),
        [DescriptorError::Version(0), DescriptorError::TooLarge(2049)]
    );
    let receipt = |bytes| Receipt::parse(&vec![0; bytes]).unwrap_err();
    assert_eq!(
        [16_384, 16_385].map(receipt),
        [
            binary::BinaryError::Version(0).into(),
            ReceiptError::TooLarge
        ]
    );
}

#[test]
fn a_receipt_covers_each_descriptor_that_its_mask_selects() {
    let descriptors = Vec::from_iter((0..3).map(|number| Digest::of(&[number])));
    let batch = BatchHeader {
        epoch: Epoch(0),
        origin: Seat(0),
        period: Period(1),
        height: Default::default(),
        descriptors: descriptors.clone(),
    };
    let receipt = Receipt {
        batch,
        mask: 0b101,
        stamps: Vec::new(),
    };
    assert_eq!(
        [0, 1, 2].map(|index| receipt.covers(descriptors[index])),
        [true, false, true]
    );
}

#[test]
fn the_start_of_a_sealed_value_can_be_read_alone() {
    assert_eq!(binary::peek(&binary::seal(&(7_u8, "rest"))), Some(7_u8));
}

#[test]
fn a_batch_and_a_stamp_are_dated_at_most_six_periods_early() {
    let endorsement = network().sign_by(body(0), [0]).signatures()[0];
    let batch = |period| BatchHeader {
        epoch: Epoch(0),
        origin: Seat(0),
        period: Period(period),
        height: Height(20),
        descriptors: Vec::new(),
    };
    for (period, is_backdated) in [(13, true), (14, false), (21, false)] {
        let stamp = Stamp {
            from: Period(period),
            endorsement,
        };
        assert_eq!(stamp.is_backdated(&batch(20)), is_backdated);
    }
}

#[test]
fn the_longest_signature_lines_of_the_largest_committee_have_room() {
    let (document, mut longest) = (
        unsigned(body(0)),
        network().sign_by(body(0), [0]).signatures()[0],
    );
    let key = &mut longest.certificate;
    (key.serial, key.revokes_below, key.from, key.until) = (u32::MAX, u32::MAX, u64::MAX, u64::MAX);
    longest.seat = Seat(31);
    let signed = document.with_signatures(vec![longest; 32]);
    assert!(signed.text().len() - document.text().len() <= MAX_SIGNATURES_BYTES);
}
