//! What may be asked about relays, and which rows answer it.

use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use ipnet::IpNet;
use lanternway_format::{Document, Fingerprint, Flags, Period, PublicKey};

use super::row::Row;

/// The most relays in a page.
pub const MAX_RELAYS: usize = 500;
/// The most changes in a page, of all its relays together.
pub const MAX_CHANGES: usize = 20_000;
const MAX_QUERY_BYTES: usize = 2048;

/// The query of `/v1/relays`. `docs/archive.md` describes the parameters.
#[derive(Clone, Debug)]
pub struct Query {
    pub(crate) id: Option<Fingerprint>,
    pub(crate) is_listed: bool,
    flags: Flags,
    family: Option<Fingerprint>,
    range: Option<IpNet>,
    port: Option<u16>,
    nickname: Option<String>,
    contact: Option<String>,
    pub(super) after: Option<Fingerprint>,
    pub(super) limit: usize,
    pub(crate) history: usize,
    pub(crate) until: Period,
}

impl Default for Query {
    fn default() -> Self {
        Self {
            id: None,
            is_listed: true,
            flags: Flags::empty(),
            family: None,
            range: None,
            port: None,
            nickname: None,
            contact: None,
            after: None,
            limit: 100,
            history: 24,
            until: Period(u64::MAX),
        }
    }
}

impl FromStr for Query {
    /// What is wrong, for the asker.
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut query = Self::default();
        parameters(text, |name, value| query.set(name, value))?;
        if query.id.is_none() && query.limit * query.history > MAX_CHANGES {
            return Err(format!("`limit` times `history` is at most {MAX_CHANGES}"));
        }
        Ok(query)
    }
}

/// Gives `set` each name and value of a URL's query. Its error is what was expected.
pub fn parameters(
    text: &str,
    mut set: impl FnMut(&str, &str) -> Result<(), String>,
) -> Result<(), String> {
    if text.len() > MAX_QUERY_BYTES {
        return Err(format!("a query has at most {MAX_QUERY_BYTES} bytes"));
    }
    let mut given = Vec::new();
    // A form sends its empty fields too.
    let pairs = form_urlencoded::parse(text.as_bytes());
    for (name, value) in pairs.filter(|(_, value)| !value.trim().is_empty()) {
        if given.contains(&name) && name != "flag" {
            return Err(format!("`{name}` is given twice"));
        }
        set(&name, &value).map_err(|expected| format!("`{name}={value}`: expected {expected}"))?;
        given.push(name);
    }
    Ok(())
}

impl Query {
    /// A list without its annex names a family by one of its members, so a query may too. `family_of` is asked for
    /// one that this list lacks.
    pub(crate) fn for_list<E>(
        &self,
        list: &Document,
        family_of: impl FnOnce(Fingerprint) -> Result<Option<PublicKey>, E>,
    ) -> Result<Self, E> {
        let (body, mut query) = (list.body(), self.clone());
        if let Some(id) = self.family {
            let mut families = body.entries.iter().filter_map(|it| it.profile.family);
            let key = match body.find(id) {
                Some(member) => member.profile.family,
                None if families.any(|key| key.id() == id) => None,
                None => family_of(id)?,
            };
            query.family = Some(key.map_or(id, |key| key.id()));
        }
        Ok(query)
    }

    /// The error is what was expected.
    pub(crate) fn set(&mut self, name: &str, untrimmed: &str) -> Result<(), String> {
        let value = untrimmed.trim();
        let number = |least: usize, most: usize| {
            let number = value.parse().ok().filter(|it| (least..=most).contains(it));
            number.ok_or(format!("a number from {least} to {most}"))
        };
        match name {
            "id" => self.id = Some(id(untrimmed)?),
            "family" => self.family = Some(id(untrimmed)?),
            "after" => self.after = Some(id(untrimmed)?),
            "listed" => self.is_listed = value.parse().or(Err("true or false"))?,
            "flag" => self.flags |= value.split(',').map(flag).collect::<Result<_, _>>()?,
            "address" => self.set_address(value)?,
            "nickname" => self.nickname = Some(folded(value)),
            "contact" => self.contact = Some(folded(value)),
            "limit" => self.limit = number(1, MAX_RELAYS)?,
            "history" => self.history = number(0, MAX_CHANGES)?,
            "until" => self.until = Period(value.parse().or(Err("a period's number"))?),
            _ => Err(
                "one of id, flag, family, contact, address, nickname, listed, after, limit, history and until",
            )?,
        }
        Ok(())
    }

    fn set_address(&mut self, text: &str) -> Result<(), &'static str> {
        let with_port = text.parse::<SocketAddr>().ok();
        let alone = text.trim_matches(['[', ']']).parse::<IpAddr>().ok();
        let host = with_port.map(|it| it.ip()).or(alone).map(IpNet::from);
        let range = host.or(text.parse().ok());
        self.range = Some(range.ok_or("an address, or a range such as 192.0.2.0/24")?);
        self.port = with_port.map(|it| it.port());
        Ok(())
    }

    /// Whether a row is worth decoding, which takes longer than looking through its bytes.
    pub(super) fn may_match(&self, encoded: &[u8]) -> bool {
        (self.nickname.as_ref()).is_none_or(|part| has_ascii(encoded, part))
    }

    pub(crate) fn matches(&self, row: &Row) -> bool {
        let is_at = |range: IpNet| {
            let mut within = row.addresses().filter(|it| range.contains(&it.ip()));
            within.any(|it| self.port.is_none_or(|port| port == it.port()))
        };
        Flags::from_bits_retain(row.listing.flags).contains(self.flags)
            && (self.family).is_none_or(|id| row.family().is_some_and(|key| key.id() == id))
            && self.range.is_none_or(is_at)
            && (self.nickname.as_ref()).is_none_or(|part| has(row.nickname, part))
            && (self.contact.as_ref()).is_none_or(|part| has(row.contact.unwrap_or(""), part))
    }
}

/// Whether `text` has a [`folded`] part, in either case.
fn has(text: &str, part: &str) -> bool {
    match text.is_ascii() {
        true => has_ascii(text.as_bytes(), part),
        false => folded(text).contains(part),
    }
}

/// The same for both cases of every letter. One step wouldn't do for `ß`, `ẞ` and `SS`, or for `σ` and `ς`.
fn folded(text: &str) -> String {
    text.to_lowercase().to_uppercase()
}

fn has_ascii(text: &[u8], part: &str) -> bool {
    let part = part.as_bytes();
    let (lower, upper) = (part[0].to_ascii_lowercase(), part[0].to_ascii_uppercase());
    let starts = memchr::memchr2_iter(lower, upper, text);
    (starts.map_while(|at| text.get(at..at + part.len()))).any(|it| it.eq_ignore_ascii_case(part))
}

fn flag(name: &str) -> Result<Flags, String> {
    let mut known = Flags::NAMES.into_iter().zip(Flags::all());
    let found = known.find(|(known, _)| known.eq_ignore_ascii_case(name.trim()));
    (found.map(|(_, flag)| flag)).ok_or(format!("flags among {}", Flags::all()))
}

/// An id that is pasted into a URL arrives with spaces for its plus signs.
fn id(text: &str) -> Result<Fingerprint, &'static str> {
    let read = |text: &str| {
        let text = text.replace(' ', "+");
        (text.parse().ok()).or(text.parse().ok().map(|key: PublicKey| key.id()))
    };
    read(text).or(read(text.trim())).ok_or("a whole id or key")
}
