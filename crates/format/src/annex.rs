//! What the annex says of an entry or a seat: all that no path needs.

use std::{collections::BTreeMap, fmt::Display, net::SocketAddrV6, str::FromStr};

use crate::{
    Allowance, Body, Contact, Entry, Extension, Extras, Height, LeanEntry, Nickname, Profile,
    PublicKey, Seat, Standing,
};

/// One entry's line of the annex. [`Entry`] and [`Profile`] describe the fields.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the entry's")]
pub struct AnnexEntry {
    pub identity: PublicKey,
    pub nickname: Nickname,
    pub revision: u32,
    pub standing: Standing,
    pub family: Option<PublicKey>,
    pub second_confirmed: bool,
    pub unconfirmed_address: Option<SocketAddrV6>,
    pub probe_port: Option<u16>,
    pub idle_since: Option<Height>,
    pub listed_since: Height,
    pub bandwidth: u32,
    pub allowance: Allowance,
    pub contact: Option<Contact>,
    pub extension: Extension,
}

impl Entry {
    /// Whether the two have one [`AnnexEntry`]. It copies no text, which would take most of the time.
    #[inline]
    pub fn has_annex_of(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.profile, &other.profile);
        (own.revision, own.standing) == (theirs.revision, theirs.standing)
            && (&own.identity, &own.nickname) == (&theirs.identity, &theirs.nickname)
            && (&own.family, own.probe_port) == (&theirs.family, theirs.probe_port)
            && self.second_confirmed == other.second_confirmed
            && self.unconfirmed_address() == other.unconfirmed_address()
            && (self.idle_since, self.listed_since) == (other.idle_since, other.listed_since)
            && (self.bandwidth, self.allowance) == (other.bandwidth, other.allowance)
            && (&own.contact, &self.annex_extension) == (&theirs.contact, &other.annex_extension)
    }
}

impl AnnexEntry {
    /// The annex's part of an entry.
    pub fn of(entry: &Entry) -> Self {
        let profile = &entry.profile;
        Self {
            identity: profile.identity,
            nickname: profile.nickname,
            revision: profile.revision,
            standing: profile.standing,
            family: profile.family,
            second_confirmed: entry.second_confirmed,
            unconfirmed_address: entry.unconfirmed_address(),
            probe_port: profile.probe_port,
            idle_since: entry.idle_since,
            listed_since: entry.listed_since,
            bandwidth: entry.bandwidth,
            allowance: entry.allowance,
            contact: profile.contact.clone(),
            extension: entry.annex_extension.clone(),
        }
    }

    /// The whole entry, given its line of the document.
    pub fn join(self, line: &LeanEntry) -> Entry {
        let (extras, extension) = Extras::split(&line.extension);
        Entry {
            profile: Profile {
                role: line.role,
                identity: self.identity,
                revision: self.revision,
                nickname: self.nickname,
                onion_key: line.onion_key,
                ipv4: line.ipv4,
                ipv6: line.ipv6.or(self.unconfirmed_address),
                version: line.version.clone(),
                policy: line.policy.clone(),
                family: self.family,
                probe_port: self.probe_port,
                contact: self.contact,
                standing: self.standing,
                extras,
            },
            flags: line.flags,
            weight: line.weight,
            idle_since: self.idle_since,
            listed_since: self.listed_since,
            bandwidth: self.bandwidth,
            allowance: self.allowance,
            second_confirmed: self.second_confirmed,
            extension,
            annex_extension: self.extension,
        }
    }
}

impl Body {
    /// The values on the annex's lines `KEYWORD SEAT VALUE`. One that can't be read is passed over, since nothing may
    /// stop a merge.
    pub fn seat_lines<T: FromStr>(&self, keyword: &str) -> BTreeMap<Seat, T> {
        let read = |line: &String| {
            let (seat, value) = line
                .strip_prefix(keyword)?
                .strip_prefix(' ')?
                .split_once(' ')?;
            Some((Seat(seat.parse().ok()?), value.parse().ok()?))
        };
        self.unknown_annex_lines.iter().filter_map(read).collect()
    }

    /// Adds such lines. Keywords stay in byte order, since `sanctioned` lines are found by bisection.
    pub fn add_seat_lines<T: Display>(&mut self, keyword: &str, values: &BTreeMap<Seat, T>) {
        let at = (self.unknown_annex_lines).partition_point(|line| line.as_str() < keyword);
        let lines = values
            .iter()
            .map(|(seat, value)| format!("{keyword} {seat} {value}"));
        self.unknown_annex_lines.splice(at..at, lines);
    }
}
