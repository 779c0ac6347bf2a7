use std::time::Duration;

use lanternway_format::{
    BatchHeader, DescriptorError, Digest, EndorsementError, Epoch, Height, MAX_DESCRIPTOR_BYTES,
    Period, PublicKey, Receipt, ReceiptError, Revoked, Seat, Signature, SignedDescriptor, Stamp,
    Timestamp,
    admission::{self, AdmissionError, MAX_DATE_ERROR},
    testing::{self, TestNetwork},
};

const GENESIS: Timestamp = Timestamp(1_800_000_000_000);

fn network() -> TestNetwork {
    TestNetwork::new(GENESIS, Duration::from_secs(60))
}

fn read(text: &str) -> Vec<u8> {
    hex::decode(text.split_whitespace().collect::<String>()).unwrap()
}

fn descriptor(test: &TestNetwork) -> SignedDescriptor {
    testing::descriptor(1, GENESIS).sign(&test.network, &testing::key("relay", 1))
}

fn receipt(test: &TestNetwork, stamps: u8) -> Receipt {
    let descriptors = vec![Digest::of(b"not certified"), descriptor(test).digest()];
    let batch = BatchHeader {
        epoch: Epoch(0),
        origin: Seat(0),
        period: Period(2),
        height: Height(1),
        descriptors,
    };
    let selection = BatchHeader::selection(batch.digest(), 0b10);
    let stamp = |seat: u8| {
        let from = Period(2 + u64::from(seat == 3));
        Stamp {
            from,
            endorsement: test.signers[usize::from(seat)].endorse(
                Seat(seat),
                &Stamp::statement(&test.network, selection, from),
            ),
        }
    };
    Receipt {
        batch,
        mask: 0b10,
        stamps: (0..stamps).map(stamp).collect(),
    }
}

#[test]
fn the_committed_vectors_are_what_we_write_and_still_verify() {
    let test = network();
    let (upload, reply) = (
        read(include_str!("vectors/descriptor.hex")),
        read(include_str!("vectors/receipt.hex")),
    );
    assert_eq!(
        (&upload[..], &reply),
        (
            &descriptor(&test).bytes()[..],
            &receipt(&test, 6).to_bytes()
        )
    );
    let upload = SignedDescriptor::parse(upload.into()).unwrap();
    assert_eq!(upload.verify(&test.network), Ok(()));
    assert_eq!(
        Receipt::parse(&reply)
            .unwrap()
            .verify(&test.trust(), upload.digest()),
        Ok(Period(3))
    );
}

#[test]
fn five_stamps_or_an_uncertified_slot_are_no_receipt() {
    let test = network();
    assert_eq!(
        receipt(&test, 5).verify(&test.trust(), descriptor(&test).digest()),
        Err(EndorsementError::NoQuorum(6).into())
    );
    assert_eq!(
        receipt(&test, 6).verify(&test.trust(), Digest::of(b"not certified")),
        Err(ReceiptError::OtherDescriptor)
    );
}

#[test]
fn a_descriptor_is_good_for_one_network_and_names_no_family_without_its_consent() {
    let (test, other) = (
        network(),
        TestNetwork::new(GENESIS, Duration::from_secs(30)),
    );
    let mut member = testing::descriptor(1, GENESIS);
    member.join_family(&test.network, &testing::key("family", 1));
    let mut impostor = testing::descriptor(2, GENESIS);
    (impostor.profile.family, impostor.family_proof) = (member.profile.family, member.family_proof);
    let member = member.sign(&test.network, &testing::key("relay", 1));
    let impostor = impostor.sign(&test.network, &testing::key("relay", 2));
    let verdicts =
        SignedDescriptor::verify_each(&[&member, &impostor, &descriptor(&other)], &test.network);
    assert_eq!(
        verdicts,
        [
            Ok(()),
            Err(DescriptorError::Signature),
            Err(DescriptorError::Signature)
        ]
    );
    let large = SignedDescriptor::parse(vec![1; MAX_DESCRIPTOR_BYTES + 1].into());
    assert_eq!(
        large,
        Err(DescriptorError::TooLarge(MAX_DESCRIPTOR_BYTES + 1))
    );
}

#[test]
fn the_date_may_be_two_hours_off_and_no_more() {
    let (test, descriptor) = (network(), testing::descriptor(1, GENESIS));
    let late = GENESIS + MAX_DATE_ERROR;
    assert_eq!(admission::check(&descriptor, &test.network, late), Ok(()));
    let now = Timestamp(late.0 + 1);
    assert_eq!(
        admission::check(&descriptor, &test.network, now),
        Err(AdmissionError::Date {
            published: GENESIS,
            now
        })
    );
}

