use std::fs;
use std::path::Path;

use lanternway_files::config;
use lanternway_files::keyring::{Keyring, handover_text, read_handover};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Body, Document, NextHandover, Period, Trust};
use lanternway_net::system_time;
use tempfile::{TempDir, tempdir};

use crate::checks::not_checked;
use crate::founding::{NAMES, found, init};
use crate::stand_in::{NO_REPLY, StandIn};
use crate::support::{fail, run, succeed};

pub const CURRENT: &str = "--network network.toml --document document";

/// A founded network with a document, a newcomer `j`, and a draft that gives it `c`'s seat.
fn drafted() -> TempDir {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    found(dir);
    write_document(dir, |_| {});
    succeed(dir, &init("j"));
    succeed(
        dir,
        &format!(
            "handover draft {CURRENT} --replace c --with j.toml --from 2026-01-02T00:30:00Z --out draft"
        ),
    );
    folder
}

/// The same in an outage of all. `install` asks them, and must look up no public name.
fn drafted_in_an_outage() -> TempDir {
    let folder = drafted();
    let path = folder.path().join("network.toml");
    let mut file = lanternway_files::read_network(&path)
        .unwrap()
        .file()
        .clone();
    for (host, member) in (1..).zip(&mut file.authorities) {
        member.url = format!("http://127.0.0.{host}:1");
    }
    fs::write(path, file.to_toml()).unwrap();
    folder
}

pub fn write_document(dir: &Path, edit: impl FnOnce(&mut Body)) {
    write_document_ahead(dir, 0, edit);
}

/// No later one can exist yet, so `install` asks no server.
pub fn write_newest(dir: &Path, edit: impl FnOnce(&mut Body)) {
    write_document_ahead(dir, 1, edit);
}

pub fn write_document_ahead(dir: &Path, periods: i64, edit: impl FnOnce(&mut Body)) -> Document {
    let network = TestNetwork {
        network: lanternway_files::read_network(&dir.join("network.toml"))
            .unwrap()
            .into(),
        identities: NAMES
            .map(|name| config::read_key(&dir.join(name).join("offline/identity.key")).unwrap())
            .into(),
        signers: NAMES
            .map(|name| Keyring::new(dir.join(name).join("keys")).signer().unwrap())
            .into(),
    };
    let period = network.network.schedule().period_at(system_time());
    let mut body = network.body(
        Period(period.0.saturating_add_signed(periods)),
        None,
        Vec::new(),
    );
    edit(&mut body);
    let committee = network.network.founders().after_unchecked(&body.handovers);
    let signed = network.sign_by(body, committee.held_seats().map(|seat| seat.0));
    let document = network.trust().verify(signed).unwrap();
    fs::write(dir.join("document"), document.text()).unwrap();
    document
}

fn approve(name: &str, draft: &str) -> String {
    format!(
        "handover approve {CURRENT} --identity {name}/offline/identity.key --out {name}-{draft} {draft}"
    )
}

