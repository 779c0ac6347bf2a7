//! One thread of the link: reads packets, holds each until it is due, and writes it back.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tun_rs::{SyncDevice, VIRTIO_NET_HDR_LEN};

use super::namespace::{MAX_SEGMENTS, MTU_BYTES};
use super::packet::Headers;
use super::shared::{DOWNLINKS, Shape, Shared, client_number};
use crate::{Histogram, draw::Draw};

/// Packets are delivered in batches this far apart.
const TICK: Duration = Duration::from_millis(1);
/// The most packets read before the due ones get their turn.
const READ_BATCH: usize = 512;

struct Packet {
    bytes: Box<[u8]>,
    wire_bytes: u64,
    /// The slow downlink that it has yet to pass: the client's number and kB/s.
    downlink: Option<(u32, u32)>,
}

/// Packets in flight, by the tick in which they are due.
#[derive(Default)]
struct Line(BTreeMap<u64, Vec<Packet>>);

/// Moves the packets of one of the device's queues until the link stops. Returns its lateness.
pub(super) fn run(device: &SyncDevice, shared: &Shared) -> anyhow::Result<Histogram> {
    let mut line = Line::default();
    let mut lateness = Histogram::default();
    let mut buffer = [0; VIRTIO_NET_HDR_LEN + MAX_SEGMENTS * MTU_BYTES];
    let mut rng = SmallRng::from_os_rng();
    while !shared.stopping.load(Ordering::Relaxed) {
        let mut idle = true;
        let shape = shared.shape.read().expect("no holder panics");
        for _ in 0..READ_BATCH {
            let length = match device.recv(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                other => other?,
            };
            idle = false;
            let bytes = &buffer[..length];
            if let Some(headers) = Headers::read(bytes)
                && let Some(route) = route(&headers, &shape, shared)
            {
                let lost = |_| rng.random_bool(shape.clients.packet_loss);
                let lost = (0..headers.segments)
                    .map(lost)
                    .fold(0, |all, one| all << 1 | u64::from(one));
                line.hold_survivors(&route, &headers, bytes, lost)?;
            }
        }
        drop(shape);

        let now = shared.epoch.elapsed();
        if let Some((due, packets)) = line.take_due(now) {
            idle = false;
            lateness.record(Some(now - due));
            for mut packet in packets {
                let Some((client, rate)) = packet.downlink.take() else {
                    device.send(&packet.bytes)?;
                    continue;
                };
                let queue = &shared.downlinks[client as usize % DOWNLINKS];
                if let Some(due) = queue.admit(packet.wire_bytes, rate, due) {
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

/// How a packet gets to the far end of its path.
struct Route {
    due: Duration,
    downlink: Option<(u32, u32)>,
}

/// `None` if the packet is blocked, or dropped from its uplink's queue.
fn route(headers: &Headers, shape: &Shape, shared: &Shared) -> Option<Route> {
    let (client, server) = match client_number(*headers.from.ip()) {
        Some(client) => (client, headers.to),
        None => (client_number(*headers.to.ip())?, headers.from),
    };
    let uplink = shape
        .uplinks
        .get(&SocketAddr::V4(server))
        .unwrap_or(&shape.others);
    let mut rng = Draw::Path.rng(shared.seed, client.into());
    let path = shape.clients.draw_path(&mut rng);
    if uplink.silent || (headers.is_udp && path.blocks_datagrams) {
        return None;
    }
    let is_reply = server == headers.from;
    let now = shared.epoch.elapsed();
    let sent = match is_reply {
        true => uplink
            .queue
            .admit(headers.wire_bytes, uplink.kb_per_second, now)?,
        false => now,
    };
    Some(Route {
        due: sent + path.round_trip / 2,
        downlink: path
            .downlink
            .filter(|_| is_reply)
            .map(|rate| (client, rate)),
    })
}

impl Line {
    /// Holds a burst without the segments whose bits are set in `lost`. Each segment is lost by
    /// itself, as on a wire, and after it has taken its time on the uplink.
    fn hold_survivors(
        &mut self,
        route: &Route,
        headers: &Headers,
        bytes: &[u8],
        lost: u64,
    ) -> std::io::Result<()> {
        let packet = |bytes, wire_bytes| Packet {
            bytes,
            wire_bytes,
            downlink: route.downlink,
        };
        if lost == 0 {
            self.hold(route.due, packet(bytes.into(), headers.wire_bytes));
            return Ok(());
        }
        let wire_bytes = headers.wire_bytes / headers.segments as u64;
        for (index, segment) in headers.split(bytes)?.into_iter().enumerate() {
            if lost >> index & 1 == 0 {
                self.hold(route.due, packet(segment.into(), wire_bytes));
            }
        }
        Ok(())
    }

    fn hold(&mut self, due: Duration, packet: Packet) {
        let tick = due.as_micros().div_ceil(TICK.as_micros()) as u64;
        self.0.entry(tick).or_default().push(packet);
    }

    fn take_due(&mut self, now: Duration) -> Option<(Duration, Vec<Packet>)> {
        let first = self.0.first_entry()?;
        let due = Duration::from_micros(first.key() * TICK.as_micros() as u64);
        (due <= now).then(|| (due, first.remove()))
    }
}
