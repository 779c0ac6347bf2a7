//! What the fuzz targets share: a small network, valid inputs, and checks on a decoded document.

pub mod run;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::LazyLock,
    time::Duration,
};

use lanternway_format::{
    Body, Document, Entry, Epoch, Flags, Format, Handover, Height, KeyCertificate, Period, Role,
    Seat, SecretKey, SignedDescriptor, Signer, Timestamp, UnknownLine, UnverifiedDocument,
    UnverifiedLean,
    testing::{self, TestNetwork},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _},
    runtime::{Builder, Runtime},
};

pub const GENESIS: Timestamp = Timestamp(1_700_000_000_000);
pub const SEATS: u8 = 4;

/// A network in which the fuzzer holds every key.
pub static OPEN: LazyLock<TestNetwork> = LazyLock::new(|| network(|_| true));

/// One in which it holds none. Only here can a target check that nothing passes but what was signed.
pub static CLOSED: LazyLock<TestNetwork> = LazyLock::new(|| network(|_| false));

/// Runs servers only while an input is being tried.
pub static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

/// Three successive documents of [`OPEN`], which between them have every kind of line and field.
pub static DOCUMENTS: LazyLock<[Document; 3]> = LazyLock::new(|| {
    let first = OPEN.sign(OPEN.body(Period(1), None, (0..12).map(entry).collect()));
    let mut body = OPEN.body(Period(2), Some(&first), (2..20).map(entry).collect());
    body.params.insert("max-per-ipv4".parse().unwrap(), 4);
    body.recommended_versions.insert("0.2.0".parse().unwrap());
    for (index, entry) in body.entries.iter_mut().enumerate().step_by(2) {
        let other = self::entry(index as u32 + 31);
        (entry.flags, entry.weight, entry.idle_since) =
            (other.flags, other.weight, other.idle_since);
        let identity = entry.profile.identity;
        entry.profile = other.profile;
        (entry.profile.identity, entry.profile.revision) = (identity, 7);
    }
    let later = &mut body.entries[1];
    later.extension = format!("{},Later x=1\nx-line", later.flags)
        .replace("-,", "")
        .parse()
        .unwrap();
    later.annex_extension = " y=2".parse().unwrap();
    later.profile.contact = "an operator".parse().ok();
    body.unknown_lines.push(UnknownLine {
        after: 4,
        text: "x-later 1".into(),
    });
    body.unknown_annex_lines.push("x-later 2".into());
    body.retired.insert(open_key("retired", 0).public().id(), 9);
    let second = OPEN.sign(body);
    let mut body = OPEN.body(Period(3), Some(&second), (5..8).map(entry).collect());
    body.handovers.push(handover(&OPEN));
    [first, second, OPEN.sign(body)]
});

/// Four authorities with a quorum of three. The fuzzer holds the keys of the open seats.
pub fn network(is_open: impl Fn(u8) -> bool) -> TestNetwork {
    let key = |label: &str, seat: u8| match is_open(seat) {
        true => open_key(label, seat),
        false => testing::key(label, seat.into()),
    };
    let identities: Vec<_> = (0..SEATS).map(|seat| key("identity", seat)).collect();
    let founded = TestNetwork::with(GENESIS, Duration::from_secs(60), |file| {
        let members = (0..).zip(&identities);
        file.authorities = members
            .map(|(seat, key)| testing::member(seat, key))
            .collect();
        (file.quorum, file.liars) = (3, 1);
    });
    let signer = |(seat, identity): (u8, &SecretKey)| {
        let (key, always) = (key("signing", seat), Timestamp(0)..Timestamp(2 * GENESIS.0));
        let certificate = KeyCertificate::issue(identity, key.public(), 1, 0, always);
        Signer {
            identity: identity.public(),
            key,
            certificate,
        }
    };
    TestNetwork {
        signers: (0..).zip(&identities).map(signer).collect(),
        identities,
        ..founded
    }
}

pub fn open_key(label: &str, number: u8) -> SecretKey {
    let mut seed = testing::key(label, number.into()).expose_seed();
    seed[..4].copy_from_slice(b"open");
    SecretKey::from_seed(seed)
}

/// Seat 1 moves to another address from period 3.
pub fn handover(network: &TestNetwork) -> Handover {
    let mut member = testing::member(1, &network.identities[1]);
    member.peer = "127.0.0.1:2".into();
    let mut handover = Handover {
        epoch: Epoch(1),
        from: Period(3),
        seat: Seat(1),
        member,
        approvals: Vec::new(),
    };
    for (seat, identity) in (0..).zip(&network.identities) {
        handover.approve(network.network.id(), Seat(seat), identity);
    }
    handover
}

