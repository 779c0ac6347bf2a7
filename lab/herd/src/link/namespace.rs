//! The run's own network namespace, and the device and rules that divert clients' packets.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Context, ensure};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::paths::FIRST_CLIENT;

pub(super) const MTU_BYTES: usize = 1500;
/// As with a network card's offloads, a burst of up to this many segments is handled as one packet.
pub(super) const MAX_SEGMENTS: usize = 8;

const DEVICE: &str = "herd";
/// Set in the environment of a process that [`enter_namespace`] started.
const INSIDE: &str = "LANTERNWAY_LAB_NAMESPACE";
/// Packets that wait for a thread of the link. Losing one there would be no queue's doing.
const DEVICE_QUEUE_PACKETS: u32 = 30_000;

/// Starts this program again, with the same arguments and process id, in a new network namespace
/// that has only loopback. Returns once it is inside. Needs `unshare` and `ip`, and no root.
pub fn enter_namespace() -> anyhow::Result<()> {
    if std::env::var_os(INSIDE).is_some() {
        return ip("link set lo up");
    }
    let error = Command::new("unshare")
        .args(["--map-root-user", "--net", "--"])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1))
        .env(INSIDE, "1")
        .exec();
    Err(error).context("shaped links need the program unshare, from util-linux")
}

/// Makes the device, with `queues` queues that don't block, and routes clients through it.
pub(super) fn open_device(queues: usize) -> anyhow::Result<Vec<SyncDevice>> {
    ensure!(
        std::env::var_os(INSIDE).is_some(),
        "links are shaped only inside the run's own network namespace"
    );
    let builder = DeviceBuilder::new()
        .name(DEVICE)
        .multi_queue(true)
        .offload(true);
    let mut devices = vec![builder.build_sync().context("can't open /dev/net/tun")?];
    for _ in 1..queues {
        devices.push(devices[0].try_clone()?);
    }
    for device in &devices {
        device.set_nonblocking(true)?;
    }
    for (key, value) in [
        ("conf/all/rp_filter", "0"),
        (&format!("conf/{DEVICE}/rp_filter"), "0"),
        (&format!("conf/{DEVICE}/route_localnet"), "1"),
        (&format!("conf/{DEVICE}/accept_local"), "1"),
        // A server would otherwise remember a client's round trip from one period to the next.
        ("tcp_no_metrics_save", "1"),
    ] {
        let path = format!("/proc/sys/net/ipv4/{key}");
        std::fs::write(&path, value).with_context(|| format!("can't write {path}"))?;
    }
    // `iif lo` matches only packets made here, so one that the link writes back is delivered.
    for command in [
        &format!("link set {DEVICE} up mtu {MTU_BYTES} txqueuelen {DEVICE_QUEUE_PACKETS}"),
        &format!("link set {DEVICE} gso_max_segs {MAX_SEGMENTS}"),
        &format!("route add default dev {DEVICE} table 1"),
        &format!("rule add priority 1 iif lo from {FIRST_CLIENT}/9 table 1"),
        &format!("rule add priority 2 iif lo to {FIRST_CLIENT}/9 table 1"),
        "rule add priority 3 table local",
        "rule delete priority 0",
    ] {
        ip(command)?;
    }
    Ok(devices)
}

/// Makes the connections of clients use this congestion control, at both ends, in place of the kernel's default.
pub fn choose_congestion_control(name: &str) -> anyhow::Result<()> {
    ip(&format!(
        "route replace default dev {DEVICE} table 1 congctl {name}"
    ))
}

fn ip(arguments: &str) -> anyhow::Result<()> {
    let output = Command::new("ip").args(arguments.split(' ')).output();
    let output = output.context("shaped links need the program ip, from iproute2")?;
    let cause = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "ip {arguments}: {}", cause.trim());
    Ok(())
}