#[test]
fn only_a_test_network_admits_private_addresses() {
    let real = TestNetwork::with(GENESIS, Duration::from_secs(60), |file| {
        file.test_network = false
    });
    for private in [
        "127.0.0.1:1",
        "10.0.0.1:1",
        "100.64.0.1:1",
        "169.254.0.1:1",
        "192.0.2.1:1",
        "[::1]:1",
        "[fd00::1]:1",
        "[::ffff:10.0.0.1]:1",
    ] {
        let address = private.parse().unwrap();
        assert!(
            admission::may_dial(address, &network().network)
                && !admission::may_dial(address, &real.network),
            "{private}"
        );
    }
    for public in ["100.128.0.1:1", "[2400::1]:1"] {
        assert!(
            admission::may_dial(public.parse().unwrap(), &real.network),
            "{public}"
        );
    }
}

#[test]
fn a_stored_descriptor_and_receipt_of_version_1_still_verify() {
    let test = network();
    let upload = SignedDescriptor::parse(read(include_str!("vectors/descriptor-v1.hex")).into());
    let upload = upload.unwrap();
    assert_eq!(upload.verify(&test.network), Ok(()));
    assert_eq!(upload.descriptor(), descriptor(&test).descriptor());
    let receipt = Receipt::parse(&read(include_str!("vectors/receipt-v1.hex"))).unwrap();
    assert_eq!(
        receipt.verify(&test.trust(), upload.digest()),
        Ok(Period(3))
    );
}

#[test]
fn a_tunnel_is_admitted_as_a_second_address_only_and_is_never_dialled() {
    let real = TestNetwork::with(GENESIS, Duration::from_secs(60), |file| {
        file.test_network = false
    });
    let check = |ipv4: Option<&str>, ipv6: &str| {
        let mut descriptor = testing::descriptor(1, GENESIS);
        descriptor.profile.ipv4 = ipv4.map(|address| address.parse().unwrap());
        descriptor.profile.ipv6 = Some(ipv6.parse().unwrap());
        assert!(!admission::may_dial(ipv6.parse().unwrap(), &real.network));
        admission::check(&descriptor, &real.network, GENESIS).is_ok()
    };
    assert!(
        check(Some("100.128.0.1:1"), "[2002::1]:1") && check(Some("100.128.0.1:1"), "[2001::1]:1")
    );
    assert!(!check(None, "[2002::1]:1") && !check(Some("100.128.0.1:1"), "[fd00::1]:1"));
}

#[test]
fn one_stamp_counts_only_in_its_signers_seat() {
    let test = network();
    let statement = Stamp::statement(&test.network, Digest::default(), Period(1));
    let counts = |seat| {
        let signed = test.signers[0].endorse(Seat(seat), &statement);
        (test
            .trust()
            .check(Epoch(0), Revoked::ByNow, [(statement, &signed)]))
        .is_ok()
    };
    assert_eq!([0, 1].map(counts), [true, false]);
}

#[test]
fn a_descriptor_knows_its_version_and_goes_by_revision_and_then_by_the_smaller_digest() {
    let old = SignedDescriptor::parse(read(include_str!("vectors/descriptor-v1.hex")).into());
    let new = descriptor(&network());
    assert_eq!(
        [old.unwrap().is_version_1(), new.is_version_1()],
        [true, false]
    );
    let revision = new.profile().revision.into();
    assert_eq!(
        new.precedence(),
        (revision, std::cmp::Reverse(new.digest()))
    );
}

#[test]
fn nobody_signs_a_descriptor_or_joins_a_family_without_a_secret_key() {
    let test = network();
    // By ZIP 215, the neutral point and a zero are a signature on anything under a key of small order.
    let mut forged = Signature([0; 64]);
    forged.0[0] = 1;
    let (neutral, of_order_4) = (*forged.0.first_chunk().unwrap(), [0; 32]);
    for key in [neutral, of_order_4].map(PublicKey) {
        let [mut own, mut member] = [1, 1].map(|number| testing::descriptor(number, GENESIS));
        own.profile.identity = key;
        (member.profile.family, member.family_proof) = (Some(key), Some(forged));
        let own = own.sign_with(&test.network, |_| forged);
        let member = member.sign(&test.network, &testing::key("relay", 1));
        let refusal = || Err(DescriptorError::Signature);
        assert_eq!(
            SignedDescriptor::verify_each(&[&own, &member, &descriptor(&test)], &test.network),
            [refusal(), refusal(), Ok(())]
        );
    }
}
