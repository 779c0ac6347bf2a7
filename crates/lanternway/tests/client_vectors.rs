//! The test vectors of `docs/formats/document.md`, which the Python verifier is also run on.
//!
//! They are rebuilt here from seeds, so that a change to a signed format fails a test.
//! `LANTERNWAY_WRITE_VECTORS=1` writes them anew.

#[path = "support/odd.rs"]
mod odd;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use lanternway_client::Client;
use lanternway_files::config;
use lanternway_format::testing::{TestNetwork, entry, key, member, signer};
use lanternway_format::{
    Body, Document, Epoch, Flags, Handover, Height, KeyCertificate, Period, PublicKey, Role, Seat,
    Timestamp, UnknownLine, UnverifiedDocument,
};
use serde::Deserialize;

use odd::{Oddity, approve_oddly, sign_oddly};

#[derive(Deserialize)]
struct Cases {
    case: Vec<Case>,
}

#[derive(Deserialize)]
struct Case {
    file: String,
    at: String,
    digest: Option<String>,
}

#[test]
fn this_release_writes_the_committed_vectors() {
    let test = founders();
    let documents = documents(&test)
        .into_iter()
        .map(|(name, document)| (name, document.text().to_vec()));
    let parent = test.sign(test.body(Period(1), None, Vec::new()));
    let annex = test.sign(example(&test, Period(2), &parent)).annex_text();
    let network = test.network.file().to_toml().into_bytes();
    for (name, bytes) in documents.chain([
        ("network.toml", network),
        ("six-signatures.txt.annex", annex),
    ]) {
        if std::env::var_os("LANTERNWAY_WRITE_VECTORS").is_some() {
            fs::write(vector(name), &bytes).unwrap();
        }
        assert!(
            fs::read(vector(name)).unwrap() == bytes,
            "{name} has changed"
        );
    }
}

#[test]
fn verify_gives_each_vector_its_verdict() {
    for case in config::read_toml::<Cases>(&vector("cases.toml"))
        .unwrap()
        .case
    {
        let output = Command::new(env!("CARGO_BIN_EXE_lanternway"))
            .current_dir(vector(""))
            .args([
                "verify",
                "--json",
                "--network",
                "network.toml",
                "--at",
                &case.at,
                &case.file,
            ])
            .output()
            .unwrap();
        let json: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(
            json["digest"].as_str(),
            case.digest.as_deref(),
            "{} at {}: {json}",
            case.file,
            case.at
        );
        assert_eq!(output.status.code(), Some(case.digest.is_none().into()));
    }
}

#[test]
fn a_stored_document_keeps_the_signature_rule_of_its_format() {
    let stored = UnverifiedDocument::parse(&fs::read(vector("format-1-odd.txt")).unwrap(), &[]);
    assert!(founders().trust().verify(stored.unwrap()).is_ok());
}

#[test]
fn verify_refuses_a_signed_document_whose_parts_line_is_false() {
    let output = Command::new(env!("CARGO_BIN_EXE_lanternway"))
        .current_dir(vector(""))
        .args("verify --network network.toml --at 2027-01-01T00:06:30Z false-parts.txt".split(' '))
        .output()
        .unwrap();
    let cause = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(cause.contains("its `parts` line is false"), "{cause}");
}

#[test]
fn an_odd_approval_counts_in_a_document_but_not_on_a_new_hand_over() {
    let test = founders();
    let chain = with_odd_approval(&test, &replace_five(&test).1);
    assert!(test.trust().extended_as_recorded(&chain).is_ok());
    assert!(test.trust().extended(&chain).is_err());
}

#[test]
fn a_state_folder_of_the_first_release_opens() {
    let state = tempfile::tempdir().unwrap();
    fs::copy(vector("format-1.txt"), state.path().join("document-2")).unwrap();
    let network = lanternway_files::read_network(&vector("network.toml")).unwrap();
    let now = network.schedule().valid_after(Period(2));
    let client = Client::builder(network)
        .in_memory()
        .state_dir(state.path())
        .clock(move || now)
        .build()
        .unwrap();
    assert_eq!(client.directory().unwrap().relays().unwrap().count(), 2);
}

fn vector(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../verifier/vectors")
        .join(name)
}

fn founders() -> TestNetwork {
    TestNetwork::new(
        "2027-01-01T00:00:00Z".parse().unwrap(),
        Duration::from_secs(60),
    )
}

