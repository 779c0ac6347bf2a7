//! `authority --check` and `cache --check`.

use std::fs::{self, DirBuilder};
use std::io::{self, BufRead as _, BufReader};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::DirBuilderExt as _;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use tempfile::{TempDir, tempdir};

use crate::founding::{NAMES, found, init};
use crate::support::{PROGRAM, command, fail, succeed};

const AUTHORITY: &str = "network = 'network.toml'\nkeys = 'a/keys'\ndata_dir = 'data'\nruntime_dir = 'run'\n\
    listen = 'FIRST'\npeer_listen = 'SECOND'\n";
const CACHE: &str = "network = 'network.toml'\nkeys = 'cache-keys'\ndata_dir = 'data'\nlisten = 'FIRST'\n\
    address = '198.51.100.1:9030'\n";

fn founded() -> TempDir {
    let folder = tempdir().unwrap();
    found(folder.path());
    folder
}

/// A network in which a server may run, since all its addresses are this machine's. Nobody listens at them.
fn founded_on_loopback() -> TempDir {
    let folder = tempdir().unwrap();
    for (port, name) in (9030..).zip(NAMES) {
        let line = init(name).replace(
            &format!("{name}.example.org:9030"),
            &format!("127.0.81.3:{port}"),
        );
        succeed(
            folder.path(),
            &line.replace("[2001:db8::1]:9031", &format!("127.0.81.4:{port}")),
        );
    }
    let files = NAMES.map(|name| format!("{name}.toml")).join(" ");
    let assemble = "network assemble --test-network --name demo --genesis 2026-01-01T00:00:00Z";
    succeed(folder.path(), &format!("{assemble} {files}"));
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
    fs::write(dir.join("ids"), "").unwrap();
    assert!(succeed(dir, &line).to_string().contains("ids: it is empty"));
}

/// Whether the server gets as far as listening.
fn starts(dir: &Path, role: &str) -> bool {
    let mut server = command(dir, &format!("{role} --config config.toml"));
    let mut server = server.stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(server.stderr.take().unwrap()).lines();
    let is_listening = log.any(|line| line.unwrap().contains("listening"));
    server.kill().unwrap();
    server.wait().unwrap();
    is_listening
}

/// Whatever a start comes to keep in its folders is tried, so a step that the check lacks fails this.
#[test]
fn whatever_takes_the_place_of_a_servers_file_or_folder_stops_no_start_that_the_check_passes() {
    let obstacles: [fn(&Path) -> io::Result<()>; 3] = [
        |path| fs::write(path, "junk"),
        |path| fs::create_dir(path),
        |path| std::os::unix::fs::symlink("nowhere/at all", path),
    ];
    let cache = CACHE.replace("address = '198.51.100.1:9030'\n", "");
    for (role, config) in [("authority", AUTHORITY), ("cache", &cache)] {
        let folder = founded_on_loopback();
        let dir = folder.path();
        let config =
            (config.replace("FIRST", "127.0.81.2:9030")).replace("SECOND", "127.0.81.2:9031");
        let line = check(dir, role, &config);
        let before = everything_in(dir);
        assert!(starts(dir, role));
        let used = everything_in(dir);
        let is_made = |path: &&PathBuf| before.iter().all(|(old, _)| old != *path);
        for path in used.iter().map(|(path, _)| path).filter(is_made) {
            for put in obstacles {
                restore(dir, used.iter().filter(|(it, _)| !it.starts_with(path)));
                put(path).unwrap();
                let passes = command(dir, &line).output().unwrap().status.success();
                assert!(!passes || starts(dir, role), "{role}: {}", path.display());
            }
        }
    }
}

fn restore<'a>(dir: &Path, content: impl Iterator<Item = &'a (PathBuf, Option<Vec<u8>>)>) {
    fs::remove_dir_all(dir).unwrap();
    fs::create_dir(dir).unwrap();
    for (path, bytes) in content {
        match bytes {
            Some(bytes) => fs::write(path, bytes).unwrap(),
            None => DirBuilder::new().mode(0o700).create(path).unwrap(),
        }
    }
}

#[test]
fn a_host_whose_relays_need_more_open_files_than_it_may_have_fails_the_check() {
    let folder = founded_on_loopback();
    let section = |it| format!("[relay.r{it}]\nlisten = '127.0.{it}.1:0'\n");
    let config = "network = 'network.toml'\ndata_dir = 'data'\n".to_owned()
        + &String::from_iter((1..=20).map(section));
    fs::write(folder.path().join("config.toml"), config).unwrap();
    for (limit, passes) in [(151, false), (152, true)] {
        let line =
            format!("ulimit -n {limit}; exec '{PROGRAM}' relay --config config.toml --check");
        let mut shell = Command::new("sh");
        let output = shell
            .args(["-c", &line])
            .current_dir(&folder)
            .output()
            .unwrap();
        assert_eq!(output.status.success(), passes, "{output:?}");
    }
}
