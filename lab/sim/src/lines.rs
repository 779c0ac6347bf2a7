//! Bandwidth. Each lane to each peer is a connection, and a host's connections take turns on its
//! line. A liar's own line has no limit, so it is held back only by its victim's.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use lanternway_protocol::{Input, Lane};

use crate::{
    Hosts,
    costs::LINK_BYTES_A_SECOND,
    plan::HOSTS,
    process::Source,
    world::{Happening, World},
};

/// What a connection sends in one turn.
const TURN_BYTES: usize = 4096;

/// Framing, TLS and TCP/IP: so much for each message, and so much more of every byte.
const MESSAGE_OVERHEAD_BYTES: usize = 80;
const PACKET_OVERHEAD: f64 = 1.04;

/// As in the real links: the outbox drops its oldest messages past this size, a message is dropped if
/// it repeats one of so many that wait, and a receiver stops reading while so much is unhandled.
const MAX_WAITING_BYTES: usize = 4 << 20;
const REPEAT_WINDOW: usize = 32;
const MAX_UNREAD_BYTES: usize = 512 << 10;

/// A liar's outbox. It is more than a line carries in a round.
const MAX_LIARS_WAITING_BYTES: usize = 48 << 20;

/// Sender, receiver and lane.
pub(crate) type Channel = (usize, usize, Lane);

#[derive(Default)]
pub(crate) struct Lines {
    outboxes: BTreeMap<Channel, Outbox>,
    /// By host, when its line is next free: outwards, then inwards.
    free_at: [[Duration; HOSTS]; 2],
    /// By host, the peers from which it has stopped reading.
    pub stalled: [Hosts; HOSTS],
}

#[derive(Default)]
struct Outbox {
    waiting: VecDeque<Parcel>,
    waiting_bytes: usize,
    /// The message that is on its way, and how much of it has yet to go.
    started: Option<(Parcel, usize)>,
    busy_until: Duration,
    has_turn_scheduled: bool,
}

/// A message, and how long each of its copies takes once it has been sent.
pub(crate) struct Parcel {
    pub bytes: Bytes,
    pub transit: [Option<Duration>; 2],
}

impl Parcel {
    fn length(&self) -> usize {
        self.bytes.len() + MESSAGE_OVERHEAD_BYTES
    }
}

impl Outbox {
    fn start_next(&mut self) -> Option<(Parcel, usize)> {
        let parcel = self.waiting.pop_front()?;
        let length = parcel.length();
        self.waiting_bytes -= length;
        Some((parcel, length))
    }
}

impl Lines {
    /// The host has died with all its connections.
    pub fn close(&mut self, host: usize) {
        (self.outboxes).retain(|(from, to, _), _| host != *from && host != *to);
    }
}

impl World<'_> {
    /// Queues a message. Returns whether it was taken, which a repeat of one that waits is not.
    pub fn post(&mut self, channel: Channel, parcel: Parcel) -> bool {
        let outbox = self.lines.outboxes.entry(channel).or_default();
        let mut most = MAX_LIARS_WAITING_BYTES;
        if self.facts.is_honest(channel.0) {
            let queued = (outbox.started.iter().map(|(parcel, _)| parcel)).chain(&outbox.waiting);
            let mut latest = queued.rev().take(REPEAT_WINDOW);
            if latest.any(|queued| queued.bytes == parcel.bytes) {
                return false;
            }
            most = MAX_WAITING_BYTES;
        }
        while outbox.waiting_bytes > most {
            outbox.start_next();
        }
        outbox.waiting_bytes += parcel.length();
        outbox.waiting.push_back(parcel);
        self.pump(channel);
        true
    }

    /// The connection's scheduled turn has come.
    pub fn take_line_turn(&mut self, channel: Channel) {
        if let Some(outbox) = self.lines.outboxes.get_mut(&channel) {
            outbox.has_turn_scheduled = false;
            self.pump(channel);
        }
    }

    /// Sends a turn's worth if the connection is ready, and arranges its next turn.
    pub fn pump(&mut self, channel @ (from, to, lane): Channel) {
        let (now, source) = (self.facts.now, Source::Peer(from, lane));
        let receiver = self.facts.hosts[to].process.as_ref();
        let is_read = !self.lines.stalled[to].contains(from)
            && receiver.is_some_and(|process| process.unread_bytes(source) <= MAX_UNREAD_BYTES);
        let Some(outbox) = self.lines.outboxes.get_mut(&channel).filter(|_| is_read) else {
            return;
        };
        let (mut sent, mut complete) = (0, Vec::new());
        while outbox.busy_until <= now
            && sent < TURN_BYTES
            && let Some((parcel, left)) = outbox.started.take().or_else(|| outbox.start_next())
        {
            let taken = left.min(TURN_BYTES - sent);
            sent += taken;
            match left - taken {
                0 => complete.push(parcel),
                left => outbox.started = Some((parcel, left)),
            }
        }
        let time = Duration::from_secs_f64(sent as f64 * PACKET_OVERHEAD / LINK_BYTES_A_SECOND);
        for (free_at, host) in self.lines.free_at.iter_mut().zip([from, to]) {
            if sent > 0 && self.facts.is_honest(host) {
                free_at[host] = free_at[host].max(now) + time;
                outbox.busy_until = outbox.busy_until.max(free_at[host]);
            }
        }
        let (done, has_more) = (
            outbox.busy_until.max(now),
            outbox.started.is_some() || !outbox.waiting.is_empty(),
        );
        if has_more && !std::mem::replace(&mut outbox.has_turn_scheduled, true) {
            self.schedule(done, Happening::LineTurn(channel));
        }
        let sender = self.facts.hosts[from].signer.identity;
        for Parcel { bytes, transit } in complete {
            for delay in transit.into_iter().flatten() {
                let (from, bytes) = (sender, bytes.clone());
                self.give_from(
                    source,
                    to,
                    done - now + delay,
                    Input::Message { from, bytes },
                );
            }
        }
    }

    /// A host stops reading from these peers, or starts again.
    pub fn stall(&mut self, host: usize, peers: Hosts, is_stalled: bool) {
        for peer in peers.iter() {
            self.lines.stalled[host].set(peer, is_stalled);
            for channel in self.channels(peer, host) {
                self.pump(channel);
            }
        }
    }

    /// A host closes the connections that these peers made to it. They dial again, and start any
    /// message that was under way anew.
    pub fn hang_up(&mut self, host: usize, peers: Hosts) {
        for peer in peers
            .filter(|peer| self.facts.is_honest(peer) && self.is_linked(host, peer))
            .iter()
        {
            for channel in self.channels(peer, host) {
                let outbox = self.lines.outboxes.get_mut(&channel);
                if let Some((parcel, left)) = outbox.and_then(|outbox| outbox.started.as_mut()) {
                    *left = parcel.length();
                }
            }
            self.connect(host, peer);
        }
    }

    fn channels(&self, from: usize, to: usize) -> Vec<Channel> {
        let all = self.lines.outboxes.keys().copied();
        all.filter(|(a, b, _)| (*a, *b) == (from, to)).collect()
    }
}
