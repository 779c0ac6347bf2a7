//! One thread of the link: reads packets, holds each until it is due, and writes it back.

use std::io::ErrorKind;
use std::sync::atomic::Ordering;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tun_rs::{SyncDevice, VIRTIO_NET_HDR_LEN};

use super::namespace::{MAX_SEGMENTS, MTU_BYTES};
use super::packet::{Headers, readdress};
use super::paths::Route;
use super::{Downlink, Schedule, Shared, TICK};
use crate::Histogram;

/// The most packets read before the due ones get their turn.
const READ_BATCH: usize = 512;

struct Packet {
    bytes: Box<[u8]>,
    wire_bytes: u64,
    downlink: Option<Downlink>,
}

/// Moves the packets of one of the device's queues until the link stops. Returns its lateness.
pub(super) fn run(device: &SyncDevice, shared: &Shared) -> anyhow::Result<Histogram> {
    let mut line = Schedule::default();
    let mut lateness = Histogram::default();
    let mut buffer = [0; VIRTIO_NET_HDR_LEN + MAX_SEGMENTS * MTU_BYTES];
    let mut rng = SmallRng::from_os_rng();
    while !shared.stopping.load(Ordering::Relaxed) {
        let mut idle = true;
        for _ in 0..READ_BATCH {
            let length = match device.recv(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                other => other?,
            };
            idle = false;
            let (bytes, now) = (&mut buffer[..length], shared.epoch.elapsed());
            if let Some(headers) = Headers::read(bytes)
                && let ends = [headers.from, headers.to]
                && let Some(route) =
                    (shared.paths).route(ends, headers.is_udp, headers.wire_bytes, now)
            {
                if route.ends != ends {
                    readdress(bytes, route.ends)?;
                }
                hold_survivors(&mut line, &route, &headers, bytes, &mut rng)?;
            }
        }

        let now = shared.epoch.elapsed();
        if let Some((due, packets)) = line.take_due(now) {
            idle = false;
            lateness.record(Some(now - due));
            for mut packet in packets {
                let Some(downlink) = packet.downlink.take() else {
                    device.send(&packet.bytes)?;
                    continue;
                };
                if let Some(due) = shared.paths.pass(downlink, packet.wire_bytes, due) {
                    line.hold(due, packet);
                }
            }
        }
        if idle {
            std::thread::sleep(TICK / 2);
        }
    }
    Ok(lateness)
}

/// Holds what is left of a burst. Each segment is lost, and passes a slow downlink, by itself, as
/// on a wire. A burst that needs neither stays whole, which is far less work.
fn hold_survivors(
    line: &mut Schedule<Packet>,
    route: &Route,
    headers: &Headers,
    bytes: &[u8],
    rng: &mut SmallRng,
) -> std::io::Result<()> {
    let packet = |bytes: Box<[u8]>, wire_bytes| Packet {
        bytes,
        wire_bytes,
        downlink: route.downlink,
    };
    let lost = (0..headers.segments).map(|_| rng.random_bool(route.loss));
    let lost = lost.fold(0, |all, one| all << 1 | u64::from(one));
    if lost == 0 && route.downlink.is_none() {
        line.hold(route.due, packet(bytes.into(), headers.wire_bytes));
        return Ok(());
    }
    let wire_bytes = headers.wire_bytes / headers.segments as u64;
    for (index, segment) in headers.split(bytes)?.into_iter().enumerate() {
        if lost >> index & 1 == 0 {
            line.hold(route.due, packet(segment.into(), wire_bytes));
        }
    }
    Ok(())
}
