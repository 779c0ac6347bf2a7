//! `authority --check` and `cache --check`.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use tempfile::{TempDir, tempdir};

use crate::founding::{found, init};
use crate::support::{fail, succeed};

const AUTHORITY: &str = "network = 'network.toml'\nkeys = 'a/keys'\ndata_dir = 'data'\nruntime_dir = 'run'\n\
    listen = 'FIRST'\npeer_listen = 'SECOND'\n";
const CACHE: &str = "network = 'network.toml'\nkeys = 'cache-keys'\ndata_dir = 'data'\nlisten = 'FIRST'\n\
    address = '198.51.100.1:9030'\n";

fn founded() -> TempDir {
    let folder = tempdir().unwrap();
    found(folder.path());
    folder
}

fn check(dir: &Path, role: &str, config: &str) -> String {
    /// They stay taken, as by a server that runs.
    static PORTS: LazyLock<[TcpListener; 2]> =
        LazyLock::new(|| [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()));
    let [first, second] = (PORTS.each_ref()).map(|it| it.local_addr().unwrap().to_string());
    let config = config.replace("FIRST", &first).replace("SECOND", &second);
    fs::write(dir.join("config.toml"), config).unwrap();
    format!("{role} --config config.toml --check")
}

fn warnings(dir: &Path, role: &str, config: &str) -> String {
    let answer = succeed(dir, &check(dir, role, config));
    assert_eq!(answer["check"], "passed");
    answer["warnings"].to_string()
}

fn everything_in(folder: &Path) -> Vec<(PathBuf, Option<Vec<u8>>)> {
    let mut found = Vec::new();
    for entry in folder.read_dir().into_iter().flatten() {
        let path = entry.unwrap().path();
        found.extend(everything_in(&path));
        found.push((path.clone(), fs::read(path).ok()));
    }
    found.sort();
    found
}

#[test]
fn a_check_makes_nothing_and_sets_nothing_aside() {
    let folder = founded();
    let dir = folder.path();
    fs::create_dir(dir.join("old")).unwrap();
    fs::write(dir.join("old/records.redb"), "damaged").unwrap();
    let damaged = AUTHORITY.replace("'data'", "'old'");
    for (role, config) in [
        ("authority", AUTHORITY),
        ("authority", &damaged),
        ("cache", CACHE),
    ] {
        let line = check(dir, role, config);
        let before = everything_in(dir);
        assert_eq!(succeed(dir, &line)["check"], "passed");
        assert_eq!(everything_in(dir), before);
    }
}

#[test]
fn what_would_stop_a_start_fails_the_check() {
    let folder = founded();
    let dir = folder.path();
    for (role, config) in [("authority", AUTHORITY), ("cache", CACHE)] {
        for (old, new, cause) in [
            ("\nlisten", "\nlistens", "listens"),
            ("'network.toml'", "'gone.toml'", "gone.toml"),
            ("'data'", "'network.toml/data'", "network.toml/data"),
            (
                "\nlisten",
                "\nprivate_listen = 'FIRST'\nlisten",
                "named twice",
            ),
            ("FIRST", "192.0.2.1:9030", "can't listen on 192.0.2.1"),
        ] {
            fail(dir, &check(dir, role, &config.replace(old, new)), 1, cause);
        }
    }
    let keyless = AUTHORITY.replace("a/keys", "a/offline");
    fail(dir, &check(dir, "authority", &keyless), 1, "no signing key");
    fs::create_dir(dir.join("cache-keys")).unwrap();
    fs::write(dir.join("cache-keys/identity.key"), "damaged").unwrap();
    fail(dir, &check(dir, "cache", CACHE), 1, "identity.key");
}

#[test]
fn a_port_that_is_taken_for_udp_or_covered_by_another_listener_fails_the_check() {
    let folder = founded();
    let dir = folder.path();
    // No other test has this address, and the system hands out no port this low.
    let _other = UdpSocket::bind("127.0.81.1:9030").unwrap();
    for (role, config) in [("authority", AUTHORITY), ("cache", CACHE)] {
        let config = config.replace("FIRST", "127.0.81.1:9030");
        fail(dir, &check(dir, role, &config), 1, "9030 for UDP");
        let wide = format!("{config}private_listen = '0.0.0.0:9030'");
        fail(dir, &check(dir, role, &wide), 1, "named twice");
    }
}

#[test]
fn what_may_be_meant_is_a_warning() {
    let folder = founded();
    let dir = folder.path();
    let usual = warnings(dir, "authority", AUTHORITY);
    assert!(usual.contains("has it already") && !usual.contains("a seat"));
    succeed(dir, &init("j"));
    assert!(warnings(dir, "authority", &AUTHORITY.replace("a/keys", "j/keys")).contains("a seat"));
    let hidden = CACHE.replace("198.51.100.1", "10.0.0.1");
    assert!(warnings(dir, "cache", &hidden).contains("not asking to be listed"));
}

#[test]
fn a_file_of_ids_must_be_there_and_names_no_range() {
    let folder = founded();
    let dir = folder.path();
    let line = check(
        dir,
        "authority",
        &format!("{AUTHORITY}reject_files = ['ids']"),
    );
    fail(dir, &line, 1, "ids: No such file");
    let ids = "# From beta\r\n\r\nAAAAAAAAAAAAAAAAAAAAAA # copy1\r\n";
    fs::write(dir.join("ids"), ids).unwrap();
    succeed(dir, &line);
    fs::write(dir.join("ids"), format!("{ids}0.0.0.0/0\n")).unwrap();
    fail(dir, &line, 1, "ids: line 4: expected an id");
}
