//! What the annex remembers of an identity that operators have named, so that it can't shed a sanction by changing its
//! family or address. All of it is in the annex's room to grow, which readers of release 0.4 carry.
//!
//! It is only a record of what the relay itself signed. Each operator's lists decide what follows from it.

use std::{
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    str::FromStr,
};

use crate::{Body, Entry, Fingerprint, Flags, Profile};

const HIT: &str = "hit=";
/// The last field of a hit, by [`Hit::has_tenant`]. Readers of release 0.6 skip it.
const TENANTS: [(&str, [bool; 2]); 3] = [
    ("4", [true, false]),
    ("6", [false, true]),
    ("46", [true, true]),
];
const KEYWORD: &str = "sanctioned ";

/// All that operators can name a relay by, and that it can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Selectors {
    /// The id of its family key.
    pub family: Option<Fingerprint>,
    ipv4: Option<Ipv4Addr>,
    ipv6: Option<Ipv6Addr>,
}

impl Selectors {
    /// Those that a profile states.
    pub fn of(profile: &Profile) -> Self {
        Self {
            family: profile.family.map(|key| key.id()),
            ipv4: profile.ipv4.map(|address| *address.ip()),
            ipv6: profile.ipv6.map(|address| *address.ip()),
        }
    }

    /// Its addresses, IPv4 first.
    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> + use<> {
        (self.ipv4.map(IpAddr::V4).into_iter()).chain(self.ipv6.map(IpAddr::V6))
    }
}

/// What a relay was listed with when operators named it by its family or address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hit {
    /// Its family and addresses then.
    pub selectors: Selectors,
    /// For how many documents it had served then.
    pub age: u32,
    /// Whether another relay has since taken over the IPv4 address, and the IPv6 address. From merge version 8 on.
    pub has_tenant: [bool; 2],
}

impl Hit {
    /// The most that are kept of one identity. Each takes another pattern in the operators' lists.
    pub const MAX_PER_IDENTITY: usize = 4;

    /// The longest that one is in the annex, with the space before it. Tenants take three of the age's ten digits,
    /// which no entry needs in its first thousand years.
    pub const MAX_BYTES: usize = 1 + HIT.len() + 22 + 1 + 15 + 1 + 39 + 1 + 10;

    /// One without tenants.
    pub fn new(selectors: Selectors, age: u32) -> Self {
        Self {
            selectors,
            age,
            has_tenant: [false; 2],
        }
    }

    /// Says anew which of its addresses have a tenant. `decide` gets each, and whether it had one.
    pub fn update_tenants(&mut self, decide: impl Fn(IpAddr, bool) -> bool) {
        let (Selectors { ipv4, ipv6, .. }, [four, six]) = (self.selectors, self.has_tenant);
        self.has_tenant = [
            ipv4.is_some_and(|it| decide(it.into(), four)),
            ipv6.is_some_and(|it| decide(it.into(), six)),
        ];
    }

    /// Its family, and the addresses that have no tenant.
    pub fn still_its_own(&self) -> Selectors {
        Selectors {
            ipv4: self.selectors.ipv4.filter(|_| !self.has_tenant[0]),
            ipv6: self.selectors.ipv6.filter(|_| !self.has_tenant[1]),
            ..self.selectors
        }
    }

    fn parse(word: &str) -> Option<Self> {
        fn optional<T: FromStr>(field: &str) -> Option<Option<T>> {
            (field != "-").then(|| field.parse()).transpose().ok()
        }
        let mut fields = word.strip_prefix(HIT)?.split(',');
        Some(Self {
            selectors: Selectors {
                family: optional(fields.next()?)?,
                ipv4: optional(fields.next()?)?,
                ipv6: optional(fields.next()?)?,
            },
            age: fields.next()?.parse().ok()?,
            has_tenant: (fields.next())
                .and_then(|field| TENANTS.iter().find(|it| it.0 == field))
                .map_or([false; 2], |it| it.1),
        })
    }
}

impl fmt::Display for Hit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fn optional(field: Option<impl ToString>) -> String {
            field.map_or("-".into(), |it| it.to_string())
        }
        let Selectors { family, ipv4, ipv6 } = self.selectors;
        let (family, ipv4, ipv6) = (optional(family), optional(ipv4), optional(ipv6));
        write!(f, "{HIT}{family},{ipv4},{ipv6},{}", self.age)?;
        let tenants = TENANTS.iter().find(|it| it.1 == self.has_tenant);
        tenants.map_or(Ok(()), |(field, _)| write!(f, ",{field}"))
    }
}

fn words(hits: &[Hit]) -> String {
    hits.iter().map(|hit| format!(" {hit}")).collect()
}

impl Entry {
    /// Its hits, earliest first. Merge versions before 5 record none.
    pub fn hits(&self) -> impl Iterator<Item = Hit> {
        (self.annex_extension.as_str().split(' ')).filter_map(Hit::parse)
    }

    /// Records these, after its other further words.
    pub fn add_hits(&mut self, hits: &[Hit]) {
        if !hits.is_empty() {
            let text = self.annex_extension.as_str().to_owned() + &words(hits);
            self.annex_extension = text.parse().expect("a few words");
        }
    }
}

/// A sanctioned identity that the list has dropped.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sanctioned {
    /// Whose record it is.
    pub id: Fingerprint,
    /// Those of `BadExit` and `Valid` that it last had, and starts with if it returns.
    pub flags: Flags,
    /// As [`Entry::hits`].
    pub hits: Vec<Hit>,
}

impl Sanctioned {
    /// The most in an annex. Each has a line, and readers of release 0.4 carry 4,096 that they don't know.
    pub const MAX: usize = 4000;

    fn parse(line: &str) -> Option<Self> {
        let mut words = line.strip_prefix(KEYWORD)?.split(' ');
        Some(Self {
            id: words.next()?.parse().ok()?,
            flags: words.next()?.parse().ok()?,
            hits: words.filter_map(Hit::parse).collect(),
        })
    }
}

impl Body {
    /// The record of an identity that was dropped while under a sanction.
    pub fn sanctioned(&self, id: Fingerprint) -> Option<Sanctioned> {
        let (lines, start) = (&self.unknown_annex_lines, format!("{KEYWORD}{id}"));
        let line = lines.get(lines.partition_point(|line| *line < start))?;
        Sanctioned::parse(line).filter(|record| record.id == id)
    }

    /// All such records.
    pub fn all_sanctioned(&self) -> impl Iterator<Item = Sanctioned> {
        (self.unknown_annex_lines.iter()).filter_map(|line| Sanctioned::parse(line))
    }

    /// Adds records. The annex's further lines are kept in byte order, since each upload is looked up.
    pub fn add_sanctioned(&mut self, records: &[Sanctioned]) {
        let line = |it: &Sanctioned| format!("{KEYWORD}{} {}{}", it.id, it.flags, words(&it.hits));
        self.unknown_annex_lines.extend(records.iter().map(line));
        self.unknown_annex_lines.sort_unstable();
    }
}
