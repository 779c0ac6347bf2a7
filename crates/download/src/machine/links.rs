//! The open links of one download, the connections kept spare, and the measured round trip.
//!
//! **Only a server's own bytes say anything about it or the path.** A modem, a proxy or a firewall beside the client can
//! accept a connection, refuse it or answer with a status, so those prove neither that the link works nor that it is short.

use std::collections::VecDeque;
use std::time::Duration;

use super::message::{Action, Answer, Event, LinkId, Request};
use super::roster::SourceId;
use crate::{Policy, Server, Way};

/// What TCP sends before it first waits.
pub(super) const FIRST_WINDOW_BYTES: u64 = 14_480;
/// Things that happen this close together count as happening at once.
pub(super) const GRACE: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(super) struct Links {
    pub actions: VecDeque<Action>,
    open: Vec<Link>,
    count: u32,
    /// The shortest time that a server has taken to answer in this download.
    measured_round_trip: Option<Duration>,
    /// The quickest handshake. It can show that the path is long, but not that it is short.
    handshake: Option<Duration>,
    /// Whether any datagram has been answered, if only with a refusal.
    pub datagram_answered: bool,
    /// Whether a server's answer has come by datagram.
    has_long_datagram: bool,
}

struct Link {
    id: LinkId,
    source: SourceId,
    /// `None` for a spare connection.
    way: Option<Way>,
    opened: Duration,
    /// When it was opened, connected or given its request, whichever was last.
    since: Duration,
    is_connected: bool,
    /// Whether any of the server's own bytes have come.
    heard: bool,
}

impl Links {
    /// Starts a datagram exchange or a probe.
    pub fn send(
        &mut self,
        source: SourceId,
        now: Duration,
        action: impl FnOnce(LinkId) -> Action,
    ) -> LinkId {
        let id = self.add(source, Some(Way::Datagram), now);
        self.actions.push_back(action(id));
        id
    }

    /// Starts a pull. The driver chooses its carrier, so it shows nothing about datagrams.
    pub fn pull(
        &mut self,
        source: SourceId,
        now: Duration,
        action: impl FnOnce(LinkId) -> Action,
    ) -> LinkId {
        let id = self.add(source, Some(Way::Plain), now);
        self.actions.push_back(action(id));
        id
    }

    /// Opens a connection that a later [`ask`](Self::ask) may use.
    pub fn prepare(&mut self, source: SourceId, server: &Server, now: Duration) -> LinkId {
        let (id, server) = (self.add(source, None, now), server.clone());
        self.actions.push_back(Action::Connect { id, server });
        id
    }

