//! Making, renewing and revoking an authority's keys.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use lanternway_files::keyring::Keyring;
use lanternway_format::{KeyCertificate, Timestamp};
use tempfile::tempdir;

use crate::founding::{ASSEMBLE, found, init};
use crate::handover::{CURRENT, write_document_ahead};
use crate::support::{command, fail, run, succeed};

#[path = "../support/ahead.rs"]
mod ahead;

#[test]
fn secrets_are_private_and_never_printed() {
    let dir = tempdir().unwrap();
    let outcome = run(dir.path(), &format!("{} --log-level trace", init("a")));
    let public = fs::read_to_string(dir.path().join("a.toml")).unwrap();
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    for (folder, count) in [("a/offline", 2), ("a/keys", 2)] {
        let folder = dir.path().join(folder);
        assert_eq!(mode(&folder), 0o700);
        let files: Vec<_> = fs::read_dir(folder)
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .collect();
        assert_eq!(files.len(), count);
        for file in files {
            if file.ends_with("identity.key.newest.toml") {
                assert!(!fs::read_to_string(&file).unwrap().contains("secret"));
                continue;
            }
            assert_eq!(mode(&file), 0o600);
            let text = fs::read_to_string(&file).unwrap();
            let secret = &text.split_once("secret = \"").unwrap().1[..64];
            assert!(
                ![&outcome.stdout, &outcome.stderr, &public]
                    .iter()
                    .any(|text| text.contains(secret))
            );
        }
    }
}

#[test]
fn no_command_overwrites_a_key() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    let identity = || fs::read(dir.path().join("a/offline/identity.key")).unwrap();
    let before = identity();
    fail(dir.path(), &init("a"), 1, "identity.key: exists already");
    fail(
        dir.path(),
        &format!("{} --out a/offline/identity.key", init("b")),
        1,
        "exists already",
    );
    fail(
        dir.path(),
        &format!("{ASSEMBLE} --out a/offline/identity.key a.toml"),
        1,
        "exists already",
    );
    fail(
        dir.path(),
        &init("b").replace("b/keys", "a/keys"),
        1,
        "holds a signing key already",
    );
    fail(
        dir.path(),
        &init("b").replace("b/offline", "b/keys"),
        1,
        "must stay offline",
    );
    assert_eq!(identity(), before);
    assert!(!dir.path().join("b").exists());
}

#[test]
fn each_new_key_outranks_the_last_and_keeps_its_revocation() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    let newest = || {
        Keyring::new(dir.path().join("a/keys"))
            .signer()
            .unwrap()
            .certificate
    };
    let renew = |verb: &str| {
        succeed(
            dir.path(),
            &format!("keys {verb} --identity a/offline/identity.key --keys a/keys"),
        );
        newest()
    };
    let (first, rotated, revoking, last) =
        (newest(), renew("rotate"), renew("revoke"), renew("rotate"));
    assert!([first, rotated, revoking, last].is_sorted_by(|a, b| a.serial < b.serial));
    assert_eq!(
        (rotated.revokes_below, revoking.revokes_below),
        (0, revoking.serial)
    );
    assert_eq!(last.revokes_below, revoking.serial);

    succeed(dir.path(), &init("b"));
    fail(
        dir.path(),
        "keys rotate --identity b/offline/identity.key --keys a/keys",
        1,
        "its keys are those of",
    );
}

#[test]
fn a_revocation_into_an_empty_folder_passes_a_key_from_a_clock_that_was_ahead() {
    let folder = tempdir().unwrap();
    let (dir, identity) = (folder.path(), "a/offline/identity.key");
    succeed(dir, &init("a"));
    ahead::rotate_a_year_ahead(&dir.join(identity), &dir.join("a/keys"));
    let make = |verb: &str, keys: &str| {
        succeed(
            dir,
            &format!("keys {verb} --identity {identity} --keys {keys}"),
        );
        Keyring::new(dir.join(keys)).signer().unwrap().certificate
    };
    let in_use = make("rotate", "a/keys");
    fs::create_dir(dir.join("empty")).unwrap();
    let revoking = make("revoke", "empty");
    assert!(revoking.revokes_below > in_use.serial);
    assert!(revoking.from <= lanternway_net::system_time().as_secs());
}

const DAY_S: i64 = 24 * 3600;
const REVOKE_STOLEN: &str = "keys revoke --identity a/offline/identity.key --keys stolen";

/// Puts a key into the folder `stolen` that is good at the true time, from which this machine's clock is so far off.
/// Returns the true time and the key's serial.
fn steal_key(dir: &Path, clock_error_s: i64, age_s: u64) -> (u64, u32) {
    succeed(dir, &init("a"));
    let secret = lanternway_files::config::read_key(&dir.join("a/offline/identity.key")).unwrap();
    let true_s = (lanternway_net::system_time().as_secs()).strict_sub_signed(clock_error_s);
    let [from, until] = [true_s - age_s, true_s + 9000].map(Timestamp::from_secs);
    let mut stolen = Keyring::new(dir.join("a/keys")).signer().unwrap();
    let (key, serial) = (stolen.key.public(), from.as_secs() as u32);
    stolen.certificate = KeyCertificate::issue(&secret, key, serial, 0, from..until);
    let keyring = Keyring::new(dir.join("stolen"));
    keyring.add_signer(&stolen).unwrap();
    (true_s, serial)
}

fn newest_in_stolen(dir: &Path) -> KeyCertificate {
    let keyring = Keyring::new(dir.join("stolen"));
    keyring.signer().unwrap().certificate
}

