//! One thread of the link: reads packets, holds each until it is due, and delivers it.

use std::io::ErrorKind;
use std::net::SocketAddrV4;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tun_rs::{SyncDevice, VIRTIO_NET_HDR_LEN};

use super::namespace::{MAX_SEGMENTS, MTU_BYTES};
use super::packet::{self, Headers};
use super::paths::{Route, client_number};
use super::trunk::{self, Frame, LinkEnd};
use super::{DATAGRAM_HEADER_BYTES, Downlink, FRAME_BYTES, Schedule, Shared, TICK};
use crate::Histogram;

/// The most packets read before the due ones get their turn.
const READ_BATCH: usize = 512;

struct Line<'a> {
    device: &'a SyncDevice,
    shared: &'a Shared,
    held: Schedule<Packet<'a>>,
    lateness: Histogram,
    rng: SmallRng,
}

struct Packet<'a> {
    bytes: Bytes,
    exit: Exit<'a>,
    wire_bytes: u64,
    downlink: Option<Downlink>,
}

#[derive(Clone, Copy)]
enum Exit<'a> {
    /// The packet's bytes have all their headers.
    Device,
    /// They are only datagrams, which lie end to end.
    Trunk {
        trunk: &'a LinkEnd,
        ends: [SocketAddrV4; 2],
        datagram_bytes: usize,
    },
}

/// Moves the packets of one of the device's queues, and of some trunks, until the link stops.
/// Returns its lateness.
pub(super) fn run(
    device: &SyncDevice,
    trunks: &[&LinkEnd],
    shared: &Shared,
) -> anyhow::Result<Histogram> {
    let mut line = Line {
        device,
        shared,
        held: Schedule::default(),
        lateness: Histogram::default(),
        rng: SmallRng::from_os_rng(),
    };
    let mut buffer = [0; VIRTIO_NET_HDR_LEN + MAX_SEGMENTS * MTU_BYTES];
    while !shared.stopping.load(Ordering::Relaxed) {
        let is_dry = line.read_device(&mut buffer)?;
        let is_on_time = line.deliver()?;
        for trunk in trunks {
            line.exchange(trunk)?;
        }
        if is_dry && is_on_time {
            std::thread::sleep(TICK / 2);
        }
    }
    Ok(line.lateness)
}

impl<'a> Line<'a> {
    /// Whether it has read all.
    fn read_device(&mut self, buffer: &mut [u8]) -> anyhow::Result<bool> {
        for _ in 0..READ_BATCH {
            let length = match self.device.recv(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(true),
                other => other?,
            };
            let (bytes, now) = (&mut buffer[..length], self.shared.epoch.elapsed());
            if let Some(headers) = Headers::read(bytes)
                && let ends = [headers.from, headers.to]
                && let Some(route) = (self.shared.paths).route(
                    ends,
                    headers.is_udp,
                    (headers.segments as u64, headers.wire_bytes),
                    now,
                )
            {
                if route.ends != ends {
                    packet::readdress(bytes, route.ends)?;
                }
                self.hold_survivors(&route, &headers, Bytes::copy_from_slice(bytes))?;
            }
        }
        Ok(false)
    }

    /// Holds what is left of a burst. Each segment is lost, and passes a slow downlink, by itself, as
    /// on a wire. A burst that needs neither stays whole, which is far less work.
    fn hold_survivors(
        &mut self,
        route: &Route,
        headers: &Headers,
        bytes: Bytes,
    ) -> std::io::Result<()> {
        let lost = (0..headers.segments).map(|_| self.rng.random_bool(route.loss));
        let lost = lost.fold(0, |all, one| all << 1 | u64::from(one));
        let (exit, is_whole) = (
            self.exit(route, headers),
            lost == 0 && route.downlink.is_none(),
        );
        let pieces = match exit {
            Exit::Device if is_whole => vec![bytes],
            Exit::Device => headers
                .split(&bytes)?
                .into_iter()
                .map(Bytes::from)
                .collect(),
            Exit::Trunk { .. } if is_whole => vec![bytes.slice_ref(headers.payload(&bytes))],
            Exit::Trunk { datagram_bytes, .. } => {
                let datagrams = headers.payload(&bytes).chunks(datagram_bytes);
                datagrams
                    .map(|datagram| bytes.slice_ref(datagram))
                    .collect()
            }
        };
        for (index, bytes) in pieces.into_iter().enumerate() {
            let wire_bytes = match exit {
                _ if is_whole => headers.wire_bytes,
                Exit::Device => (bytes.len() - VIRTIO_NET_HDR_LEN + FRAME_BYTES) as u64,
                Exit::Trunk { .. } => (bytes.len() + DATAGRAM_HEADER_BYTES) as u64,
            };
            if lost >> index & 1 == 0 {
                let downlink = route.downlink;
                self.held.hold(
                    route.due,
                    Packet {
                        bytes,
                        exit,
                        wire_bytes,
                        downlink,
                    },
                );
            } else {
                self.shared.paths.lose(route, wire_bytes);
            }
        }
        Ok(())
    }

    fn exit(&self, route: &Route, headers: &Headers) -> Exit<'a> {
        let ([_, to], trunks) = (route.ends, &self.shared.trunks);
        match client_number(*to.ip()).and_then(|client| (client as usize).checked_rem(trunks.len()))
        {
            Some(shard) if headers.is_udp && trunk::PORTS.contains(&to.port()) => Exit::Trunk {
                trunk: &trunks[shard],
                ends: route.ends,
                datagram_bytes: headers.segment_bytes(),
            },
            _ => Exit::Device,
        }
    }

    /// Delivers the earliest batch, if it is due, and says whether none was.
    fn deliver(&mut self) -> std::io::Result<bool> {
        let now = self.shared.epoch.elapsed();
        let Some((due, packets)) = self.held.take_due(now) else {
            return Ok(true);
        };
        self.lateness.record(Some(now - due));
        for mut packet in packets {
            match (packet.downlink.take(), packet.exit) {
                (Some(downlink), _) => {
                    if let Some(due) = self.shared.paths.pass(downlink, packet.wire_bytes, due) {
                        self.held.hold(due, packet);
                    }
                }
                (None, Exit::Device) => drop(self.device.send(&packet.bytes)?),
                (
                    None,
                    Exit::Trunk {
                        trunk,
                        ends,
                        datagram_bytes,
                    },
                ) => trunk.send(ends, packet.bytes.chunks(datagram_bytes)),
            }
        }
        Ok(false)
    }

    fn exchange(&mut self, trunk: &LinkEnd) -> anyhow::Result<()> {
        let mut frames = Vec::new();
        if let Some(behind) = trunk.exchange(&mut frames)? {
            self.lateness.record(Some(behind));
        }
        for Frame { ends, payload } in frames {
            let (wire_bytes, now) = (
                (payload.len() + DATAGRAM_HEADER_BYTES) as u64,
                self.shared.epoch.elapsed(),
            );
            if let Some(route) = self.shared.paths.route(ends, true, (1, wire_bytes), now)
                && !self.rng.random_bool(route.loss)
            {
                let bytes = packet::datagram(route.ends, &payload)?.into();
                self.held.hold(
                    route.due,
                    Packet {
                        bytes,
                        exit: Exit::Device,
                        wire_bytes,
                        downlink: None,
                    },
                );
            }
        }
        Ok(())
    }
}
