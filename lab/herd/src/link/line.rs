//! One thread of the link: reads packets, holds each until it is due, and writes it back.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use etherparse::{Ipv4HeaderSlice, TcpHeaderSlice};
use tun_rs::SyncDevice;

use super::namespace::MTU_BYTES;
use super::{DOWNLINKS, Shape, Shared, client_number};
use crate::{Draw, Histogram};

/// Packets are delivered in batches this far apart.
const TICK: Duration = Duration::from_micros(500);
/// The most packets read before the due ones get their turn.
const READ_BATCH: usize = 512;

struct Packet {
    bytes: Box<[u8]>,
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
    let mut buffer = [0; MTU_BYTES as usize];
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
                if let Some(due) = queue.admit(packet.bytes.len(), rate, due) {
                    line.hold(due, packet);
                }
            }
        }
        if idle {
            std::thread::sleep(TICK);
        }
    }
    Ok(lateness)
}

/// When the packet reaches the far end of its path, or `None` if it is lost.
fn route(bytes: &[u8], shape: &Shape, shared: &Shared) -> Option<(Duration, Packet)> {
    let ip = Ipv4HeaderSlice::from_slice(bytes).ok()?;
    let tcp = TcpHeaderSlice::from_slice(&bytes[ip.slice().len()..]).ok()?;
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
        true => uplink.queue.admit(bytes.len(), uplink.kb_per_second, now)?,
        false => now,
    };
    let packet = Packet {
        bytes: bytes.into(),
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