#[test]
fn a_revocation_by_a_wrong_clock_leaves_a_key_that_can_sign() {
    for clock_error_s in [-730 * DAY_S, 730 * DAY_S] {
        let folder = tempdir().unwrap();
        let dir = folder.path();
        let (true_s, serial) = steal_key(dir, clock_error_s, 9000);
        if clock_error_s < 0 {
            let brief = format!("{REVOKE_STOLEN} --lifetime 30days");
            fail(dir, &brief, 1, "Set the clock");
        }
        succeed(dir, REVOKE_STOLEN);
        let new = newest_in_stolen(dir);
        assert!(new.revokes() > serial && (new.from..new.until).contains(&true_s));
    }
}

#[test]
#[should_panic(expected = "the new key has expired")]
fn a_revocation_with_a_lifetime_by_a_slower_clock_leaves_a_key_that_can_sign() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    let (true_s, _) = steal_key(dir, -60 * DAY_S, 100 * DAY_S as u64);
    run(dir, &format!("{REVOKE_STOLEN} --lifetime 30days"));
    let new = newest_in_stolen(dir);
    assert!(true_s < new.until, "the new key has expired");
}

#[test]
fn a_revocation_that_knows_no_earlier_key_takes_a_current_document() {
    let folder = tempdir().unwrap();
    let (dir, identity) = (folder.path(), "a/offline/identity.key");
    found(dir);
    fs::remove_file(dir.join(format!("{identity}.newest.toml"))).unwrap();
    let revoke = format!("keys revoke --identity {identity} --keys empty");
    fail(dir, &revoke, 1, "nothing was revoked");
    let revoke = format!("{revoke} {CURRENT}");
    write_document_ahead(dir, -5, |_| {});
    fail(dir, &revoke, 1, "the document expired");
    assert!(!dir.join("empty").exists());
    write_document_ahead(dir, 26, |_| {});
    fail(dir, &revoke, 1, "over a day apart");
    write_document_ahead(dir, 0, |_| {});
    succeed(dir, &revoke);
}

#[test]
fn a_sealing_key_stays_until_the_new_one_is_written() {
    let folder = tempdir().unwrap();
    let (dir, show) = (folder.path(), "keys sealing --keys keys");
    let (first, replace) = (succeed(dir, show), format!("{show} --replace"));
    let [current, retired] =
        ["keys/sealing.key", "keys/sealing-retired-1.key"].map(|it| dir.join(it));
    let old = fs::read(&current).unwrap();
    // As on a full disk, files can be renamed and not filled.
    let limited = format!("ulimit -f 0; exec \"$0\" {replace}");
    let mut shell = std::process::Command::new("sh");
    shell.args(["-c", &limited, env!("CARGO_BIN_EXE_lanternway")]);
    assert!(!shell.current_dir(dir).output().unwrap().status.success());
    assert_eq!(succeed(dir, show), first);
    // What a kill between the steps leaves.
    fs::write(&retired, &old).unwrap();
    assert_ne!(succeed(dir, &replace), first);
    fs::remove_file(&current).unwrap();
    assert_ne!(succeed(dir, &replace), first);
    assert_eq!(fs::read(&retired).unwrap(), old);
    assert_eq!(fs::read_dir(dir.join("keys")).unwrap().count(), 2);
}

#[test]
fn a_standard_error_that_takes_no_writes_stops_no_command_halfway() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    for line in [
        "keys sealing --keys a/keys --replace",
        &format!("{ASSEMBLE} a.toml"),
    ] {
        let full = fs::OpenOptions::new().write(true).open("/dev/full");
        let ended = command(dir.path(), line).stderr(full.unwrap()).output();
        assert_eq!(ended.unwrap().status.code(), Some(0), "{line}");
    }
    assert!(dir.path().join("a/keys/sealing.key").exists());
}

#[test]
fn a_key_is_renewed_beside_a_damaged_one_or_a_successors() {
    let dir = tempdir().unwrap();
    let file_of = |name| {
        let made = succeed(dir.path(), &init(name));
        dir.path().join(made["signing_file"].as_str().unwrap())
    };
    let (own, successors) = (file_of("a"), file_of("b"));
    fs::write(own, "cut sh").unwrap();
    let options = "--identity a/offline/identity.key --keys a/keys";
    succeed(dir.path(), &format!("keys rotate {options}"));
    fs::copy(successors, dir.path().join("a/keys/signing-4000000000.key")).unwrap();
    succeed(dir.path(), &format!("keys revoke {options}"));
}

#[test]
fn a_key_is_renewed_into_a_folder_whose_name_is_not_utf8() {
    use std::os::unix::ffi::OsStrExt as _;
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    let mut revoke = command(
        dir.path(),
        "keys revoke --identity a/offline/identity.key --keys",
    );
    let ended = revoke.arg(std::ffi::OsStr::from_bytes(b"caf\xe9")).output();
    assert_eq!(ended.unwrap().status.code(), Some(0));
}

#[test]
#[ignore = "needs strace"]
fn each_new_key_folder_is_synced_in_its_parent() {
    let dir = tempdir().unwrap();
    let traced = std::process::Command::new("strace")
        .args(["-fy", "--trace=fsync", env!("CARGO_BIN_EXE_lanternway")])
        .args(init("a").split_whitespace())
        .current_dir(&dir)
        .output();
    let calls = String::from_utf8(traced.unwrap().stderr).unwrap();
    let top = dir.path().canonicalize().unwrap();
    for parent in [top.join("a"), top] {
        assert!(
            calls.contains(&format!("<{}>", parent.display())),
            "{calls}"
        );
    }
}

#[test]
fn only_the_key_folder_itself_is_closed_to_other_users() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), "keys fallback --keys services/keys");
    fs::create_dir(dir.path().join("usual")).unwrap();
    let mode = |name| {
        dir.path()
            .join(name)
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777
    };
    assert_eq!(
        ["services", "services/keys"].map(mode),
        [mode("usual"), 0o700]
    );
}
