//! Bandwidth. Each lane to each peer is a connection, and a host's connections take turns on its
//! line. A liar's own line has no limit, so it is held back only by its victim's.
//!
//! An honest host has the real [`Outbox`] before each connection, and so paces its uploads as a real one does.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::binary;
use lanternway_protocol::{
    Input, Lane, Pace, PeerVersion, Timing,
    link::{ACKNOWLEDGEMENT_BYTES, ACKNOWLEDGEMENT_INTERVAL, FRAME_HEADER_BYTES, Outbox},
    message::MessageKind,
};

use super::{Happening, Simulation};
use crate::{
    ALL_HOSTS, Hosts, costs::LINK_BYTES_A_SECOND, links::Channel, plan::HOSTS, process::Source,
    schedule,
};

/// What a connection sends in one turn.
const TURN_BYTES: usize = 4096;

/// Framing, TLS and TCP/IP: so much for each message, and so much more of every byte.
const MESSAGE_OVERHEAD_BYTES: usize = 80;
const PACKET_OVERHEAD: f64 = 1.04;

/// As in the real links, a receiver stops reading while so much is unhandled.
const MAX_UNREAD_BYTES: usize = 512 << 10;

/// A liar's outbox. It is more than a line carries in a round.
const MAX_LIARS_WAITING_BYTES: usize = 48 << 20;

#[derive(Default)]
pub(crate) struct Lines {
    connections: BTreeMap<Channel, Connection>,
    /// By host, when its line is next free: outwards, then inwards.
    free_at: [[Duration; HOSTS]; 2],
    /// By host, the peers from which it has stopped reading.
    pub stalled: [Hosts; HOSTS],
}

#[derive(Default)]
struct Connection {
    /// A liar has none.
    outbox: Option<Outbox>,
    /// With those that the outbox has dropped, until a later one starts.
    waiting: VecDeque<Parcel>,
    waiting_bytes: usize,
    /// The message that is on its way, and how much of it has yet to go.
    started: Option<(Parcel, usize)>,
    busy_until: Duration,
    has_turn_scheduled: bool,
    /// The bytes of the frames that have started.
    framed_bytes: u64,
    /// The acknowledgements to come: when, and of how much.
    acknowledgements: VecDeque<(Duration, u64)>,
    last_acknowledgement: (Duration, u64),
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

impl Connection {
    fn start_next(&mut self, now: Duration, urgent_bytes: usize) -> Option<(Parcel, usize)> {
        let chosen = match &mut self.outbox {
            Some(outbox) => Some(outbox.start_next(now, urgent_bytes)?),
            None => None,
        };
        let is_chosen = |it: &Parcel| chosen.as_ref().is_none_or(|bytes| *bytes == it.bytes);
        // The outbox has dropped what it passes over, except names, which it lets others pass.
        let is_names = |it: &Parcel| binary::peek(&it.bytes) == Some(MessageKind::Told);
        let mut passed = Vec::new();
        let parcel = loop {
            match self.waiting.pop_front()? {
                parcel if is_chosen(&parcel) => break parcel,
                parcel if is_names(&parcel) => passed.push(parcel),
                dropped => self.waiting_bytes -= dropped.length(),
            }
        };
        self.waiting_bytes -= parcel.length();
        (passed.into_iter().rev()).for_each(|it| self.waiting.push_front(it));
        self.framed_bytes += (FRAME_HEADER_BYTES + parcel.bytes.len()) as u64;
        let length = parcel.length();
        Some((parcel, length))
    }

    fn drop_oldest(&mut self) {
        self.waiting_bytes -= self.waiting.pop_front().map_or(0, |it| it.length());
    }

    /// All that has been sent could be acknowledged at this time. Returns when it will be, if that is news.
    fn expect_acknowledgement(&mut self, earliest: Duration) -> Option<Duration> {
        let unsent = (self.started.as_ref()).map_or(0, |(it, left)| it.bytes.len().min(*left));
        let read = self.framed_bytes - unsent as u64;
        if let Some((_, bytes)) = self
            .acknowledgements
            .back_mut()
            .filter(|it| it.0 >= earliest)
        {
            *bytes = read;
            return None;
        }
        let (last, bytes) = *self
            .acknowledgements
            .back()
            .unwrap_or(&self.last_acknowledgement);
        let at = match read >= bytes + ACKNOWLEDGEMENT_BYTES {
            true => earliest,
            false => earliest.max(last + ACKNOWLEDGEMENT_INTERVAL),
        };
        self.acknowledgements.push_back((at, read));
        Some(at)
    }
}

impl Lines {
    fn outbox(&self, channel: Channel) -> Option<&Outbox> {
        self.connections.get(&channel)?.outbox.as_ref()
    }

    fn lanes(&self, from: usize, to: usize) -> impl Iterator<Item = &Outbox> {
        let all = self
            .connections
            .range((from, to, Lane::Round)..=(from, to, Lane::Bulk));
        all.filter_map(|(_, it)| it.outbox.as_ref())
    }

    /// The host has died with all its connections.
    pub fn close(&mut self, host: usize) {
        (self.connections).retain(|(from, to, _), _| host != *from && host != *to);
    }
}

impl Simulation<'_> {
    /// Queues a message. Returns whether it was taken, which a repeat of one that waits is not.
    pub fn post(&mut self, channel: Channel, parcel: Parcel) -> bool {
        let (connection, now) = (
            self.lines.connections.entry(channel).or_default(),
            self.facts.now,
        );
        if self.facts.is_honest(channel.0) {
            let is_old = [channel.0, channel.1]
                .iter()
                .any(|it| self.facts.plan.old_links.contains(*it));
            let outbox = connection.outbox.get_or_insert_with(|| {
                let mut outbox = Outbox::new(channel.2);
                outbox.restart(
                    now,
                    if is_old {
                        PeerVersion::default()
                    } else {
                        PeerVersion::ALL[0]
                    },
                );
                outbox
            });
            if !outbox.push(parcel.bytes.clone(), now) {
                return false;
            }
        }
        while connection.waiting_bytes > MAX_LIARS_WAITING_BYTES {
            connection.drop_oldest();
        }
        connection.waiting_bytes += parcel.length();
        connection.waiting.push_back(parcel);
        self.pump(channel);
        true
    }

