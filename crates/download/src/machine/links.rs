//! The open links of one download, the connections kept spare, and the measured round trip.

use std::collections::VecDeque;
use std::time::Duration;

use super::message::{Action, Event, LinkId, Request};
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
    /// The shortest in this download.
    pub measured_round_trip: Option<Duration>,
    /// Who was sent a datagram, and who of those then accepted a connection.
    pub sent_datagram: Vec<SourceId>,
    pub only_connected: Vec<SourceId>,
    /// Whether any datagram has been answered, if only with a refusal.
    pub datagram_answered: bool,
    /// Whether anything has happened on any link, if only a failure.
    pub has_heard: bool,
}

struct Link {
    id: LinkId,
    source: SourceId,
    /// `None` for a spare connection.
    way: Option<Way>,
    opened: Duration,
    /// Whether anything has come from the server.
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
        self.sent_datagram.push(source);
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
            .min_by_key(|link| !link.heard)
            .map(|link| link.id);
        let id = spare.unwrap_or_else(|| self.prepare(source, server, now));
        if let Some(link) = self.open.iter_mut().find(|link| link.id == id) {
            let is_sealed = matches!(request, Request::Sealed(..) | Request::SealedRange { .. });
            link.way = Some(if is_sealed { Way::Stream } else { Way::Plain });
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

    /// Whether two servers have accepted a connection, and none has answered a datagram.
    pub fn are_datagrams_blocked(&self) -> bool {
        !self.datagram_answered && self.only_connected.len() >= 2
    }

    pub fn has_connected_request(&self) -> bool {
        (self.open.iter()).any(|it| it.heard && matches!(it.way, Some(Way::Stream | Way::Plain)))
    }

    pub fn has_spare(&self, source: SourceId) -> bool {
        self.spares(source).next().is_some()
    }

    pub fn has_open_spare(&self, source: SourceId) -> bool {
        self.spares(source).any(|link| link.heard)
    }

    /// How a request on this link travels.
    pub fn way(&self, id: LinkId) -> Option<Way> {
        self.open.iter().find(|link| link.id == id)?.way
    }

    pub fn source(&self, id: LinkId) -> Option<SourceId> {
        self.open
            .iter()
            .find(|link| link.id == id)
            .map(|link| link.source)
    }

    /// Whom the link leads to, unless it was closed.
    pub fn handle_event(&mut self, id: LinkId, event: &Event, now: Duration) -> Option<SourceId> {
        let link = self.open.iter_mut().find(|link| link.id == id)?;
        self.has_heard = true;
        if !matches!(event, Event::Failed(_)) && !std::mem::replace(&mut link.heard, true) {
            let took = match event {
                Event::Offered { round_trip, .. } => *round_trip,
                _ => now - link.opened,
            };
            self.measured_round_trip = Some(
                self.measured_round_trip
                    .map_or(took, |least| least.min(took)),
            );
            self.datagram_answered |= link.way == Some(Way::Datagram);
            if self.sent_datagram.contains(&link.source)
                && !self.only_connected.contains(&link.source)
            {
                self.only_connected.push(link.source);
            }
        }
        Some(link.source)
    }

    /// A cache can make it look long, but only up to a limit.
    pub fn round_trip(&self, policy: &Policy) -> Duration {
        self.measured_round_trip
            .unwrap_or_default()
            .min(policy.patience * 5)
    }

    /// Whether the path may be longer than [`round_trip`](Self::round_trip) allows for.
    pub fn may_be_long(&self, policy: &Policy) -> bool {
        (self.measured_round_trip).is_none_or(|it| it > self.round_trip(policy))
    }

    /// How long one round trip's silence may last before it is taken for a fault.
    pub fn patience(&self, policy: &Policy) -> Duration {
        policy
            .patience
            .max(self.round_trip(policy) * 3 / 2 + 2 * GRACE)
    }

    fn spares(&self, source: SourceId) -> impl Iterator<Item = &Link> {
        self.open
            .iter()
            .filter(move |link| link.source == source && link.way.is_none())
    }

    fn add(&mut self, source: SourceId, way: Option<Way>, opened: Duration) -> LinkId {
        self.count += 1;
        let (id, heard) = (LinkId(self.count), false);
        self.open.push(Link {
            id,
            source,
            way,
            opened,
            heard,
        });
        id
    }
}
