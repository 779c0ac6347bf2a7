//! Passphrases of identity keys.

use std::fs;
use std::io::{Read as _, Write as _};
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::{Command, Stdio};

use tempfile::{TempDir, tempdir};

use crate::founding::{found, init};
use crate::handover::{CURRENT, write_document};
use crate::support::{command, fail, succeed};

const PLAIN: &str = "a/offline/identity.key";

fn with_passphrases() -> TempDir {
    let folder = tempdir().unwrap();
    for (name, text) in [
        ("right", "correct horse bättery"),
        ("windows", "\u{feff}correct horse bättery\r\n"),
        ("wrong", "correct horse battery\n"),
        ("decomposed", "correct horse ba\u{308}ttery\n"),
        ("spaced", "correct horse bättery \n"),
        ("mangled", "correct horse b\u{fffd}ry\n"),
        ("empty", "\n"),
        ("short", "eleven char\n"),
        ("lines", "correct horse\nbattery staple\n"),
    ] {
        fs::write(folder.path().join(name), text).unwrap();
    }
    folder
}

fn prove(file: &str, passphrase: &str) -> String {
    format!("keys prove --identity {file} --passphrase-file {passphrase} --keys a/keys")
}

fn read(dir: &Path, file: &str) -> String {
    fs::read_to_string(dir.join(file)).unwrap()
}

#[test]
fn a_passphrase_is_set_on_a_copy_that_does_all_that_the_key_did() {
    let folder = with_passphrases();
    let dir = folder.path();
    found(dir);
    write_document(dir, |_| {});
    let plain = read(dir, PLAIN);
    let protect = |passphrase: &str, out: &str| {
        format!("keys passphrase --identity {PLAIN} --new-passphrase-file {passphrase} --out {out}")
    };
    fail(dir, &protect("right", PLAIN), 1, "is not overwritten");
    fail(dir, &protect("short", "copy"), 1, "at least 12 characters");
    fail(dir, &protect("lines", "copy"), 1, "one line");
    succeed(dir, &protect("right", "copy"));
    assert_eq!(read(dir, PLAIN), plain);
    assert!(!read(dir, "copy").contains(plain.split('"').nth(1).unwrap()));
    assert_eq!(
        read(dir, "copy.newest.toml"),
        read(dir, &format!("{PLAIN}.newest.toml"))
    );

    fail(dir, &prove("copy", "wrong"), 1, "the passphrase is wrong");
    succeed(dir, &prove("copy", "windows"));
    let copy = "--identity copy --passphrase-file right";
    succeed(
        dir,
        &format!("handover draft {CURRENT} --replace c --vacant --from 9 --out draft"),
    );
    let approval = succeed(
        dir,
        &format!("handover approve {CURRENT} {copy} --out approval draft"),
    );
    assert_eq!(approval["approved_by"][0], "a");
    succeed(dir, &format!("keys passphrase {copy} --remove --out again"));
    assert_eq!(read(dir, "again"), plain);
}

#[test]
fn a_new_key_is_protected_from_the_start_or_not_made() {
    let folder = with_passphrases();
    let dir = folder.path();
    fail(
        dir,
        &format!("{} --passphrase-file short", init("a")),
        1,
        "nothing was written",
    );
    succeed(dir, &format!("{} --passphrase-file right", init("a")));
    assert!(!read(dir, PLAIN).contains("secret"));
    succeed(dir, &prove(PLAIN, "right"));
}

/// The file is as this release first wrote it, and every later one must open it.
#[test]
fn a_stored_key_opens_and_damage_to_it_is_not_blamed_on_the_passphrase() {
    let folder = with_passphrases();
    let dir = folder.path();
    let stored = include_str!("../fixtures/protected-identity.key");
    fs::write(dir.join("stored"), stored).unwrap();
    succeed(dir, &prove("stored", "right"));
    for (at, _) in stored.match_indices(" = \"") {
        let other = if stored[at + 4..].starts_with('0') {
            "1"
        } else {
            "0"
        };
        fs::write(
            dir.join("damaged"),
            [&stored[..at + 4], other, &stored[at + 5..]].concat(),
        )
        .unwrap();
        fail(dir, &prove("damaged", "right"), 1, "it is damaged");
    }
}

