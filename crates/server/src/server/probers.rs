//! Tells the authorities' probes and test downloads from strangers' imitations, and remembers where they came from.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use lanternway_format::{Pass, PublicKey, Seat, Timestamp, Trust};
use tokio::sync::watch;

use super::scheduler::Party;

/// The address from which each seat last proved itself, by whether it is of version 6.
pub type ProberHosts = BTreeMap<(Seat, bool), IpAddr>;

/// The authorities that test one cache. Its clones share their hosts.
#[derive(Clone)]
pub struct Probers {
    cache: PublicKey,
    hosts: watch::Sender<ProberHosts>,
}

impl Probers {
    /// Those of the cache with this identity. It may have known `hosts` before a restart.
    pub fn new(cache: PublicKey, hosts: ProberHosts) -> Self {
        let hosts = watch::Sender::new(hosts);
        Self { cache, hosts }
    }

    /// Their hosts, now and at each change.
    pub fn hosts(&self) -> watch::Receiver<ProberHosts> {
        self.hosts.subscribe()
    }

    /// Who has shown this pass, if it is good. Each seat has a share of its own, wherever it asks from.
    pub(super) fn admit(
        &self,
        pass: &[u8],
        from: IpAddr,
        trust: &Trust,
        now: Timestamp,
    ) -> Option<Party> {
        let (seat, from) = (
            Pass::verify(pass, trust, &self.cache, now)?,
            from.to_canonical(),
        );
        let place = (seat, from.is_ipv6());
        (self.hosts).send_if_modified(|hosts| hosts.insert(place, from) != Some(from));
        // No host has such an address.
        Some(Party::Fallback(Ipv4Addr::new(0, 0, 1, seat.0).into(), 1))
    }
}
