//! Answers a query.

use std::net::SocketAddr;

use lanternway_format::{
    Fingerprint, Flags, Period, PublicKey, Schedule, Timestamp, binary, rfc3339,
};
use redb::{ReadOnlyTable, ReadableTable as _};
use serde::{Serialize, Serializer};

use super::tables::{CHANGES, Change, Id, relay_in};
use super::{Query, View};
use super::{leavers::Drawer, row::Row};
use crate::Hole;

/// Former relays grow in number for ever, and one request must stay short.
const MAX_SEARCHED_LEAVERS: usize = 100_000;

/// One page of relays, in order of id.
#[derive(Debug, Serialize)]
pub struct Found {
    /// That of the newest list.
    pub period: Period,
    /// Whether all lists held have been indexed. Until then, histories and former relays may be missing.
    pub complete: bool,
    /// Where lists were missing from the index.
    #[serde(skip)]
    pub holes: Vec<Hole>,
    /// Those that match.
    pub relays: Vec<Relay>,
    /// The `after` of the next page, if there may be one.
    pub next: Option<Fingerprint>,
}

/// A relay, as it was last listed.
#[derive(Debug, Serialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct Relay {
    pub id: Fingerprint,
    pub nickname: String,
    pub addresses: Vec<SocketAddr>,
    pub family: Option<PublicKey>,
    pub contact: Option<String>,
    pub version: String,
    #[serde(serialize_with = "names")]
    pub flags: Flags,
    pub weight: u32,
    pub listed: bool,
    pub last_listed: Period,
    /// Its latest changes, the oldest first.
    pub history: Vec<Point>,
    /// The `until` that gives earlier changes, if there are any.
    pub earlier: Option<Period>,
}

/// How a relay was listed from one period until its next change.
#[derive(Debug, Serialize)]
#[allow(missing_docs, reason = "named as the manual names them")]
pub struct Point {
    pub period: Period,
    #[serde(with = "rfc3339")]
    pub time: Timestamp,
    pub listed: bool,
    #[serde(serialize_with = "names")]
    pub flags: Flags,
    pub weight: u32,
}

fn names<S: Serializer>(flags: &Flags, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(flags.names())
}

struct Search<'a> {
    view: &'a View,
    schedule: &'a Schedule,
    query: Query,
    changes: ReadOnlyTable<(u64, &'static Id), &'static [u8]>,
    found: Found,
}

pub(super) fn find(view: &View, schedule: &Schedule, query: &Query) -> anyhow::Result<Found> {
    let mut search = Search {
        view,
        schedule,
        query: query.for_list(&view.newest, |relay| family_of(view, relay))?,
        changes: view.tables.open_table(CHANGES)?,
        found: Found {
            period: view.newest.period(),
            complete: view.is_complete,
            holes: view.holes.clone(),
            relays: Vec::new(),
            next: None,
        },
    };
    match search.query.id {
        Some(id) => search.look_up(id)?,
        None if search.query.is_listed => search.among_listed()?,
        None => search.among_leavers()?,
    }
    Ok(search.found)
}

/// The family that a relay had when it was last listed.
fn family_of(view: &View, relay: Fingerprint) -> anyhow::Result<Option<PublicKey>> {
    if let Some(entry) = relay_in(&view.newest, relay) {
        return Ok(entry.profile.family);
    }
    let drawer = Drawer::open(view, Drawer::of(relay))?;
    let row = drawer
        .row(relay)
        .map(postcard::from_bytes::<Row>)
        .transpose()?;
    Ok(row.and_then(|it| it.family()))
}

impl Search<'_> {
    fn look_up(&mut self, id: Fingerprint) -> anyhow::Result<()> {
        if let Some(entry) = relay_in(&self.view.newest, id) {
            self.offer(id, &Row::of(entry, self.found.period))?;
        } else if let Some(row) = Drawer::open(self.view, Drawer::of(id))?.row(id) {
            self.offer(id, &postcard::from_bytes(row)?)?;
        }
        Ok(())
    }

    fn among_listed(&mut self) -> anyhow::Result<()> {
        let (relays, after) = (self.view.newest.body().relays(), self.query.after);
        for entry in relays.skip_while(|entry| Some(entry.id()) <= after) {
            self.offer(entry.id(), &Row::of(entry, self.found.period))?;
            if self.found.next.is_some() {
                break;
            }
        }
        Ok(())
    }

    fn among_leavers(&mut self) -> anyhow::Result<()> {
        let (after, mut searched) = (self.query.after, 0);
        for number in after.map_or(0, Drawer::of)..=u8::MAX {
            let drawer = Drawer::open(self.view, number)?;
            for (id, row) in (drawer.rows().into_iter()).skip_while(|(id, _)| Some(*id) <= after) {
                if self.query.may_match(row)
                    && let row = postcard::from_bytes(row)?
                    && self.query.matches(&row)
                    // It may have returned since.
                    && relay_in(&self.view.newest, id).is_none()
                {
                    self.offer(id, &row)?;
                }
                searched += 1;
                if self.found.next.is_some() || searched == MAX_SEARCHED_LEAVERS {
                    self.found.next.get_or_insert(id);
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// Adds a relay if it matches, or notes that the page is full.
    fn offer(&mut self, id: Fingerprint, row: &Row) -> anyhow::Result<()> {
        if !self.query.matches(row) {
            return Ok(());
        }
        if self.found.relays.len() == self.query.limit {
            self.found.next = self.found.relays.last().map(|last| last.id);
            return Ok(());
        }
        let mut changes = self.latest_changes(id)?;
        let earlier = changes.get(self.query.history).map(|change| change.period);
        changes.truncate(self.query.history);
        self.found.relays.push(Relay {
            id,
            nickname: row.nickname.into(),
            addresses: row.addresses().collect(),
            family: row.family(),
            contact: row.contact.map(String::from),
            version: row.version.into(),
            flags: Flags::from_bits_retain(row.listing.flags),
            weight: row.listing.weight,
            listed: relay_in(&self.view.newest, id).is_some(),
            last_listed: row.period,
            history: changes.iter().rev().map(|it| self.point(it)).collect(),
            earlier,
        });
        Ok(())
    }

    /// The newest first, and more than are wanted if there are more.
    fn latest_changes(&self, id: Fingerprint) -> anyhow::Result<Vec<Change>> {
        let mut latest: Vec<Change> = Vec::new();
        for shelf in &self.view.shelves {
            let Some(stored) = self.changes.get((shelf.0, &id.0))? else {
                continue;
            };
            let (mut bytes, mut changes) = (stored.value(), Vec::new());
            while !bytes.is_empty() {
                let (change, rest) = binary::take::<Change>(bytes)?;
                changes.extend((change.period <= self.query.until).then_some(change));
                bytes = rest;
            }
            for change in changes.into_iter().rev() {
                // The first of a shelf may only repeat the last of the one before.
                latest.pop_if(|later| later.listing == change.listing);
                latest.push(change);
            }
            if latest.len() > self.query.history {
                break;
            }
        }
        Ok(latest)
    }

    fn point(&self, Change { period, listing }: &Change) -> Point {
        Point {
            period: *period,
            time: self.schedule.valid_after(*period),
            listed: listing.is_some(),
            flags: Flags::from_bits_retain(listing.map_or(0, |it| it.flags)),
            weight: listing.map_or(0, |it| it.weight),
        }
    }
}