    /// Sends a request on a spare connection, or on a new one.
    pub fn ask(
        &mut self,
        source: SourceId,
        server: &Server,
        request: Request,
        now: Duration,
    ) -> LinkId {
        let spare = self
            .spares(source)
            .min_by_key(|link| !link.is_connected)
            .map(|link| link.id);
        let id = spare.unwrap_or_else(|| self.prepare(source, server, now));
        if let Some(link) = self.open.iter_mut().find(|link| link.id == id) {
            let is_sealed = matches!(request, Request::Sealed(..) | Request::SealedOutline(..));
            link.way = Some(if is_sealed { Way::Stream } else { Way::Plain });
            link.since = now;
        }
        self.actions.push_back(Action::Ask { id, request });
        id
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn close(&mut self, id: LinkId) {
        if let Some(place) = self.open.iter().position(|link| link.id == id) {
            self.open.swap_remove(place);
            self.actions.push_back(Action::Close(id));
        }
    }

    /// Whether any server's own bytes have come.
    pub fn has_heard(&self) -> bool {
        self.measured_round_trip.is_some()
    }

    /// Whether long bodies come by datagram. A short one, such as an offer, doesn't show that they can.
    pub fn pulls(&self) -> bool {
        self.has_long_datagram
    }

    pub fn has_connected_request(&self) -> bool {
        (self.open.iter())
            .any(|it| it.is_connected && matches!(it.way, Some(Way::Stream | Way::Plain)))
    }

    pub fn is_connected(&self, id: LinkId) -> bool {
        self.get(id).is_some_and(|link| link.is_connected)
    }

    pub fn has_spare(&self, source: SourceId) -> bool {
        self.spares(source).next().is_some()
    }

    /// How a request on this link travels.
    pub fn way(&self, id: LinkId) -> Option<Way> {
        self.get(id)?.way
    }

    pub fn opened(&self, id: LinkId) -> Option<Duration> {
        Some(self.get(id)?.opened)
    }

    pub fn source(&self, id: LinkId) -> Option<SourceId> {
        Some(self.get(id)?.source)
    }

    /// Whom the link leads to, unless it was closed.
    pub fn handle_event(&mut self, id: LinkId, event: &Event, now: Duration) -> Option<SourceId> {
        let link = self.open.iter_mut().find(|link| link.id == id)?;
        let took = match event {
            Event::Offered { round_trip, .. } => *round_trip,
            _ => now - link.since,
        };
        let least = |so_far: Option<Duration>| Some(so_far.map_or(took, |it| it.min(took)));
        let by_datagram = link.way == Some(Way::Datagram);
        let is_short = matches!(event, Event::Answer(Answer::Busy(_)));
        self.has_long_datagram |= by_datagram && matches!(event, Event::Answer(_)) && !is_short;
        match event {
            Event::Connected if !link.is_connected => {
                (link.is_connected, link.since) = (true, now);
                self.handshake = least(self.handshake);
            }
            Event::Connected | Event::Failed(_) => {}
            // A server's own refusal tells its line first.
            Event::Answer(Answer::Busy(_)) if !by_datagram => {}
            _ if std::mem::replace(&mut link.heard, true) => {}
            _ => {
                // A browser shows no handshake.
                link.is_connected = true;
                self.measured_round_trip = least(self.measured_round_trip);
                self.datagram_answered |= by_datagram;
            }
        }
        Some(link.source)
    }

    /// A cache can make it look long, but only up to a limit.
    pub fn round_trip(&self, policy: &Policy) -> Duration {
        let round_trip = self.measured_round_trip.or(self.handshake);
        round_trip.unwrap_or_default().min(policy.patience * 5)
    }

    /// After how long a request is given up. The path may be longer than the policy allows for, if all servers agree.
    pub fn silence_limit(&self, policy: &Policy) -> Duration {
        (policy.silence_limit).max(2 * self.measured_round_trip.unwrap_or_default())
    }

    /// Until a server has been heard, no question is given up before this. It lets a stream cross a path whose round
    /// trip is a little over the policy's limit.
    pub fn longest_path(&self, policy: &Policy) -> Duration {
        policy.silence_limit * 5 / 2 * u32::from(!self.has_heard())
    }

    /// How long one round trip's silence may last before it is taken for a fault.
    pub fn patience(&self, policy: &Policy) -> Duration {
        policy.patience.max(patience_for(self.round_trip(policy)))
    }

    /// The same, if a handshake is believed.
    pub fn least_patience(&self, policy: &Policy) -> Duration {
        let patience = self.handshake.map_or(Duration::MAX, patience_for);
        patience.clamp(policy.patience, self.patience(policy))
    }

    fn get(&self, id: LinkId) -> Option<&Link> {
        self.open.iter().find(|link| link.id == id)
    }

    fn spares(&self, source: SourceId) -> impl Iterator<Item = &Link> {
        self.open
            .iter()
            .filter(move |link| link.source == source && link.way.is_none())
    }

    fn add(&mut self, source: SourceId, way: Option<Way>, opened: Duration) -> LinkId {
        self.count += 1;
        let id = LinkId(self.count);
        self.open.push(Link {
            id,
            source,
            way,
            opened,
            since: opened,
            is_connected: false,
            heard: false,
        });
        id
    }
}

/// How long an answer may take on a path with this round trip.
pub(super) fn patience_for(round_trip: Duration) -> Duration {
    round_trip * 3 / 2 + 2 * GRACE
}