fn approvals(dir: &Path, names: &[&str], draft: &str) -> String {
    let approve = |name: &&str| {
        succeed(dir, &approve(name, draft))["file"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    names.iter().map(approve).collect::<Vec<_>>().join(" ")
}

fn combine_as_done(dir: &Path) {
    let files = approvals(dir, &NAMES[..6], "draft");
    succeed(
        dir,
        &format!("handover combine {CURRENT} --out done {files}"),
    );
}

#[test]
fn six_approvals_make_a_handover() {
    let folder = drafted_in_an_outage();
    let dir = folder.path();
    succeed(
        dir,
        &format!(
            "handover combine {CURRENT} --out done {}",
            approvals(dir, &NAMES[3..], "draft")
        ),
    );
    write_document_ahead(dir, -2, |_| {});
    let install = format!("handover install {CURRENT} --keys a/keys done");
    not_checked(dir, &install, "the hand-over is installed, but");

    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let installed = Keyring::new(dir.join("a/keys"))
        .handovers(&network)
        .unwrap();
    let trust = Trust::new(network)
        .extended(&[installed[0].as_ref().unwrap().handover.clone()])
        .unwrap();
    assert_eq!(trust.committee().members()[2].name.as_str(), "j");
    assert_eq!(trust.committee().from(), Period(25));
}

#[test]
fn a_newcomer_at_an_old_url_is_told_to_keep_the_old_sealing_key() {
    let folder = drafted();
    write_newest(folder.path(), |_| {});
    let dir = folder.path();
    let finish = |draft: &str| {
        let files = approvals(dir, &NAMES[3..], draft);
        succeed(
            dir,
            &format!("handover combine {CURRENT} --out {draft}-done {files}"),
        );
    };
    let is_told = |name: &str, draft: &str| {
        let line = format!("handover install {CURRENT} --keys {name}/keys {draft}-done");
        let outcome = run(dir, &line);
        assert_eq!(outcome.code, Some(0), "{outcome:?}");
        assert!(dir.join(name).join("keys/handover-1.toml").exists());
        let step = format!("copy the old sealing.key into {name}/keys as sealing-retired-1.key");
        outcome.stderr.contains(&step)
    };
    finish("draft");
    assert!(!is_told("j", "draft"), "its URL is new");

    succeed(dir, &init("k").replace("k.example.org", "c.example.org"));
    let in_a_year =
        format!("handover draft {CURRENT} --replace c --with k.toml --from 2099 --out year");
    fail(dir, &in_a_year, 1, "may be a year or a period");
    succeed(
        dir,
        &format!(
            "handover draft {CURRENT} --replace c --with k.toml --from 30 --replaces draft --out same"
        ),
    );
    finish("same");
    assert!(is_told("k", "same"), "it lacks the old key");
    assert!(!is_told("a", "same"), "it isn't the newcomer");

    let [old, own, retired] = [
        "c/keys/sealing.key",
        "k/keys/sealing.key",
        "k/keys/sealing-retired-1.key",
    ]
    .map(|it| dir.join(it));
    fs::copy(dir.join("d/keys/sealing.key"), &retired).unwrap();
    assert!(is_told("k", "same"), "it has another's key");
    fs::write(&retired, "damaged").unwrap();
    assert!(is_told("k", "same"), "its copy is damaged");
    fs::copy(&old, &retired).unwrap();
    assert!(!is_told("k", "same"), "it has the key as a retired one");
    fs::rename(&retired, &own).unwrap();
    assert!(!is_told("k", "same"), "it has the key as its own");
}

#[test]
fn five_approvals_do_not_make_a_handover() {
    let folder = drafted();
    let dir = folder.path();
    let five = approvals(dir, &NAMES[4..], "draft");
    fail(
        dir,
        &format!("handover combine {CURRENT} --out done {five} {five}"),
        1,
        "has 5 approvals and needs 6",
    );
    fail(
        dir,
        &format!("handover install {CURRENT} --keys a/keys e-draft"),
        1,
        "has 1 approvals and needs 6",
    );
    fail(
        dir,
        &approve("j", "draft"),
        1,
        "is not one of the authorities",
    );
}

#[test]
fn an_operator_approves_no_draft_after_its_replacement() {
    let folder = drafted();
    let dir = folder.path();
    succeed(
        dir,
        &format!("handover draft {CURRENT} --replace d --with j.toml --from 30 --out rival"),
    );
    succeed(dir, &approve("a", "draft"));
    succeed(dir, &approve("a", "rival"));
    succeed(dir, &approve("b", "rival"));
    fail(
        dir,
        &approve("b", "draft"),
        1,
        "has approved another hand-over for epoch 1",
    );
    fail(
        dir,
        &format!("handover combine {CURRENT} --out done a-draft b-rival"),
        1,
        "approve different drafts",
    );
}

#[test]
fn a_draft_made_under_a_clock_that_was_ahead_can_be_replaced() {
    let folder = drafted();
    let dir = folder.path();
    write_newest(dir, |_| {});
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let mut ahead = read_handover(&dir.join("draft"), &network).unwrap();
    ahead.rank.number *= 2;
    fs::write(dir.join("draft"), handover_text(&network, &ahead)).unwrap();
    let finish = |draft: &str| {
        let files = approvals(dir, &NAMES[3..], draft);
        succeed(
            dir,
            &format!("handover combine {CURRENT} --out {draft}-done {files}"),
        );
        succeed(
            dir,
            &format!("handover install {CURRENT} --keys a/keys {draft}-done"),
        );
    };
    finish("draft");

    let rival = format!("handover draft {CURRENT} --replace d --with j.toml --from 30");
    succeed(dir, &format!("{rival} --out outranked"));
    fail(
        dir,
        &approve("d", "outranked"),
        1,
        "draft again with `--replaces",
    );
    succeed(dir, &format!("{rival} --replaces draft --out rival"));
    finish("rival");
    fail(
        dir,
        &format!("handover install {CURRENT} --keys a/keys draft-done"),
        1,
        "is a later hand-over for the same epoch",
    );
}

#[test]
fn a_draft_that_nothing_could_outrank_is_not_approved() {
    let folder = drafted();
    let dir = folder.path();
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let mut last = read_handover(&dir.join("draft"), &network).unwrap();
    last.rank.number = i64::MAX.unsigned_abs();
    fs::write(dir.join("draft"), handover_text(&network, &last)).unwrap();
    fail(
        dir,
        &approve("d", "draft"),
        1,
        "no later draft might be able to replace it",
    );
}

#[test]
fn an_impossible_draft_is_refused() {
    let folder = drafted();
    let draft = |words: &str| format!("handover draft {CURRENT} {words} --from 30 --out other");
    fail(
        folder.path(),
        &draft("--replace z --with j.toml"),
        1,
        "there is no authority z; they are a, b, c",
    );
    fail(
        folder.path(),
        &draft("--replace c --with d.toml"),
        1,
        "repeats another's name or identity key",
    );
    fail(
        folder.path(),
        &draft("--replace c --with c.toml"),
        1,
        "what the network says already",
    );
}

#[test]
fn no_seat_of_a_real_network_moves_to_a_private_address() {
    let folder = drafted();
    succeed(
        folder.path(),
        &init("k").replace("k.example.org", "192.168.1.2"),
    );
    let draft = format!("handover draft {CURRENT} --replace c --with k.toml --from 30 --out other");
    fail(
        folder.path(),
        &draft,
        1,
        "k.toml: http://192.168.1.2:9030 is a private address",
    );
}

#[test]
fn the_draft_and_its_approver_name_the_outgoing_authority() {
    let folder = drafted();
    let dir = folder.path();
    let draft = fs::read_to_string(dir.join("draft")).unwrap();
    assert!(draft.contains("#   Out  c  "), "{draft}");
    fs::write(dir.join("draft"), format!("# In a hurry\n{draft}")).unwrap();
    let shown = run(dir, &format!("{} --json", approve("a", "draft")));
    for part in ["Out  c  ", "In   j  ", "2026-01-02T00:00:00Z"] {
        assert!(shown.stderr.contains(part), "{shown:?}");
    }
    assert_eq!(
        succeed(dir, &approve("b", "draft"))["outgoing"]["name"],
        "c"
    );

    fs::write(dir.join("false"), draft.replace("seat = 2", "seat = 3")).unwrap();
    fail(dir, &approve("e", "false"), 1, "comments don't match");
    assert!(!dir.join("e/offline/identity.key.approved-1.toml").exists());
}

#[test]
fn a_draft_is_approved_though_the_drafters_file_has_another_address_for_the_outgoing_authority() {
    let folder = drafted();
    let dir = folder.path();
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let text = fs::read_to_string(dir.join("network.toml")).unwrap();
    let edited = text.replace(&network.founders().members()[2].peer, "moved.example:1");
    assert_ne!(edited, text);
    fs::write(dir.join("network.toml"), edited).unwrap();
    succeed(dir, &approve("a", "draft"));
}

#[test]
fn an_identity_key_approves_though_nothing_can_be_written_beside_it() {
    let folder = drafted();
    let dir = folder.path();
    // Permissions don't bind root, but the record's name is then too long for the file system.
    let identity = format!("a/offline/{}", "k".repeat(250));
    fs::rename(dir.join("a/offline/identity.key"), dir.join(&identity)).unwrap();
    let command = format!("handover approve {CURRENT} --identity {identity} --out yes draft");
    let outcome = run(dir, &command);
    assert!(outcome.stderr.contains("`--replaces`"), "{outcome:?}");
    assert!(dir.join("yes").exists());
}

#[test]
fn a_hand_over_that_a_document_names_can_no_longer_be_replaced() {
    let folder = drafted();
    let dir = folder.path();
    combine_as_done(dir);
    let handover = read_handover(
        &dir.join("done"),
        &lanternway_files::read_network(&dir.join("network.toml")).unwrap(),
    )
    .unwrap()
    .handover;
    write_document(dir, |body| {
        body.next_handover = Some(NextHandover {
            named_in: body.period,
            handover,
        })
    });
    let draft = format!("handover draft {CURRENT} --replace d --with j.toml --from 9 --out late");
    fail(dir, &draft, 1, "can no longer be replaced");
}

#[test]
fn a_newcomer_with_a_network_file_from_before_a_voiding_cannot_install_its_handover() {
    let folder = drafted();
    let dir = folder.path();
    write_newest(dir, |_| {});
    succeed(
        dir,
        "network void --first 900000 --last 900001 --out new.toml network.toml",
    );
    fs::rename(dir.join("network.toml"), dir.join("old.toml")).unwrap();
    fs::rename(dir.join("new.toml"), dir.join("network.toml")).unwrap();
    let files = approvals(dir, &NAMES[3..], "draft");
    succeed(
        dir,
        &format!("handover combine {CURRENT} --out finished {files}"),
    );
    let install = format!("handover install {CURRENT} --keys j/keys finished");
    fail(
        dir,
        &install.replace("network.toml", "old.toml"),
        1,
        "voids periods 900000 to 900001",
    );
    succeed(dir, &install);
    let installed = fs::read_to_string(dir.join("j/keys/handover-1.toml")).unwrap();
    assert!(!installed.contains("void"), "{installed}");
}

#[test]
#[ignore = "long"]
fn two_slow_authorities_hide_no_naming_from_install() {
    let folder = drafted();
    let dir = folder.path();
    succeed(
        dir,
        &format!("handover draft {CURRENT} --replace d --with j.toml --from 9 --out late"),
    );
    for draft in ["draft", "late"] {
        let files = approvals(dir, &NAMES[..6], draft);
        succeed(
            dir,
            &format!("handover combine {CURRENT} --out {draft}-done {files}"),
        );
    }
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let handover = read_handover(&dir.join("draft-done"), &network)
        .unwrap()
        .handover;
    let naming = write_document_ahead(dir, 0, |body| {
        let named_in = body.period;
        body.next_handover = Some(NextHandover { named_in, handover });
    });
    write_document_ahead(dir, -2, |_| {});
    let mut file = network.file().clone();
    for (seat, member) in file.authorities.iter_mut().enumerate() {
        let server = StandIn::start(naming.period().0 + u64::from(seat < 2), 404);
        match seat {
            0 | 1 => server.serve(&lanternway_net::wire::next_path(0), NO_REPLY),
            _ => server.serve_newest(&naming),
        }
        member.url = server.url;
    }
    fs::write(dir.join("network.toml"), file.to_toml()).unwrap();
    let install = format!("handover install {CURRENT} --keys a/keys late-done");
    fail(dir, &install, 1, "names another hand-over");
}

#[test]
#[ignore = "long"]
fn an_install_does_not_pass_on_authorities_that_lag() {
    let folder = drafted();
    let dir = folder.path();
    combine_as_done(dir);
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let (mut file, server) = (network.file().clone(), StandIn::start(1, 404));
    (file.authorities.iter_mut()).for_each(|it| it.url.clone_from(&server.url));
    fs::write(dir.join("network.toml"), file.to_toml()).unwrap();
    let older = write_document_ahead(dir, -1, |_| {});
    server.serve_newest(&older);
    write_document_ahead(dir, -3, |_| {});
    let install = format!("handover install {CURRENT} --keys a/keys done");
    not_checked(dir, &install, &format!("after period {}", older.period()));
}
