//! What signals do to each command, whatever started it.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;

use lanternway_testnet::{Plan, Ports, Process};
use nix::sys::signal::Signal::{self, SIGHUP, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXFSZ};
use nix::unistd::Pid;

use crate::net::{Net, PERIOD, await_some, relay_command};
use crate::support::{PROGRAM, command};

fn silent_network() -> Net {
    let mut ports = Ports::default();
    let plan = Plan::loopback(PERIOD, 1, &mut ports).unwrap();
    Net::found(&plan, ports)
}

/// Runs a shell's line, in which `$LANTERNWAY` is the program.
fn shell(dir: &Path, line: &str) -> Process {
    let log = File::create(dir.join("log")).unwrap();
    let mut command = Command::new("sh");
    command.current_dir(dir).env("LANTERNWAY", PROGRAM);
    command.args(["-c", line]);
    command.stdout(log.try_clone().unwrap()).stderr(log);
    Process::spawn(command).unwrap()
}

fn log(dir: &Path) -> String {
    fs::read_to_string(dir.join("log")).unwrap()
}

fn send(pid: u32, signal: Signal) {
    nix::sys::signal::kill(Pid::from_raw(pid as i32), signal).unwrap();
}

fn only_child(pid: u32) -> u32 {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
    children.unwrap().trim().parse().unwrap()
}

fn catches(pid: u32, signal: Signal) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let mask = status.lines().find_map(|it| it.strip_prefix("SigCgt:\t"));
    u64::from_str_radix(mask.unwrap(), 16).unwrap() >> (signal as u32 - 1) & 1 == 1
}

#[test]
#[ignore = "long"]
fn each_lasting_command_outlives_hang_ups_and_stops_though_its_parent_blocked_signals() {
    let mut net = silent_network();
    let nodes = [&net.authorities[0], &net.testnet.caches()[0]].map(Clone::clone);
    net.cluster.claim_ports(&nodes).unwrap();
    let nodes = nodes.map(|node| node.command(Path::new(PROGRAM))[1..].join(" "));
    let others = [
        relay_command("relay"),
        "archive --network network.toml --dir archive --listen 127.0.0.1:0".into(),
        "mirror --network network.toml --out mirror".into(),
        "follow --network network.toml --state state".into(),
    ];
    let stops = [SIGTERM, SIGQUIT].into_iter().cycle();
    for (line, stop) in nodes.into_iter().chain(others).zip(stops) {
        let blocked = format!("exec env --block-signal \"$LANTERNWAY\" {line}");
        let mut process = shell(net.dir(), &blocked);
        let pid = process.pid();
        await_some("its start", || catches(pid, SIGTERM).then_some(()));
        await_some("a line about the signal", || {
            assert_eq!(process.exit_status(), None, "{line}");
            for signal in [SIGHUP, SIGUSR1, SIGUSR2, SIGXFSZ] {
                send(pid, signal);
            }
            log(net.dir()).contains("got SIGHUP").then_some(())
        });
        send(pid, stop);
        let end = await_some("its end", || process.exit_status());
        assert!(end.success(), "{line}: {end}");
    }
}

#[test]
#[ignore = "needs script"]
fn a_server_stops_in_good_order_when_its_terminal_is_closed() {
    let net = silent_network();
    let cache = net.testnet.caches()[0].command(Path::new(PROGRAM));
    let cache = format!("exec {} >>log 2>&1", cache.join(" "));
    let line = format!("exec script -qc '{cache}' /dev/null");
    let terminal = shell(net.dir(), &line);
    let await_line = |text| await_some(text, || log(net.dir()).contains(text).then_some(()));
    await_line("the cache is listening");
    drop(terminal);
    await_line("Stopped");
}

#[test]
#[ignore = "needs script"]
fn a_server_that_was_detached_from_its_terminal_outlives_it_and_later_hang_ups() {
    // Each server's parent outlives the terminal too, and notes the server's id.
    for (detach, after_the_logout) in [("", 0), ("setsid env --default-signal", 5)] {
        let net = silent_network();
        let (dir, cache) = (net.dir(), &net.testnet.caches()[0]);
        let cache = cache.command(Path::new(PROGRAM)).join(" ");
        let start =
            format!("trap '' HUP; exec 3<&0; {detach} {cache} <&3 >>log 2>&1 & echo $! >pid; wait");
        fs::write(dir.join("start"), start).unwrap();
        let line = "exec script -qc 'exec sh start' /dev/null";
        let terminal = shell(dir, line);
        let pid = await_some("its start", || {
            let pid = fs::read_to_string(dir.join("pid"))
                .ok()?
                .trim()
                .parse()
                .ok();
            pid.filter(|_| log(dir).contains("the cache is listening"))
        });
        drop(terminal);
        std::thread::sleep(std::time::Duration::from_secs(after_the_logout));
        send(pid, SIGHUP);
        let outcome = await_some("a line about the signal", || {
            let mut lines = ["Stopped", "got SIGHUP"].into_iter();
            lines.find(|it| log(dir).contains(it))
        });
        assert_eq!(outcome, "got SIGHUP", "{detach}");
        send(pid, SIGTERM);
        await_some("its end", || log(dir).contains("Stopped").then_some(()));
    }
}

#[test]
#[ignore = "long"]
fn a_limit_on_the_size_of_files_gives_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -f 0 && exec \"$0\" manuals pages", PROGRAM]);
    let ended = command.current_dir(&folder).output().unwrap();
    assert_eq!(ended.status.code(), Some(1), "{ended:?}");
    assert!(String::from_utf8_lossy(&ended.stderr).contains("File too large"));
}

#[test]
#[ignore = "needs unshare"]
fn a_short_command_can_be_stopped_as_a_containers_first_process() {
    let net = silent_network();
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    silent.set_nonblocking(true).unwrap();
    let line = format!(
        "exec unshare --map-root-user --pid --kill-child \
         \"$LANTERNWAY\" fetch --network network.toml --state state --from http://{}",
        silent.local_addr().unwrap()
    );
    let mut container = shell(net.dir(), &line);
    let _request = await_some("its request", || silent.accept().ok());
    send(only_child(container.pid()), SIGTERM);
    let end = await_some("its end", || container.exit_status());
    assert_eq!(end.code(), Some(143), "{}", log(net.dir()));
}

#[test]
#[ignore = "long"]
fn a_signal_ends_a_single_upload_that_is_blocked_on_its_output() {
    let net = Net::start(0);
    let (_unread, mut full) = std::os::unix::net::UnixStream::pair().unwrap();
    full.set_nonblocking(true).unwrap();
    while full.write(&[0]).is_ok() {}
    full.set_nonblocking(false).unwrap();
    let mut relay = command(net.dir(), &format!("{} --once", relay_command("relay")));
    let mut relay = relay.stdout(OwnedFd::from(full)).spawn().unwrap();
    await_some("its receipt", || {
        net.dir().join("relay/receipt").exists().then_some(())
    });
    net.await_everyone(&net.authorities[0]);
    send(relay.id(), SIGTERM);
    let status = await_some("its end", || relay.try_wait().unwrap());
    assert_eq!(status.signal(), Some(SIGTERM as i32));
}
