//! Links between authorities.
//!
//! An authority dials each peer once for each [`Lane`], and sends only on connections that it
//! dialled. After TLS, the dialler writes one byte that names the lane, and sixteen with its host's
//! number, then frames: a length in four big-endian bytes and a message.
//! An empty frame keeps an idle link open. The listener writes
//! back, in eight big-endian bytes, how much of the frames it has read.
//!
//! TLS also agrees on a [`PeerVersion`](lanternway_protocol::PeerVersion), and the dialler sends only what that can read.
//!
//! Those acknowledgements tell a dead link from a slow one, and cost nothing while it is idle.
//!
//! A new connection replaces the lane's last, unless that is alive and has a higher number. Peers may all be
//! dialling the newer host of a seat, and then only this refusal can tell the older one.

mod accept;
mod credential;
mod dial;
mod frame;
mod held;
mod roster;
mod shared;
#[cfg(test)]
mod tests;
mod tls;

use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Mutex, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use lanternway_format::{Epoch, Network, PublicKey, Signer, Trust, Word};
use lanternway_net::{Clock, Endpoint, Tcp};
use lanternway_protocol::{Lane, Pace, Timing, message::Number};
use tokio::{net::TcpListener, runtime::Handle, sync::watch, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use crate::inbox::Inbox;
pub use frame::LANES;
use roster::Roster;
pub use shared::Traffic;
use shared::{Channel, Shared};

/// All of one authority's links.
pub struct Links {
    shared: Arc<Shared>,
    roster: watch::Sender<Roster>,
    diallers: Mutex<HashMap<PublicKey, Diallers>>,
    runtime: Handle,
    _listener: AbortOnDropHandle<()>,
}

/// The addresses that a peer is dialled at, and the task of each lane.
type Diallers = (Vec<Endpoint>, [AbortOnDropHandle<()>; LANES.len()]);

impl Links {
    /// Starts listening on `runtime`, and dials nobody until it is given members.
    pub fn start(
        runtime: Handle,
        listener: std::net::TcpListener,
        network: Arc<Network>,
        signer: watch::Receiver<Signer>,
        inbox: Arc<Inbox>,
        clock: Clock,
    ) -> std::io::Result<Self> {
        let _entered = runtime.enter();
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let roster = watch::Sender::new(Roster::new(
            Trust::new(network.clone()),
            signer.borrow().identity,
        ));
        let repeat_pause = Timing::new(network.schedule()).repeat_pause();
        let (connector, acceptor) = tls::endpoints(network, signer, roster.subscribe(), clock);
        let shared = Arc::new(Shared {
            connector,
            acceptor,
            roster: roster.subscribe(),
            repeat_pause,
            started: Instant::now(),
            inbox,
            channels: Mutex::default(),
            number: Mutex::default(),
        });
        let listening = runtime.spawn(accept::listen(listener, shared.clone()));
        Ok(Self {
            shared,
            roster,
            diallers: Mutex::default(),
            runtime: runtime.clone(),
            _listener: AbortOnDropHandle::new(listening),
        })
    }

    /// Keeps links to the members of `trust`'s newest committee and of `epoch`'s, and closes
    /// those of all others and of revoked keys.
    pub fn set_members(&self, trust: Trust, epoch: Epoch) {
        self.change_roster(|roster| (roster.trust, roster.epoch) = (trust, epoch));
    }

    /// Dials these peers elsewhere than the network says.
    pub fn set_addresses(&self, addresses: BTreeMap<Word, Endpoint>) {
        self.change_roster(|roster| roster.addresses = addresses);
    }

    /// Closes every link and refuses new ones, or ends that.
    pub fn set_closed(&self, is_closed: bool) {
        self.change_roster(|roster| roster.is_closed = is_closed);
    }

    /// Gives this host's number with each connection from now on.
    pub fn set_number(&self, number: Number) {
        // Half of the draw is enough to put two hosts in order.
        let rest = number.draw & !u64::from(u32::MAX) | u64::from(number.boots);
        let number = u128::from(number.taken.0) << u64::BITS | u128::from(rest);
        *self.shared.number.lock().expect("no holder panics") = number;
    }

    fn change_roster(&self, change: impl FnOnce(&mut Roster)) {
        let mut diallers = self.diallers.lock().expect("no holder panics");
        self.roster.send_modify(change);
        let peers = self.roster.borrow().peers();
        let mut channels = self.shared.channels();
        channels.retain(|(identity, _), _| peers.contains_key(identity));
        diallers.retain(|identity, (addresses, _)| {
            (peers.get(identity)).is_some_and(|peer| peer.addresses == *addresses)
        });
        for ((identity, _), channel) in &*channels {
            channel.name().clone_from(&peers[identity].name);
        }
        for (identity, peer) in peers {
            let mut dial = |lane| {
                let channel = channels.entry((identity, lane));
                let channel = channel.or_insert_with(|| Channel::new(identity, &peer.name, lane));
                let (channel, shared) = (channel.clone(), self.shared.clone());
                let addresses = peer.addresses.clone();
                let work = lanternway_server::restarted("a dialler", move || {
                    dial::maintain(channel.clone(), (Tcp, addresses.clone()), shared.clone())
                });
                AbortOnDropHandle::new(self.runtime.spawn(work))
            };
            let start = || (peer.addresses.clone(), LANES.map(&mut dial));
            diallers.entry(identity).or_insert_with(start);
        }
    }

    /// Queues a message without waiting. It may be lost or delivered twice.
    pub fn send(&self, to: PublicKey, lane: Lane, bytes: Bytes) {
        if let Some(channel) = self.shared.channel(to, lane) {
            channel.outbox().push(bytes, self.shared.now());
            channel.outbox_changed.notify_one();
        }
    }

    /// What the best links can take that make a quorum. The others must not hold it up.
    pub fn pace(&self) -> Pace {
        let of_link = |peer| {
            let [round, uploads] =
                [Lane::Round, Lane::Uploads].map(|it| self.shared.channel(peer, it));
            Some(Pace::of_link(
                &round?.outbox(),
                &uploads?.outbox(),
                self.shared.now(),
            ))
        };
        let links = self.peers_where(|_| true).into_iter().filter_map(of_link);
        let needed = self.roster.borrow().trust.committee().quorum() - 1;
        let liars = self.roster.borrow().trust.committee().liars();
        Pace::of(links.collect(), needed, liars, self.shared.proven_wait())
    }

    /// What has been sent to the present peers on one lane.
    pub fn sent_bytes(&self, lane: Lane) -> u64 {
        let of_lane = self.traffic().into_iter().filter(|row| row.1 == lane);
        of_lane
            .map(|(_, _, traffic)| traffic.sent_bytes.load(Relaxed))
            .sum()
    }

    /// The peers that the round's messages reach.
    pub fn linked(&self) -> Vec<PublicKey> {
        self.peers_where(|channel| channel.traffic.up.load(Relaxed))
    }

    /// Whether more peers than can lie refuse our signing key as revoked. After a restore from a backup
    /// nothing else tells us, since documents come over these links.
    pub fn is_refused_as_revoked(&self) -> bool {
        self.is_said_by_an_honest_peer(|channel| channel.calls_us_revoked.load(Relaxed))
    }

    /// Whether more peers than can lie refuse us, since a newer host of our seat is linked to them.
    pub fn is_outranked(&self) -> bool {
        self.is_said_by_an_honest_peer(|channel| channel.calls_us_outranked.load(Relaxed))
    }

    fn is_said_by_an_honest_peer(&self, says: impl Fn(&Channel) -> bool) -> bool {
        let liars = self.roster.borrow().trust.committee().liars();
        self.peers_where(says).len() > liars
    }

    fn peers_where(&self, holds: impl Fn(&Channel) -> bool) -> Vec<PublicKey> {
        let channels = self.shared.channels();
        let of_round = channels.values().filter(|it| it.lane == Lane::Round);
        of_round.filter(|it| holds(it)).map(|it| it.peer).collect()
    }

    /// The counters of each peer's lanes.
    pub fn traffic(&self) -> Vec<(Word, Lane, Arc<Traffic>)> {
        let channels = self.shared.channels();
        let row = |channel: &Arc<Channel>| {
            (
                channel.name().clone(),
                channel.lane,
                channel.traffic.clone(),
            )
        };
        channels.values().map(row).collect()
    }
}
