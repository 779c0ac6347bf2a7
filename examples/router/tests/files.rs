//! The relay, when it runs out of files.

use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

#[test]
fn a_relay_outlasts_a_lack_of_files() {
    let folder = tempfile::tempdir().unwrap();
    let key = format!("format = 1\nsecret = \"{}\"\n", "17".repeat(32));
    std::fs::write(folder.path().join("key"), key).unwrap();
    // No other test uses this address, so none takes the port meanwhile.
    let address = TcpListener::bind("127.13.13.13:0").unwrap().local_addr();
    let address = address.unwrap().to_string();
    let script = r#"ulimit -n 24 && exec "$0" relay --listen "$1" --onion-key key --proofs ."#;
    let mut relay = Command::new("sh")
        .args([
            "-c",
            script,
            env!("CARGO_BIN_EXE_lanternway-router"),
            &address,
        ])
        .current_dir(folder.path())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut connections = Vec::new();
    while connections.len() < 24 && relay.try_wait().unwrap().is_none() {
        connections.extend(TcpStream::connect(&address));
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    let said = BufReader::new(relay.stderr.take().unwrap()).lines();
    let waits = said.filter(|it| it.as_ref().unwrap().contains("has to wait"));
    let tries = waits.take(2).count();
    relay.kill().unwrap();
    relay.wait().unwrap();
    assert_eq!(tries, 2);
}
