use std::{sync::Arc, time::Duration};

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Epoch, Handover, Seat};
use lanternway_net::Clock;

use super::*;
use crate::Config;

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

/// The authority of seat 0, with an empty folder of keys.
struct Operator {
    net: TestNetwork,
    state: Arc<State>,
    folder: KeyFolder,
    dir: tempfile::TempDir,
}

impl Operator {
    fn new() -> Self {
        let net = TestNetwork::new(Clock::system().now(), Duration::from_secs(60));
        let (dir, port) = (tempfile::tempdir().unwrap(), "127.0.0.1:9".parse().unwrap());
        let config = Config::new(
            "network".into(),
            dir.path().into(),
            "data".into(),
            port,
            port,
        );
        let signer = net.signers[0].clone();
        Self {
            state: State::new(net.network.clone(), signer, config, Clock::system()),
            folder: KeyFolder::new(dir.path().into()),
            net,
            dir,
        }
    }

    /// Adds the key that a machine makes when its clock reads `then` and it remembers no other.
    fn add_key_made_at(&self, then: Timestamp, revokes: bool) -> KeyCertificate {
        let (identity, serial) = (&self.net.identities[0], then.as_secs() as u32);
        let below = if revokes { serial } else { 0 };
        let mut signer = testing::signer(identity, serial, below);
        let key = signer.key.public();
        signer.certificate = KeyCertificate::issue(identity, key, serial, below, then..then + YEAR);
        Keyring::new(self.dir.path()).add_signer(&signer).unwrap();
        signer.certificate
    }

    fn add_handover(&self, epoch: u32) -> Handover {
        let handover = Handover {
            epoch: Epoch(epoch),
            from: Period(9 * u64::from(epoch)),
            seat: Seat(2),
            member: testing::member(9, &testing::key("newcomer", 9)),
            approvals: Vec::new(),
        };
        Keyring::new(self.dir.path())
            .add_past_handover(&self.net.network, &handover)
            .unwrap();
        handover
    }

    /// Gives it a document that lists this key, and revokes the serials below that one.
    fn publish(&self, certificate: KeyCertificate, revoked_below: u32) -> Trust {
        let mut body = self.net.body(Period(1), None, Vec::new());
        body.keys[0].certificate = certificate;
        body.keys[0].revoked_below = revoked_below;
        let mut trust = self.net.trust();
        let document = trust.verify(self.net.sign_by(body, 1..9)).unwrap();
        trust.learn(&document);
        self.state.list.send_replace(Some(document.body().clone()));
        trust
    }

    fn poll_keys(&mut self, trust: &Trust) -> Result<(), FileError> {
        self.folder.poll_signers(&self.state, trust)?;
        self.folder.poll_revocations(&self.state, trust)
    }

    /// What it has given to the protocol since the last call.
    fn given(&self) -> Vec<Input> {
        let next = || self.state.inbox.pop(Duration::ZERO).ok().flatten();
        std::iter::from_fn(next)
            .flat_map(|item| item.inputs)
            .collect()
    }
}

#[test]
fn a_usable_key_is_used_though_one_that_is_not_has_a_higher_serial() {
    let mut operator = Operator::new();
    let now = operator.state.clock.now();
    operator.add_key_made_at(now + YEAR, false);
    let usable = operator.add_key_made_at(now - YEAR / 2, false);
    operator.poll_keys(&operator.net.trust()).unwrap();

    assert_eq!(operator.state.signer.borrow().certificate, usable);
    let is_it = |input: &Input| matches!(input, Input::NewKey(key) if key.certificate == usable);
    assert!(operator.given().iter().any(is_it));
}

#[test]
fn a_revocation_from_a_clock_that_was_behind_is_reported_though_a_document_records_it() {
    let mut operator = Operator::new();
    let now = operator.state.clock.now();
    let in_use = operator.add_key_made_at(now - YEAR / 2, false);
    let before = operator.publish(in_use, 0);
    operator.poll_keys(&before).unwrap();

    let revocation = operator.add_key_made_at(now - 2 * YEAR, true);
    let assert_reported = |outcome: Result<(), FileError>| {
        assert!(
            outcome
                .unwrap_err()
                .to_string()
                .contains("has not taken effect")
        );
    };
    assert_reported(operator.poll_keys(&before));
    let after = operator.publish(in_use, revocation.serial);
    assert_reported(operator.poll_keys(&after));
}

#[test]
fn a_recorded_revocation_is_no_news_at_a_start_though_a_later_key_does_not_repeat_it() {
    let mut operator = Operator::new();
    let now = operator.state.clock.now();
    let revocation = operator.add_key_made_at(now - YEAR / 2, true);
    let renewed = operator.add_key_made_at(now - YEAR / 4, false);
    operator.publish(renewed, revocation.serial);
    // The protocol has yet to say what it has learned from that document.
    operator.poll_keys(&operator.net.trust()).unwrap();
}

#[test]
fn a_revocation_is_given_once_whether_or_not_its_owner_has_a_seat() {
    let mut operator = Operator::new();
    let newcomer = testing::signer(&testing::key("newcomer", 9), 2, 2);
    let file = toml::to_string(&CertificateFile::of(&newcomer)).unwrap();
    std::fs::write(operator.dir.path().join("revocation-2.toml"), file).unwrap();
    for _ in 0..2 {
        (operator.folder)
            .poll_revocations(&operator.state, &operator.net.trust())
            .unwrap();
    }
    let given = operator.given();
    assert!(
        matches!(&given[..], [Input::Revocation { identity, .. }] if *identity == newcomer.identity)
    );
}