    /// What an honest host's driver reports of its links.
    pub fn pace(&self, host: usize) -> Pace {
        let (now, idle) = (self.facts.now, Outbox::default());
        let peers = ALL_HOSTS.filter(|peer| peer != host && self.is_linked(host, peer));
        let of_link = |peer| {
            let outbox = |lane| self.lines.outbox((host, peer, lane)).unwrap_or(&idle);
            Pace::of_link(outbox(Lane::Round), outbox(Lane::Uploads), now)
        };
        let lanes = peers.iter().flat_map(|peer| self.lines.lanes(host, peer));
        let proven_wait = lanes
            .map(|it| it.proven_wait(now))
            .max()
            .unwrap_or_default();
        let needed = self.facts.trust.committee().quorum() - 1;
        let liars = self.facts.trust.committee().liars();
        Pace::of(
            peers.iter().map(of_link).collect(),
            needed,
            liars,
            proven_wait,
        )
    }

    pub fn take_acknowledgement(&mut self, channel @ (from, to, _): Channel) {
        let now = self.facts.now;
        if let Some(connection) = self.lines.connections.get_mut(&channel)
            && let Some(outbox) = &mut connection.outbox
            && let Some((at, read)) = connection.acknowledgements.pop_front_if(|it| it.0 <= now)
        {
            connection.last_acknowledgement = (at, read);
            outbox.acknowledge(read, now, Timing::new(&schedule()).repeat_pause());
            for lane in [Lane::Round, Lane::Uploads, Lane::Bulk] {
                self.pump((from, to, lane));
            }
        }
    }

    /// The connection's scheduled turn has come.
    pub fn take_line_turn(&mut self, channel: Channel) {
        if let Some(connection) = self.lines.connections.get_mut(&channel) {
            connection.has_turn_scheduled = false;
            self.pump(channel);
        }
    }

    /// Sends a turn's worth if the connection is ready, and arranges its next turn.
    pub fn pump(&mut self, channel @ (from, to, lane): Channel) {
        let (now, source) = (self.facts.now, Source::Peer(from, lane));
        let receiver = self.facts.hosts[to].process.as_ref();
        let is_read = !self.lines.stalled[to].contains(from)
            && receiver.is_some_and(|process| process.unread_bytes(source) <= MAX_UNREAD_BYTES);
        let urgent_bytes =
            (self.lines.outbox((from, to, Lane::Round))).map_or(0, Outbox::backlog_bytes);
        let is_thin = lane == Lane::Bulk && self.lines.lanes(from, to).any(|it| it.is_thin(now));
        let Some(connection) = self.lines.connections.get_mut(&channel).filter(|_| is_read) else {
            return;
        };
        if let Some(outbox) = &mut connection.outbox {
            outbox.set_thin_link(is_thin);
        }
        let (mut sent, mut complete) = (0, Vec::new());
        while connection.busy_until <= now
            && sent < TURN_BYTES
            && let Some((parcel, left)) = connection
                .started
                .take()
                .or_else(|| connection.start_next(now, urgent_bytes))
        {
            let taken = left.min(TURN_BYTES - sent);
            sent += taken;
            match left - taken {
                0 => complete.push(parcel),
                left => connection.started = Some((parcel, left)),
            }
        }
        let time = Duration::from_secs_f64(sent as f64 * PACKET_OVERHEAD / LINK_BYTES_A_SECOND);
        for (free_at, host) in self.lines.free_at.iter_mut().zip([from, to]) {
            if sent > 0 && self.facts.is_honest(host) {
                let plan = self.facts.plan;
                let slower = if plan.thin_lines.contains(host) && now >= plan.thin_from {
                    plan.thin_factor
                } else {
                    1
                };
                free_at[host] = free_at[host].max(now) + time * slower;
                connection.busy_until = connection.busy_until.max(free_at[host]);
            }
        }
        let (done, has_more) = (
            connection.busy_until.max(now),
            connection.started.is_some() || !connection.waiting.is_empty(),
        );
        // One that its outbox holds back goes on at an acknowledgement.
        let needs_turn = has_more
            && (sent > 0 || done > now)
            && !std::mem::replace(&mut connection.has_turn_scheduled, true);
        if sent > 0
            && connection.outbox.is_some()
            && let Some(at) = connection.expect_acknowledgement(done + 2 * self.facts.plan.latency)
        {
            self.schedule(at, Happening::Acknowledgement(channel));
        }
        if needs_turn {
            self.schedule(done, Happening::LineTurn(channel));
        }
        let sender = self.facts.hosts[from].machine.signer.identity;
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
                let connection = self.lines.connections.get_mut(&channel);
                if let Some((parcel, left)) =
                    connection.and_then(|connection| connection.started.as_mut())
                {
                    *left = parcel.length();
                }
            }
            self.connect(host, peer);
        }
    }

    fn channels(&self, from: usize, to: usize) -> Vec<Channel> {
        let all = self.lines.connections.keys().copied();
        all.filter(|(a, b, _)| (*a, *b) == (from, to)).collect()
    }
}
