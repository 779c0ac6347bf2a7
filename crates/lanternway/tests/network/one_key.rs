//! Several folders with one key: the later command wins, whatever their machines' clocks say.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use lanternway_format::{Entry, SignedDescriptor, Standing, revision};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::{system_time, wire};
use lanternway_testnet::Ports;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use crate::clocks::faketime_library;
use crate::net::{Net, request};
use crate::support::command;

const DAY_S: i64 = 86_400;

/// A network, and a liar that passes questions on, and keeps each upload for later.
struct Scene {
    net: Net,
    kept: mpsc::Receiver<SignedDescriptor>,
    _ports: Ports,
}

impl Scene {
    /// The key is in the folder `first`, and is listed. By `liar.toml`, only the liar can be reached.
    fn start() -> Self {
        let (net, mut ports) = (Net::start(0), Ports::default());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut file = net.testnet.network().file().clone();
        let honest = file.authorities[0].url.clone();
        for member in &mut file.authorities {
            member.url = format!("http://{}", ports.free().unwrap());
        }
        file.authorities[0].url = format!("http://{}", listener.local_addr().unwrap());
        fs::write(net.dir().join("liar.toml"), file.to_toml()).unwrap();
        let (keep, kept) = mpsc::channel();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let _hung_up = lie(stream, &honest, &keep);
            }
        });
        net.upload_once("first", "");
        Self {
            net,
            kept,
            _ports: ports,
        }
    }

    /// `lanternway relay` with that key, on a machine whose clock is so far ahead.
    fn relay(&self, options: &str, ahead_s: i64) -> Command {
        let line = format!("relay --identity-key first/identity.key --json {options}");
        let mut relay = command(self.net.dir(), &line);
        relay.env("LD_PRELOAD", faketime_library());
        relay.env("FAKETIME", format!("{ahead_s:+}"));
        relay.env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        relay.env("FAKETIME_DISABLE_SHM", "1");
        relay
    }

    /// Runs a command that must get a receipt, and returns its revision, which must be the time.
    #[track_caller]
    fn acknowledged(&self, options: &str, ahead_s: i64) -> u32 {
        let before = revision::at(system_time() - Duration::from_millis(5));
        let options = format!("--network network.toml {options}");
        let output = self.relay(&options, ahead_s).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let receipt: Value = serde_json::from_slice(&output.stdout).unwrap();
        let signed = receipt["revision"].as_u64().unwrap() as u32;
        assert!((before..=revision::at(system_time())).contains(&signed));
        signed
    }

    /// Runs a command that reaches only the liar, and stops it with this signal once that has its upload.
    fn kept(&self, options: &str, ahead_s: i64, signal: Signal) -> SignedDescriptor {
        self.kept.try_iter().for_each(drop);
        let mut relay = self.relay(&format!("--network liar.toml {options}"), ahead_s);
        let mut relay = relay.stdout(Stdio::null()).spawn().unwrap();
        let kept = self.kept.recv_timeout(Duration::from_secs(60));
        kill(Pid::from_raw(relay.id() as i32), signal).unwrap();
        let (status, kept) = (relay.wait().unwrap(), kept.unwrap());
        assert!(kept.profile().revision < revision::at(system_time()));
        match options.contains("--once") {
            true => assert_eq!(status.signal(), Some(signal as i32)),
            false => assert_eq!(status.code(), Some(0)),
        }
        kept
    }

    /// The liar posts it everywhere. Returns the key's entry in a later list.
    fn post(&self, kept: &SignedDescriptor) -> Entry {
        for authority in &self.net.authorities {
            let upload = http::post(wire::UPLOAD_PATH, kept.bytes().clone());
            let status = request(&authority.url, upload).unwrap().status();
            assert_ne!(status, StatusCode::OK);
        }
        let list = self.net.await_everyone(&self.net.authorities[0]);
        list.body().entry(&kept.profile().identity).unwrap().clone()
    }
}

