//! Feeds a few empty caches at once, and refers the others to those.
//!
//! Each of them does the same with the bytes that it is receiving. So a crowd of empty caches forms a tree under each
//! authority, and all download at once.
//!
//! Anyone can take those places. So a referral begins with caches that are drawn from the list, and a cache that serves
//! clients is full only when its link is. That is shared among ranges of addresses, and a reply that nobody reads takes none of it.
//! Any other server is full only once as many ranges have a place, and strangers' places don't count against a listed cache.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use http::header::CACHE_CONTROL;
use http::request::Parts;
use http::{Method, Response};
use lanternway_format::Period;
use lanternway_net::wire;
use rand::seq::SliceRandom as _;
use tokio::time::Instant;

use super::Downloads;
use crate::{
    archive::{Content, Feed, Form, Item},
    server::{NO_STORE, body::Paced, precedence, scheduler::Party},
};

/// A server feeds as many at once as its link can within this time. Fewer would make the tree deep.
const FEED_TIME: Duration = Duration::from_secs(3);
/// With more, nine authorities would send over a twentieth of what 2,000 caches need.
const MAX_PLACES: usize = 8;
/// One may be down. Each costs a crowd of empty caches two round trips, so with more that wouldn't serve within 15 s.
const LISTED_REFERRALS: usize = 2;

/// The caches that a server is feeding.
#[derive(Default)]
pub(super) struct Starters(Mutex<Vec<Place>>);

#[derive(Clone)]
struct Place {
    party: Party,
    /// `None` if nobody can be referred to it.
    address: Option<SocketAddr>,
    period: Period,
    since: Instant,
    /// Lives as long as the reply.
    reply: Weak<()>,
}

impl Downloads {
    /// The reply to a request for the newest snapshot, if it is a [starter's](wire::STARTER) and there is a feed.
    pub(super) async fn feed(&self, request: &Parts, party: Party) -> Option<Response<Paced>> {
        let claimed =
            (request.headers.get(wire::STARTER)).filter(|_| request.method == Method::GET)?;
        // Nobody may have others sent to a host that isn't its own.
        let address = (claimed.to_str().ok().and_then(|it| it.parse().ok()))
            .filter(|it: &SocketAddr| is_at(party, it));
        let feed = Arc::new(self.archive.feed().await?);
        let (period, length, reply) = (feed.head.period, feed.head.length(), Arc::new(()));
        let mut places = self.starters.0.lock().expect("no panic under the lock");
        // An authority's places stay taken, or it would feed all of a crowd that comes over several seconds.
        let is_sent = |place: &Place| self.archive.is_a_caches() && place.reply.strong_count() == 0;
        let is_own = |place: &Place| address.is_some() && place.address == address;
        places.retain(|it| it.since.elapsed() < wire::REFERRAL_TIME && !is_own(it) && !is_sent(it));
        let item = Item {
            target: period,
            form: Form::WholeFrom(None),
        };
        let (party, class) = precedence::of_body(item, length, request, party, &self.roll);
        let room = FEED_TIME.div_duration_f64(self.uplink.time_for(length)) as usize;
        let rivals = Vec::from_iter(places.iter().filter(|it| it.counts_against(party)).cloned());
        let is_full = match self.archive.is_a_caches() && self.gate.is_open() {
            true => !(self.uplink.expected_wait(party, class)).is_ok_and(|it| it < FEED_TIME),
            false => fill(&rivals, room.clamp(1, MAX_PLACES), party),
        };
        if is_full && let Some(oldest) = places.iter().position(|it| it.counts_against(party)) {
            if rivals.iter().any(|it| it.address.is_some()) {
                return Some(self.refer(&feed, &rivals));
            }
            // There is nobody to refer to, as behind a proxy.
            places.remove(oldest);
        }
        let Ok(transfer) = self.uplink.admit(party, class) else {
            return Some(self.refer(&feed, &rivals));
        };
        places.push(Place {
            party,
            address,
            period,
            since: Instant::now(),
            reply: Arc::downgrade(&reply),
        });
        self.metrics.snapshots.inc();
        let content = Content::Feed(feed.clone(), 0..length, reply);
        let body = Paced::new(content, Some(transfer), self.metrics.sent_bytes.clone());
        let mut reply = Response::new(body);
        feed.head.write(reply.headers_mut());
        reply.headers_mut().insert(CACHE_CONTROL, NO_STORE);
        Some(reply)
    }

    /// It isn't counted as shed, since it says nothing of the load.
    fn refer(&self, feed: &Feed, places: &[Place]) -> Response<Paced> {
        let mut reply = self.unavailable(wire::BUSY, false);
        let headers = reply.headers_mut();
        feed.head.write(headers);
        let oldest = places.iter().map(|it| it.period).min();
        headers.extend(oldest.map(|it| (wire::PERIOD, it.0.into())));
        let listed = self.hints().into_iter().take(LISTED_REFERRALS);
        let mut fed = Vec::from_iter(places.iter().filter_map(|it| it.address));
        fed.shuffle(&mut *self.rng.lock().expect("no panic under the lock"));
        let caches = wire::format_hints(listed.map(|it| it.address).chain(fed));
        headers.insert(wire::CACHES, caches.try_into().expect("printable ASCII"));
        reply
    }
}

impl Place {
    /// Clients wait for a listed cache, so it is referred only to others that the authorities have tested.
    fn counts_against(&self, asker: Party) -> bool {
        let is_known = |party| matches!(party, Party::Cache(_) | Party::Fallback(..));
        is_known(self.party) || !is_known(asker)
    }
}

/// Whether these places leave no `room` for the asker. A range that takes several keeps out only its own hosts.
fn fill(places: &[Place], room: usize, asker: Party) -> bool {
    let ranges = BTreeSet::from_iter(places.iter().map(|it| it.party.ranges().last()));
    ranges.len() >= room || places.len() >= room && ranges.contains(&asker.ranges().last())
}

fn is_at(party: Party, address: &SocketAddr) -> bool {
    match party {
        Party::Client(peer) | Party::Cache(peer) | Party::Fallback(peer, _) => {
            peer.to_canonical() == address.ip().to_canonical()
        }
        Party::Unproved => false,
    }
}

#[test]
#[should_panic(expected = "it is referred to them")]
fn strangers_in_eight_ranges_leave_a_place_for_an_empty_cache() {
    let party = |range| Party::Client([10, range, 0, 1].into());
    let places = Vec::from_iter((1..=8).map(|range| Place {
        party: party(range),
        address: None,
        period: Period(1),
        since: Instant::now(),
        reply: Weak::new(),
    }));
    assert!(!fill(&places[1..], MAX_PLACES, party(0)));
    assert!(
        !fill(&places, MAX_PLACES, party(0)),
        "it is referred to them"
    );
}
