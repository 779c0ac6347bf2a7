//! The hosts whose handshakes are always answered, beside known servers'.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use lanternway_format::admission::{Prefix, Width};
use tokio::sync::watch;

use crate::ProberHosts;

/// Each authority may probe from both families, and from a new host during a hand-over.
const MAX_PROBERS: usize = 36;
/// Three times the longest pause between an authority's probes.
const PROBER_TERM: Duration = Duration::from_secs(3600);

pub(super) struct Spared {
    proxies: Vec<Prefix>,
    proved: Option<watch::Receiver<ProberHosts>>,
    /// Those that only claim it, with when each last came.
    probers: Vec<(Prefix, Duration)>,
}

impl Spared {
    /// A proxy has answered its clients' handshakes already, so dropping its own would only make them wait. One on the
    /// loopback address may be unnamed.
    pub(super) fn new(proxies: &[IpAddr], proved: Option<watch::Receiver<ProberHosts>>) -> Self {
        let own = [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()];
        Self {
            proxies: proxies.iter().chain(&own).copied().map(host).collect(),
            proved,
            probers: Vec::new(),
        }
    }

    /// An authority may probe from another address than its URL's. Anyone can claim to be one, and gains only what all
    /// have at an open door. So the claim is believed, but takes no earlier prober's place.
    pub(super) fn note_prober(&mut self, now: Duration, from: IpAddr) {
        let from = host(from);
        (self.probers).retain(|(prober, last)| *prober != from && now < *last + PROBER_TERM);
        if self.probers.len() < MAX_PROBERS {
            self.probers.push((from, now));
        }
    }

    pub(super) fn contains(&self, address: IpAddr) -> bool {
        let host = host(address);
        self.hosts().any(|it| it == host)
    }

    pub(super) fn hosts(&self) -> impl Iterator<Item = Prefix> {
        let probers = self.probers.iter().map(|(host, _)| host);
        let hosts =
            |it: &watch::Receiver<ProberHosts>| Vec::from_iter(it.borrow().values().copied());
        let proved = self.proved.iter().flat_map(hosts).map(host);
        // Most of those are among the claimants too, and the kernel takes only so long a program.
        let proved = proved.filter(|it| self.probers.iter().all(|(other, _)| other != it));
        self.proxies.iter().chain(probers).copied().chain(proved)
    }
}

fn host(address: IpAddr) -> Prefix {
    Prefix::of(address.to_canonical(), Width::Host)
}

#[test]
fn false_probers_take_no_true_ones_place_and_lose_their_own_once_they_stop() {
    let (mut spared, minute) = (Spared::new(&[], None), Duration::from_secs(60));
    let [first, later] = [[192, 0, 2, 1], [192, 0, 2, 2]].map(IpAddr::from);
    spared.note_prober(Duration::ZERO, first);
    (0..100).for_each(|it| spared.note_prober(minute, [10, 0, 0, it].into()));
    for (minutes, has_room) in [(20, false), (60, false), (62, true)] {
        spared.note_prober(minute * minutes, later);
        assert_eq!(
            [first, later].map(|it| spared.contains(it)),
            [true, has_room]
        );
        spared.note_prober(minute * minutes, first);
    }
}
