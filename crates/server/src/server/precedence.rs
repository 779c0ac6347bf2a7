//! Which queue a reply on a stream joins, and whose share it counts against.
//!
//! A client that is kept waiting has other caches. Whatever makes the list, spreads it or checks on it has a
//! deadline, and so goes ahead of all that is for clients, even of their refusals.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use http::request::Parts;
use lanternway_net::wire;

use super::proxies::forwarded_for;
use super::roll::Roll;
use super::routes::Download;
use super::scheduler::{Class, Party};
use crate::archive::{Form, Item};

/// The queue of a reply's head, and of a body that goes with it.
pub(super) fn of_head(request: &http::Uri, party: Party) -> Class {
    let is_for_client = match Download::parse(request) {
        // Only followers and checkers ask this, and a cache that isn't listed yet is unknown to us.
        Some(Download::Next { .. }) => false,
        Some(_) => true,
        None => [wire::SEALED_PATH, wire::WATCH_PATH].contains(&request.path()),
    };
    match is_for_client && !is_server(party) {
        true => Class::Notice,
        false => Class::Urgent,
    }
}

/// Who is charged for a download's body, and its queue.
pub(super) fn of_body(
    item: Item,
    sent_bytes: usize,
    request: &Parts,
    party: Party,
    roll: &Roll,
) -> (Party, Class) {
    // A busy cache that failed this test would lose its weight, and its clients would swamp the next.
    let claims_test = request.headers.contains_key(wire::PROBER);
    let party = match party {
        // A proxy that is not named hides who asks, so all who claim this through one share what one server may have.
        // Those for whom it vouches have a second such share, and no more, since it may pass on a forgery.
        Party::Client(address) if claims_test && is_own_host(address) => {
            match forwarded_for(&request.headers)
                .next()
                .map(|it| roll.party(it))
            {
                Some(Party::Fallback(..)) => Party::Fallback(Ipv4Addr::UNSPECIFIED.into(), 1),
                _ => Party::Fallback(address, 1),
            }
        }
        party => party,
    };
    let is_test = claims_test && matches!(party, Party::Fallback(..));
    let class = match item.form {
        Form::WholeFrom(Some(base)) if is_server(party) && base < item.target => Class::Follow,
        Form::DeltaFrom(_) if is_test => Class::Follow,
        Form::WholeFrom(None) if is_server(party) => Class::CatchUp,
        Form::Snapshot if is_test => Class::CatchUp,
        Form::DeltaFrom(_)
        | Form::MapDeltaFrom(_)
        | Form::WholeFrom(Some(_))
        | Form::AnnexFrom(Some(_)) => Class::of_delta(sent_bytes),
        _ if sent_bytes <= wire::MAX_SMALL_RANGE_BYTES => Class::Small,
        _ => Class::Large,
    };
    match (class, party) {
        (Class::Follow | Class::CatchUp, _) => (party, class),
        // Or a text or the history would use up the share that its next list needs.
        (_, Party::Cache(address) | Party::Fallback(address, _)) => (Party::Client(address), class),
        _ => (party, class),
    }
}

pub(super) fn is_server(party: Party) -> bool {
    matches!(party, Party::Cache(_) | Party::Fallback(..))
}

fn is_own_host(address: IpAddr) -> bool {
    address.to_canonical() == Ipv4Addr::LOCALHOST || address == Ipv6Addr::LOCALHOST
}
