//! Lends the links to the monitor.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use lanternway_format::PublicKey;
use lanternway_monitor::{PeerTraffic, Peers};
use lanternway_protocol::{Input, Message, message::Report};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    inbox::{Inbox, Source},
    link::Links,
};

pub struct LinkedPeers {
    pub links: Arc<Links>,
    pub inbox: Arc<Inbox>,
}

impl Peers for LinkedPeers {
    fn linked(&self) -> Vec<PublicKey> {
        self.links.linked()
    }

    fn is_refused_as_revoked(&self) -> bool {
        self.links.is_refused_as_revoked()
    }

    fn is_outranked(&self) -> bool {
        self.links.is_outranked()
    }

    fn traffic(&self) -> Vec<PeerTraffic> {
        let lanes = self.links.traffic().into_iter();
        Vec::from_iter(lanes.map(|(peer, _, traffic)| PeerTraffic {
            peer,
            sent_bytes: traffic.sent_bytes.load(Relaxed),
            received_bytes: traffic.received_bytes.load(Relaxed),
        }))
    }

    fn tell(&self, report: Report, place: OwnedSemaphorePermit) {
        (self.inbox).push(Source::Local, vec![Input::Report(report)], Some(place));
    }

    fn tell_straight(&self, report: &Report) {
        let message = Message::Report(report.clone());
        for peer in &report.reaches {
            self.links.send(*peer, message.lane(), message.encode());
        }
    }
}
