//! One thread of the link: reads packets, holds each until it is due, and writes it back.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use etherparse::{Ipv4HeaderSlice, TcpHeaderSlice};
use tun_rs::{SyncDevice, VIRTIO_NET_HDR_LEN};

use super::namespace::{MAX_SEGMENTS, MTU_BYTES};
use super::{DOWNLINKS, Shape, Shared, client_number};
use crate::{Draw, Histogram};

/// Packets are delivered in batches this far apart.
const TICK: Duration = Duration::from_millis(1);
/// The most packets read before the due ones get their turn.
const READ_BATCH: usize = 512;
/// What Ethernet's header adds to each segment.
const FRAME_BYTES: usize = 14;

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
    while !shared.stopping.load(Ordering::Relaxed) {
        let mut idle = true;
        let shape = shared.shape.read().expect("no holder panics");
        for _ in 0..READ_BATCH {
            let length = match device.recv(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                other => other?,
            };
            idle = false;
            if let Some((due, packet)) = route(&buffer[..length], &shape, shared) {
                line.hold(due, packet);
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

/// When the packet reaches the far end of its path, or `None` if it is lost.
fn route(bytes: &[u8], shape: &Shape, shared: &Shared) -> Option<(Duration, Packet)> {
    let datagram = bytes.get(VIRTIO_NET_HDR_LEN..)?;
    let ip = Ipv4HeaderSlice::from_slice(datagram).ok()?;
    let tcp = TcpHeaderSlice::from_slice(&datagram[ip.slice().len()..]).ok()?;
    let header_bytes = ip.slice().len() + tcp.slice().len();
    let payload_bytes = datagram.len() - header_bytes;
    let segments = payload_bytes.div_ceil(MTU_BYTES - header_bytes).max(1);
    let wire_bytes = (payload_bytes + segments * (header_bytes + FRAME_BYTES)) as u64;

    let from = SocketAddr::from((ip.source_addr(), tcp.source_port()));
    let to = SocketAddr::from((ip.destination_addr(), tcp.destination_port()));
    let (client, server) = match client_number(ip.source_addr()) {
        Some(client) => (client, to),
        None => (client_number(ip.destination_addr())?, from),
    };
    let uplink = shape.uplinks.get(&server).unwrap_or(&shape.others);
    if uplink.silent {
        return None;
    }

    let mut rng = Draw::Path.rng(shared.seed, client.into());
    let (round_trip, downlink) = shape.clients.draw_path(&mut rng);
    let is_reply = server == from;
    let now = shared.epoch.elapsed();
    let sent = match is_reply {
        true => uplink.queue.admit(wire_bytes, uplink.kb_per_second, now)?,
        false => now,
    };
    let packet = Packet {
        bytes: bytes.into(),
        wire_bytes,
        downlink: downlink.filter(|_| is_reply).map(|rate| (client, rate)),
    };
    Some((sent + round_trip / 2, packet))
}

impl Line {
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
