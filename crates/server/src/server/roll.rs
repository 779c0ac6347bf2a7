//! Knows the addresses of the network's other servers, which have places of their own.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use lanternway_format::admission::{Prefix, Width};
use lanternway_format::{Document, Trust};
use lanternway_net::Endpoint;
use tokio::time::timeout;

use super::scheduler::Party;
use crate::Archive;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Roll {
    /// With the number of fallbacks and authorities at each.
    fallbacks: Mutex<HashMap<Prefix, u8>>,
    caches: Mutex<HashSet<Prefix>>,
    trust: Mutex<Option<Arc<Trust>>>,
}

impl Roll {
    /// Who the peer of a connection is.
    pub(super) fn party(&self, address: IpAddr) -> Party {
        let fallbacks = self.fallbacks.lock().expect("no panic under the lock");
        let caches = self.caches.lock().expect("no panic under the lock");
        if let Some(count) = fallbacks.get(&host(address)) {
            Party::Fallback(address, *count)
        } else if caches.contains(&host(address)) {
            Party::Cache(address)
        } else {
            Party::Client(address)
        }
    }

    /// The committee and its revoked keys, by the newest document.
    pub(super) fn trust(&self) -> Option<Arc<Trust>> {
        self.trust.lock().expect("no panic under the lock").clone()
    }

    /// Reads the addresses again whenever there is a new document, and tells them, the network file's first.
    pub(super) async fn keep(&self, archive: &Archive, tell: impl Fn(&[IpAddr])) -> Infallible {
        let mut newest = archive.subscribe();
        loop {
            // A document that was doubted may have had other hand-overs than this one.
            let mut trust = archive.trust().clone();
            let mut caches = Vec::new();
            if let Some(document) = archive.newest() {
                trust.learn(&document);
                caches = tested_caches(&document);
                *self.caches.lock().expect("no panic under the lock") =
                    caches.iter().copied().map(host).collect();
            }
            let trust = Arc::new(trust);
            *self.trust.lock().expect("no panic under the lock") = Some(trust.clone());
            let members = trust.committee().members().iter().map(|member| &member.url);
            let urls = trust.network().fallbacks().iter().chain(members);
            let names: BTreeSet<Endpoint> = urls.filter_map(|url| url.parse().ok()).collect();
            let look_up = |name| timeout(LOOKUP_TIMEOUT, Endpoint::addresses(name));
            let found = join_all(names.iter().map(look_up)).await;
            let addresses = found.into_iter().flatten().flatten().flatten();
            let addresses = Vec::from_iter(addresses.map(|it| it.ip()));
            let mut hosts = HashMap::new();
            for address in &addresses {
                let count: &mut u8 = hosts.entry(host(*address)).or_default();
                *count = count.saturating_add(1);
            }
            *self.fallbacks.lock().expect("no panic under the lock") = hosts;
            tell(&[addresses, caches].concat());
            let _never_closed = newest.changed().await;
        }
    }
}

/// Authorities give no weight to a cache that fails its test download.
fn tested_caches(document: &Document) -> Vec<IpAddr> {
    let caches = document.body().caches();
    let tested = caches.filter(|cache| cache.is_usable() && cache.weight > 0);
    let addresses = tested.flat_map(|cache| {
        let confirmed = 1 + usize::from(cache.second_confirmed);
        cache.profile.addresses().take(confirmed)
    });
    addresses.map(|address| address.ip()).collect()
}

fn host(address: IpAddr) -> Prefix {
    Prefix::of(address.to_canonical(), Width::Host)
}