fn entry(number: u32) -> Entry {
    let mut entry = testing::entry(number);
    let profile = &mut entry.profile;
    if number % 2 == 1 {
        profile.ipv6 = Some(
            format!("[2001:db8:{}::{number}]:443", number % 3)
                .parse()
                .unwrap(),
        );
        profile.policy = "accept:80,443,8000-8999".parse().unwrap();
    }
    match number % 6 {
        1 => profile.ipv4 = None,
        2 | 3 => profile.family = Some(testing::key("family", (number / 6).into()).public()),
        4 => (profile.role, profile.onion_key) = (Role::Cache, Default::default()),
        _ => {}
    }
    entry.weight = number * number * 100;
    entry.flags = Flags::from_bits_truncate((number * 37) as u8);
    entry.idle_since = (!entry.flags.contains(Flags::RUNNING)).then_some(Height::FIRST);
    entry
}

/// The upload of a relay whose keys the fuzzer holds.
pub fn descriptor(network: &TestNetwork, number: u8) -> SignedDescriptor {
    let key = open_key("relay", number);
    let mut descriptor = testing::descriptor(number.into(), GENESIS);
    descriptor.profile = entry(number.into()).profile;
    descriptor.profile.identity = key.public();
    descriptor.profile.revision = lanternway_format::revision::at(GENESIS);
    if descriptor.profile.family.is_some() {
        descriptor.join_family(&network.network, &open_key("family", 0));
    }
    descriptor.sign(&network.network, &key)
}

/// Checks that a document's text says just what its fields do, and that it travels unchanged.
pub fn check_document(document: &UnverifiedDocument) {
    let parsed = UnverifiedDocument::parse(document.text(), &document.annex_text())
        .expect("its text parses");
    assert_eq!(parsed.unverified_body(), document.unverified_body());
    assert_eq!(parsed.signatures(), document.signatures());
    let written = UnverifiedDocument::new(
        parsed.unverified_body().clone(),
        parsed.signatures().to_vec(),
    );
    assert_eq!(written.text(), document.text(), "a second spelling");
    assert_eq!(written.digest(), document.digest());
    for base in [None, Some(&**DOCUMENTS[0].body())] {
        let delta = lanternway_codec::encode(base, document);
        let rebuilt = lanternway_codec::decode(base, &delta).expect("its delta decodes");
        assert_eq!(rebuilt.text(), document.text());
    }
}

/// The same for a document without its annex.
pub fn check_lean(document: &UnverifiedLean) {
    let parsed = UnverifiedLean::parse(document.text()).expect("its text parses");
    assert_eq!(parsed.unverified_body(), document.unverified_body());
    assert_eq!(parsed.annex_digest(), document.annex_digest());
    for base in [None, Some(&**DOCUMENTS[1])] {
        let delta = lanternway_codec::encode_lean(base, document);
        let rebuilt = lanternway_codec::decode_lean(base, &delta).expect("its delta decodes");
        assert_eq!(rebuilt.text(), document.text());
    }
}

/// The first of [`DOCUMENTS`] as format 1 has it.
pub fn format_1() -> UnverifiedDocument {
    let body = Body {
        format: Format::V1,
        ..Body::clone(DOCUMENTS[0].body())
    };
    UnverifiedDocument::new(body, DOCUMENTS[0].signatures().to_vec())
}

/// Puts these bytes in the process's scratch folder, which holds nothing else under that name.
pub fn scratch_file(name: &str, content: &[u8]) -> PathBuf {
    static FOLDER: LazyLock<tempfile::TempDir> = LazyLock::new(|| tempfile::tempdir().unwrap());
    let path = FOLDER.path().join(name);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(&path, content).unwrap();
    path
}

/// Writes all the input, and reads until the server hangs up. It may do so at any point.
pub async fn exchange(mut stream: impl AsyncRead + AsyncWrite + Unpin, input: &[u8]) -> Vec<u8> {
    let mut reply = Vec::new();
    let _ = stream.write_all(input).await;
    let _ = stream.shutdown().await;
    let _ = stream.read_to_end(&mut reply).await;
    reply
}

/// Writes a target's valid inputs into the corpus that `cargo fuzz run` gives it.
pub fn seed(target: &str, inputs: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(target);
    fs::create_dir_all(&folder).unwrap();
    for (number, input) in inputs.into_iter().enumerate() {
        fs::write(folder.join(format!("seed-{number}")), input).unwrap();
    }
}