#[test]
fn a_key_without_a_passphrase_may_have_any_comment_and_come_from_a_pipe() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    found(dir);
    let key = read(dir, PLAIN);
    fs::write(dir.join("copy"), format!("# In a sealed envelope\n{key}")).unwrap();
    succeed(dir, "keys rotate --identity copy --keys a/keys");

    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(key.as_bytes()).unwrap();
    drop(writer);
    symlink("/dev/stdin", dir.join("piped")).unwrap();
    let mut rotate = command(dir, "keys rotate --identity piped --keys a/keys");
    let output = rotate.stdin(reader).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// Runs a command at a terminal, and types this line at each prompt. Returns whether it succeeded, and what it showed.
fn typing(dir: &Path, words: &str, line: &[u8]) -> (bool, String) {
    let whole = format!("'{}' {words}", env!("CARGO_BIN_EXE_lanternway"));
    let mut script = Command::new("script");
    script.args(["-qec", &whole, "/dev/null"]).current_dir(dir);
    let piped = script.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = piped.spawn().unwrap();
    let (mut keys, mut shown) = (child.stdin.take().unwrap(), Vec::new());
    for byte in std::io::BufReader::new(child.stdout.take().unwrap()).bytes() {
        shown.push(byte.unwrap());
        let prompts = ["New passphrase: ", "again: ", ".key: "];
        if prompts.iter().any(|it| shown.ends_with(it.as_bytes())) {
            let _ = keys.write_all(&[line, b"\r"].concat());
        }
    }
    let shown = String::from_utf8_lossy(&shown).into_owned();
    (child.wait().unwrap().success(), shown)
}

#[test]
fn a_new_passphrase_is_read_exactly_or_refused() {
    let folder = with_passphrases();
    let (dir, protect) = (folder.path(), format!("{} --protect", init("a")));
    for (line, cause) in [
        (&b"correct horse b\xe4ttery"[..], "isn't UTF-8"),
        (b"correct horse batter\xe9", "isn't UTF-8"),
        (b"correct horse\tbattery", "control characters"),
        (b"correct horse battey\x1b[Dr", "control characters"),
    ] {
        let (is_made, shown) = typing(dir, &protect, line);
        assert!(!is_made && shown.contains(cause), "{shown}");
    }
    for (file, cause) in [
        ("spaced", "a space"),
        ("mangled", "U+FFFD"),
        ("empty", "is empty"),
    ] {
        fail(
            dir,
            &format!("{} --passphrase-file {file}", init("a")),
            1,
            cause,
        );
    }
    let (is_made, shown) = typing(
        dir,
        &protect,
        "correct horse bö\x7fa\u{308}ttery".as_bytes(),
    );
    assert!(is_made && !shown.contains("horse"), "{shown}");
    succeed(dir, &prove(PLAIN, "right"));
}

/// Release 0.6 made both: one from a file with a decomposed accent, and one at a terminal that sent Latin-1.
#[test]
fn a_key_that_was_protected_under_another_spelling_still_opens() {
    let folder = with_passphrases();
    let dir = folder.path();
    let store = |text: &str| fs::write(dir.join("stored.key"), text).unwrap();
    let open = "keys prove --identity stored.key --keys";
    store(include_str!("../fixtures/protected-identity.key"));
    succeed(dir, &format!("{open} one --passphrase-file decomposed"));
    store(include_str!("../fixtures/protected-decomposed.key"));
    succeed(dir, &format!("{open} two --passphrase-file right"));
    store(include_str!("../fixtures/protected-in-latin-1.key"));
    let (opens, shown) = typing(dir, &format!("{open} three"), b"correct horse b\xe4ttery");
    assert!(opens && shown.contains("set another"), "{shown}");
}
