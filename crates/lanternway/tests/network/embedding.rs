//! The client's C library, from Python and from C, against a real network.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use lanternway_format::testing::TestNetwork;
use lanternway_net::system_time;
use lanternway_testnet::Process;
use serde_json::Value;

use crate::net::{Net, await_some, relay_command};
use crate::support::command;

const BINDING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../ffi");

/// Cargo builds the library, as a dependency, beside this test's own program.
fn library_folder() -> PathBuf {
    std::env::current_exe().unwrap().parent().unwrap().into()
}

#[test]
#[ignore = "needs Python"]
fn python_and_c_choose_paths_through_the_library() {
    let net = Net::start(1);
    let _relays = ["a", "b", "c", "d"].map(|name| {
        let mut relay = command(
            net.dir(),
            &format!(
                "{} --exit-policy accept:80,443 --log-level error",
                relay_command(name)
            ),
        );
        relay.stdout(Stdio::null());
        Process::spawn(relay).unwrap()
    });
    let (script, out) = (
        Path::new(BINDING).join("examples/paths.py"),
        net.dir().join("paths"),
    );
    assert!(fs::read_to_string(&script).unwrap().lines().count() < 30);
    let mut python = Command::new("python3");
    python
        .arg(script)
        .arg(library_folder().join("liblanternway_ffi.so"));
    python
        .args(["network.toml", "state"])
        .current_dir(net.dir());
    python.stdout(fs::File::create(&out).unwrap());
    let _python = Process::spawn(python).unwrap();
    let path: Value = await_some("a path from Python", || {
        let text = fs::read_to_string(&out).ok()?;
        let line = text.lines().find(|line| line.ends_with("}}"))?;
        serde_json::from_str(line.split_once(' ')?.1).ok()
    });
    let document = net.await_document(&net.authorities[0], "any document", |_| true);
    let mut ids =
        Vec::from(["guard", "middle", "exit"].map(|hop| path[hop]["id"].as_str().unwrap()));
    ids.retain(|id| {
        document
            .body()
            .relays()
            .any(|relay| relay.id().to_string() == *id)
    });
    ids.sort();
    ids.dedup();
    assert_eq!(ids.len(), 3, "{path}");

    let network = fs::read_to_string(net.dir().join("network.toml")).unwrap();
    let checked = Command::new(compile("check", net.dir()))
        .arg(network)
        .status();
    assert!(checked.unwrap().success());
}

#[test]
#[ignore = "long"]
fn a_proxy_that_resets_its_connections_does_not_kill_a_c_program() {
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("socks5h://{}", proxy.local_addr().unwrap());
    std::thread::spawn(move || {
        for (mut stream, pause_us) in proxy.incoming().flatten().zip((0..200).step_by(5).cycle()) {
            for reply in [&[5, 0][..], &[5, 0, 0, 1, 0, 0, 0, 0, 0, 0]] {
                let _ = stream.read(&mut [0; 512]).and_then(|_| stream.write(reply));
            }
            // The reset must fall between the client's last read and its request, so each comes later.
            let granted = Instant::now();
            while granted.elapsed() < Duration::from_micros(pause_us) {}
            let _ = socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO));
            let _ = stream.shutdown(Shutdown::Write);
        }
    });
    let folder = tempfile::tempdir().unwrap();
    let network = TestNetwork::new(system_time(), Duration::from_secs(60)).network;
    let mut program = Command::new(compile("resets", folder.path()));
    let status = program
        .args([network.file().to_toml(), address])
        .status()
        .unwrap();
    assert!(status.success(), "{status}");
}

#[test]
fn a_host_may_use_a_client_in_a_handler_of_atexit() {
    play("exit");
}

#[test]
fn a_client_goes_on_when_its_host_is_refused_a_thread() {
    play("threads");
}

#[test]
fn a_client_in_a_forked_child_leaves_its_hosts_sockets_alone() {
    play("fork");
}

#[test]
fn a_relative_state_folder_stays_when_its_host_changes_directory() {
    play("move");
}

#[test]
fn the_librarys_threads_take_none_of_the_hosts_signals() {
    play("signal");
}

#[test]
#[ignore = "long"]
fn opening_a_folder_whose_disk_hangs_ends_with_an_error() {
    play("stall");
}

/// Runs a scene of `hosts.c`.
fn play(scene: &str) {
    let unheard = tokio::net::TcpSocket::new_v4().unwrap();
    unheard.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let test = TestNetwork::with(system_time(), Duration::from_secs(60), |file| {
        for authority in &mut file.authorities {
            authority.url = format!("http://{}", unheard.local_addr().unwrap());
        }
    });
    let folder = tempfile::tempdir().unwrap();
    let mut host = Command::new(compile("hosts", folder.path()));
    host.args([scene, &test.network.file().to_toml()]);
    let status = host.current_dir(&folder).status().unwrap();
    assert!(status.success(), "{status}");
}

/// Builds one of the library's test programs in `folder`.
pub fn compile(name: &str, folder: &Path) -> PathBuf {
    let compiled = Command::new("cc")
        .args([
            "-Wall",
            "-Werror",
            "-rdynamic",
            "-o",
            name,
            &format!("-I{BINDING}/include"),
        ])
        .arg(format!("{BINDING}/tests/{name}.c"))
        .arg(library_folder().join("liblanternway_ffi.so"))
        .current_dir(folder)
        .status();
    assert!(compiled.unwrap().success());
    folder.join(name)
}
