//! The links, as the monitor sees them.

use std::sync::atomic::Ordering::Relaxed;

use lanternway_format::PublicKey;
use lanternway_monitor::{PeerTraffic, Peers};
use lanternway_protocol::{Input, message::Report};
use tokio::sync::OwnedSemaphorePermit;

use super::Links;
use crate::inbox::Source;

impl Peers for Links {
    /// The peers that the round's messages reach.
    fn linked(&self) -> Vec<PublicKey> {
        self.peers_where(|channel| channel.traffic.up.load(Relaxed))
    }

    /// After a restore from a backup nothing else tells us, since documents come over these links.
    fn is_refused_as_revoked(&self) -> bool {
        self.is_said_by_an_honest_peer(|channel| channel.calls_us_revoked.load(Relaxed))
    }

    fn is_outranked(&self) -> bool {
        self.is_said_by_an_honest_peer(|channel| channel.calls_us_outranked.load(Relaxed))
    }

    fn traffic(&self) -> Vec<PeerTraffic> {
        let lanes = Links::traffic(self).into_iter();
        lanes
            .map(|(peer, _, traffic)| PeerTraffic {
                peer,
                sent_bytes: traffic.sent_bytes.load(Relaxed),
                received_bytes: traffic.received_bytes.load(Relaxed),
            })
            .collect()
    }

    fn tell(&self, report: Report, place: OwnedSemaphorePermit) {
        (self.shared.inbox).push(Source::Local, vec![Input::Report(report)], Some(place));
    }
}