fn documents(test: &TestNetwork) -> Vec<(&'static str, UnverifiedDocument)> {
    let parent = test.sign(test.body(Period(1), None, Vec::new()));
    let body = || example(test, Period(2), &parent);

    let mut revoked = body();
    revoked.keys[0].certificate = signer(&test.identities[0], 2, 2).certificate;
    (revoked.keys[0].revoked_below, revoked.keys[0].revoked_since) = (2, Height(2));
    let mut rotated = test.clone();
    rotated.signers[0] = signer(&test.identities[0], 2, 2);
    let mut lapsed = test.clone();
    let span = Timestamp(0)..test.network.schedule().valid_after(Period(2));
    lapsed.signers[0].certificate = KeyCertificate::issue(
        &test.identities[0],
        test.signers[0].key.public(),
        1,
        0,
        span,
    );

    let (successors, chain) = replace_five(test);
    let after = |handovers: Vec<Handover>, period| Body {
        handovers,
        ..example(&successors, Period(period), &parent)
    };
    let mut unapproved = chain.clone();
    unapproved[4].approvals.pop();
    let odd = |oddity| sign_oddly(test, test.sign_by(body(), 1..7), oddity);
    let mut format_1 =
        UnverifiedDocument::parse(&fs::read(vector("format-1.txt")).unwrap(), &[]).unwrap();
    format_1 = sign_oddly(
        test,
        format_1.with_signatures(format_1.signatures()[1..].to_vec()),
        Oddity::MixedPoint,
    );
    vec![
        ("odd-mixed-point.txt", odd(Oddity::MixedPoint)),
        ("odd-small-point.txt", odd(Oddity::SmallPoint)),
        ("odd-small-key.txt", odd(Oddity::SmallKey)),
        ("odd-mixed-key.txt", odd(Oddity::MixedKey)),
        ("odd-large-scalar.txt", odd(Oddity::LargeScalar)),
        ("format-1-odd.txt", format_1),
        (
            "unknown-parts.txt",
            test.sign_by(with_unknown_parts(body()), 0..6),
        ),
        ("nine-signatures.txt", test.sign_by(body(), 0..9)),
        ("six-signatures.txt", test.sign_by(body(), 3..9)),
        ("five-signatures.txt", test.sign_by(body(), 4..9)),
        ("rotated-key.txt", rotated.sign_by(revoked.clone(), 0..6)),
        ("revoked-key.txt", test.sign_by(revoked, 0..6)),
        ("lapsed-key.txt", lapsed.sign_by(body(), 0..6)),
        (
            "handover.txt",
            successors.sign_by(after(chain.clone(), 7), 0..6),
        ),
        (
            "handover-odd-approval.txt",
            successors.sign_by(after(with_odd_approval(test, &chain), 7), 0..6),
        ),
        (
            "handover-too-early.txt",
            successors.sign_by(after(chain.clone(), 6), 0..6),
        ),
        (
            "handover-five-approvals.txt",
            successors.sign_by(after(unapproved, 7), 0..6),
        ),
        (
            "handover-retired-signers.txt",
            test.sign_by(after(chain, 7), 0..6),
        ),
    ]
}

fn with_odd_approval(test: &TestNetwork, chain: &[Handover]) -> Vec<Handover> {
    let (mut chain, statement) = (chain.to_vec(), chain[0].statement(test.network.id()));
    let (seat, signature) = &mut chain[0].approvals[0];
    *signature = approve_oddly(&test.identities[seat.index()], &statement);
    chain
}

/// A body with every kind of line but a hand-over.
fn example(test: &TestNetwork, period: Period, parent: &Document) -> Body {
    let [mut guard, mut exit, mut idle, mut cache] = [1, 2, 3, 4].map(entry);
    guard.flags |= Flags::FAST | Flags::GUARD | Flags::STABLE;
    guard.profile.ipv6 = Some("[2001:db8::1]:9001".parse().unwrap());
    guard.second_confirmed = true;
    exit.flags |= Flags::EXIT;
    exit.profile.policy = "accept:80,443,8000-8999".parse().unwrap();
    exit.profile.family = Some(key("family", 1).public());
    guard.profile.family = exit.profile.family;
    (idle.flags, idle.idle_since) = (Flags::VALID, Some(Height(2)));
    (cache.profile.role, cache.profile.onion_key) = (Role::Cache, PublicKey([4; 32]));
    cache.profile.nickname = "cache4".parse().unwrap();
    let mut body = test.body(period, Some(parent), vec![guard, exit, idle, cache]);
    body.params.insert("max-per-ipv4".parse().unwrap(), 8);
    body.recommended_versions.insert("0.1.0".parse().unwrap());
    body
}

/// A line, a flag and a field of some later release.
fn with_unknown_parts(mut body: Body) -> Body {
    body.unknown_lines.push(UnknownLine {
        after: 3,
        text: "weather fair".into(),
    });
    let flags = body.entries[0].flags;
    body.entries[0].extension = format!("{flags},Watchful pq=AAAA").parse().unwrap();
    body
}

/// Replaces seats 0 to 4 one at a time, from periods 3 to 7, so that most authorities are new.
fn replace_five(test: &TestNetwork) -> (TestNetwork, Vec<Handover>) {
    let (mut test, mut chain) = (test.clone(), Vec::new());
    for seat in 0..5u8 {
        let number = 9 + u64::from(seat);
        let identity = key("authority", number);
        let mut handover = Handover {
            epoch: Epoch(u32::from(seat) + 1),
            from: Period(u64::from(seat) + 3),
            seat: Seat(seat),
            member: member(number, &identity),
            approvals: Vec::new(),
        };
        for (approver, identity) in (0..6).zip(&test.identities) {
            handover.approve(test.network.id(), Seat(approver), identity);
        }
        test.signers[usize::from(seat)] = signer(&identity, 1, 0);
        test.identities[usize::from(seat)] = identity;
        chain.push(handover);
    }
    (test, chain)
}