#[test]
fn without_a_document_every_handover_is_given_in_order() {
    let mut operator = Operator::new();
    let all = Vec::from_iter((1..=11).map(|epoch| operator.add_handover(epoch)));
    operator.folder.poll_handovers(&operator.state).unwrap();
    let handover = |input| match input {
        Input::Handover(ranked) => ranked.handover,
        other => panic!("{other:?}"),
    };
    assert_eq!(
        Vec::from_iter(operator.given().into_iter().map(handover)),
        all
    );
}

#[test]
fn a_damaged_handover_is_reported_and_holds_up_no_other() {
    let mut operator = Operator::new();
    let handover = operator.add_handover(1);
    std::fs::write(operator.dir.path().join("handover-2.toml"), "form").unwrap();

    let error = operator.folder.poll_handovers(&operator.state).unwrap_err();
    assert!(error.path.ends_with("handover-2.toml"));
    let given = operator.given();
    assert!(matches!(&given[..], [Input::Handover(ranked)] if ranked.handover == handover));
}

#[test]
fn a_revocation_is_taken_up_under_the_names_that_people_give_it() {
    for name in [
        "revocation-7 (1).toml",
        "revocation-7.toml.txt",
        "Revocation-7.toml",
        "alpha-revocation.toml",
    ] {
        let mut operator = Operator::new();
        let revocation = CertificateFile::of(&testing::signer(&operator.net.identities[4], 7, 7));
        revocation.write(&operator.dir.path().join(name)).unwrap();
        std::fs::write(operator.dir.path().join(format!(".{name}.swp")), "").unwrap();
        let trust = operator.net.trust();
        (operator.folder.poll_revocations(&operator.state, &trust)).unwrap();
        assert!(
            matches!(operator.given()[..], [Input::Revocation { .. }]),
            "{name}"
        );
    }
}

#[test]
fn a_key_under_a_name_that_is_not_read_is_reported() {
    for name in [
        "signing-7 (1).key",
        "Signing-7.key",
        "sealing-retired.key",
        "revocation-7.toml.disabled",
    ] {
        let mut operator = Operator::new();
        operator.add_key_made_at(operator.state.clock.now(), false);
        operator.folder.poll(&operator.state);
        assert!(operator.state.record().problems.is_empty());
        std::fs::write(operator.dir.path().join(name), "").unwrap();
        operator.folder.poll(&operator.state);
        (operator.state.record()).note("key folder", Ok::<_, FileError>(()));
        assert!(operator.state.record().problems[KEY_NAMES].contains(name));
        assert_eq!(operator.state.record().problems.len(), 1);
    }
}

#[test]
fn a_deleted_key_is_reported_if_those_that_remain_are_revoked_or_expired() {
    for (age, revokes, is_fit) in [
        (YEAR / 2, true, false),
        (2 * YEAR, false, false),
        (YEAR / 2, false, true),
    ] {
        let mut operator = Operator::new();
        let now = operator.state.clock.now();
        operator.add_key_made_at(now - age, false);
        let in_use = operator.add_key_made_at(now - YEAR / 4, revokes);
        let trust = operator.publish(in_use, in_use.revokes());
        operator.poll_keys(&trust).unwrap();

        let file = format!("signing-{}.key", in_use.serial);
        std::fs::remove_file(operator.dir.path().join(file)).unwrap();
        match operator.poll_keys(&trust) {
            Ok(()) => assert!(is_fit),
            Err(error) => assert!(!is_fit && error.cause.contains("is gone"), "{error}"),
        }
        assert_eq!(operator.state.signer.borrow().certificate, in_use);
    }
}

#[test]
fn a_pledge_that_would_stop_the_start_makes_a_reboot_unsafe() {
    let mut operator = Operator::new();
    operator.add_key_made_at(operator.state.clock.now(), false);
    let copy = lanternway_files::checked::wrap(b"a pledge");
    for (copies, is_fit) in [(2, true), (1, true), (0, false), (2, true)] {
        let path = operator.dir.path().join("revoked.pledge");
        std::fs::write(path, copy.repeat(copies)).unwrap();
        operator.folder.poll(&operator.state);
        let has_problem = operator.state.record().problems.contains_key(KEYS);
        assert_eq!(has_problem, !is_fit, "{copies} copies");
    }
}

#[test]
fn a_handover_whose_turn_has_gone_to_another_is_reported() {
    let mut operator = Operator::new();
    let own = operator.add_handover(1);
    for (seat, is_reported) in [(own.seat, false), (Seat(3), true)] {
        let mut body = operator.net.body(Period(20), None, Vec::new());
        body.handovers = vec![Handover {
            seat,
            ..own.clone()
        }];
        operator.state.list.send_replace(Some(body.into()));
        let outcome = operator.folder.poll_handovers(&operator.state);
        assert_eq!(
            outcome.is_err_and(|it| it.cause.contains("its turn")),
            is_reported
        );
    }
}

#[test]
fn a_revocation_that_begins_with_the_keys_it_revokes_is_dated_by_its_serial() {
    let (identity, now) = (
        testing::key("identity", 0),
        Timestamp::from_secs(1_800_000_000),
    );
    let issue = |serial, below, from| {
        KeyCertificate::issue(
            &identity,
            identity.public(),
            serial,
            below,
            from..now + YEAR,
        )
    };
    let serial = now.as_secs() as u32;
    let revocation = issue(serial, serial, now - YEAR);
    let (hidden, later) = (
        issue(serial + 9, 0, now - YEAR / 2),
        issue(serial + 9, 0, now),
    );
    let missed = [hidden, later].map(|it| misses(&revocation, &it, false, now));
    assert_eq!(missed, [true, false]);
}
