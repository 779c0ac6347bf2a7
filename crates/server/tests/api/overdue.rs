//! A late list among silent caches.

use std::net::{Ipv4Addr, SocketAddrV4};

use lanternway_format::{Flags, Role};
use lanternway_server::Limits;

use crate::following::{authorities_at, follow};
use crate::support::*;

#[tokio::test]
async fn every_cache_waits_on_an_authority_while_a_list_is_overdue() {
    let address = free_address();
    let (test, mut entries) = (
        network_at(2, |file| authorities_at(address, file)),
        relays(3000),
    );
    // Of so many, under a third wait on an authority before the deadline.
    for (number, cache) in (1..).zip(&mut entries) {
        (cache.profile.role, cache.flags) = (Role::Cache, Flags::RUNNING | Flags::VALID);
        let absent = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + (number << 8));
        cache.profile.ipv4 = Some(SocketAddrV4::new(absent, address.port()));
    }
    let documents = chain(&test, 1..=2, entries);
    let authority = Host::closed(address, &test, &documents[..1], Limits::default());
    authority.gate.open();
    let caches = [(); 6].map(|()| Host::open(&test, &documents[..1], Limits::default()));
    let _followers = caches.each_ref().map(|cache| follow(&test, cache));
    eventually("all wait there", async || {
        authority.metric("followers") >= 6
    })
    .await;
    authority.archive.insert(documents[1].clone()).unwrap();
    for cache in &caches {
        let has_it = async || cache.archive.newest().as_ref() == documents.last();
        eventually("the late list comes", has_it).await;
    }
}