fn lie(
    stream: TcpStream,
    honest: &str,
    keep: &mpsc::Sender<SignedDescriptor>,
) -> std::io::Result<()> {
    let (mut stream, mut head) = (BufReader::new(stream), String::new());
    while stream.read_line(&mut head)? > 2 {}
    let (path, mut reply) = (head.split(' ').nth(1).unwrap_or_default(), None);
    if path == wire::UPLOAD_PATH {
        let length = head.split_once("content-length: ").unwrap().1;
        let mut body = vec![0; length.lines().next().unwrap().parse().unwrap()];
        stream.read_exact(&mut body)?;
        let _test_has_ended = keep.send(SignedDescriptor::parse(body.into()).unwrap());
    } else if path.starts_with(wire::TESTIMONY_PREFIX) {
        reply = request(honest, http::get(path)).filter(|it| it.status().is_success());
    }
    let (status, body) = reply.map_or((503, Default::default()), |it| (200, it.into_body()));
    let head = format!(
        "HTTP/1.1 {status} -\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream
        .get_mut()
        .write_all(&[head.as_bytes(), &body].concat())
}

#[test]
#[ignore = "needs libfaketime"]
fn a_kept_upload_displaces_no_later_one_whatever_the_two_clocks_say() {
    let scene = Scene::start();
    // One address for all, so that nothing is refused for want of an answer to a probe.
    let mut ports = Ports::default();
    let listen = format!("--listen {}", ports.free().unwrap());
    for (earlier_s, later_s, ending, signal) in [
        (3600, 0, "--once", Signal::SIGINT),
        (3600, 3600, "--once", Signal::SIGTERM),
        (DAY_S, -DAY_S, "", Signal::SIGTERM),
    ] {
        let earlier = format!("--dir one --nickname earlier {listen} {ending}");
        let kept = scene.kept(&earlier, earlier_s, signal);
        let later = format!("--dir other --nickname later {listen} --once");
        let signed = scene.acknowledged(&later, later_s);
        let listed = scene.post(&kept).profile;
        assert_eq!(
            (listed.nickname.as_str(), listed.revision),
            ("later", signed)
        );
    }
}

#[test]
#[ignore = "needs libfaketime"]
fn a_folder_from_a_backup_outranks_what_was_sent_since() {
    let scene = Scene::start();
    let copy = |from: &str, to: &str| {
        let mut cp = Command::new("cp");
        assert!(
            cp.current_dir(scene.net.dir())
                .args(["-a", from, to])
                .status()
                .unwrap()
                .success()
        );
    };
    copy("first", "backup");
    let options = "--dir first --listen 127.0.0.1:0 --once";
    scene.acknowledged(&format!("{options} --nickname since"), 0);
    let kept = scene.kept(&format!("{options} --nickname kept"), 0, Signal::SIGINT);
    fs::remove_dir_all(scene.net.dir().join("first")).unwrap();
    copy("backup", "first");
    let signed = scene.acknowledged(&format!("{options} --nickname restored"), -600);
    let listed = scene.post(&kept).profile;
    assert_eq!(
        (listed.nickname.as_str(), listed.revision),
        ("restored", signed)
    );
}

/// The second time, the list already shows a farewell.
#[test]
#[ignore = "needs libfaketime"]
fn a_kept_return_undoes_no_later_farewell() {
    let scene = Scene::start();
    let mut ports = Ports::default();
    let start = format!("--dir first --listen {} --once", ports.free().unwrap());
    scene.acknowledged(&start, 0);
    scene.net.await_everyone(&scene.net.authorities[0]);
    for _ in 0..2 {
        let kept = scene.kept(&start, 600, Signal::SIGTERM);
        let signed = scene.acknowledged("--dir elsewhere --leave", -600);
        let listed = scene.post(&kept).profile;
        assert_eq!(
            (listed.standing, listed.revision),
            (Standing::Leaving, signed)
        );
    }
}
