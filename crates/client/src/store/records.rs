//! A list as a *head* and a record for each entry, which is several times as fast to read as its text.
//!
//! The head is the text without its entries. A record is a key, and then the fields in postcard. A whole list's
//! are in order of id, which is their key. A map's are in map order, and their key is made of their addresses.

use std::error::Error;
use std::io::{self, BufRead};
use std::net::{SocketAddrV4, SocketAddrV6};
use std::str::FromStr;

use foldhash::HashMap;
use lanternway_format::parts::{HeldMap, MapBuilder, Midstate};
use lanternway_format::{
    ExitPolicy, FieldError, Fingerprint, Flags, Hash256, LeanEntry, LeanFields, MAX_ENTRIES,
    PublicKey, Role, UnverifiedLean, binary,
};
use serde::{Deserialize, Serialize};

use super::changes::read_record;

/// Records are in order of this many first bytes.
pub(super) const KEY_BYTES: usize = size_of::<Fingerprint>();

#[derive(Serialize, Deserialize)]
struct Head {
    entries: usize,
    text: Vec<u8>,
    map: Option<Ties>,
}

/// What ties a map to the digest that was signed.
#[derive(Serialize, Deserialize)]
struct Ties {
    keys_root: [u8; 32],
    midstate: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Fields<'a> {
    role: Role,
    /// `None` if it is the record's key, or a map's stand-in.
    id: Option<&'a [u8]>,
    onion_key: Option<&'a [u8]>,
    ipv4: Option<SocketAddrV4>,
    ipv6: Option<SocketAddrV6>,
    flags: u8,
    /// Of fixed length, so that a new weight doesn't make a new record.
    weight: [u8; 4],
    version: &'a str,
    /// `None` for that of a relay which is no exit.
    policy: Option<&'a str>,
    family: Option<[u8; 16]>,
    extension: &'a str,
}

/// `None` for a document of format 1, whose entries lack some of its text.
pub(super) fn head(document: &UnverifiedLean) -> Option<Vec<u8>> {
    let (body, annex) = (document.unverified_body(), document.annex_digest()?);
    let signatures = document.signatures().to_vec();
    let empty = UnverifiedLean::new(body.with_entries(Vec::new()), annex, signatures);
    Some(binary::encode(&Head {
        entries: document.entries().len(),
        text: empty.to_text(),
        map: document.map().map(|map| Ties {
            keys_root: map.keys_root().0,
            midstate: map.midstate().to_bytes(),
        }),
    }))
}

pub(super) fn each_record(
    document: &UnverifiedLean,
    mut take: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut record, no_exit) = (Vec::new(), ExitPolicy::reject_all());
    document.entries().read_all().try_for_each(|entry| {
        let key = document.map().map_or(entry.id.0, |_| address_key(&entry));
        let has_keys = !entry.lacks_keys();
        let fields = Fields {
            role: entry.role,
            id: (has_keys && entry.id.0 != key).then_some(&entry.id.0),
            onion_key: has_keys.then_some(&entry.onion_key.0),
            ipv4: entry.ipv4,
            ipv6: entry.ipv6,
            flags: entry.flags.bits(),
            weight: entry.weight.to_be_bytes(),
            version: entry.version.as_str(),
            policy: (entry.policy != no_exit).then(|| entry.policy.as_str()),
            family: entry.family.map(|id| id.0),
            extension: entry.extension.as_str(),
        };
        record.clear();
        record.extend_from_slice(&key);
        postcard::to_io(&fields, &mut record).map_err(io::Error::other)?;
        take(&record)
    })
}

/// The IPv4 address and port, and the start of the IPv6 address.
fn address_key(entry: &LeanEntry) -> [u8; KEY_BYTES] {
    let ipv4 = |it: SocketAddrV4| u128::from(it.ip().to_bits()) << 16 | u128::from(it.port());
    let ipv6 = entry.ipv6.map_or(0, |it| it.ip().to_bits());
    (entry.ipv4.map_or(0, ipv4) << 80 | ipv6 >> 48).to_be_bytes()
}

/// Every field shows in what is hashed, so the signatures find any damage that this doesn't.
///
/// An entry is shared with the list `like` this one, if that has the same.
pub(super) fn read(
    head: &[u8],
    records: &mut dyn BufRead,
    like: Option<&UnverifiedLean>,
) -> Result<UnverifiedLean, Box<dyn Error>> {
    let head: Head = binary::decode(head)?;
    let empty = UnverifiedLean::parse(&head.text)?;
    let annex = empty.annex_digest().ok_or("it names no annex")?;
    let count = head.entries.min(MAX_ENTRIES);
    let mut map = head.map.map(|ties| (MapBuilder::new(count), ties));
    let mut entries = Vec::with_capacity(map.as_ref().map_or(count, |_| 0));
    let mut record = Vec::new();
    let (mut versions, mut policies) = (HashMap::default(), HashMap::default());
    let others = like.map_or(&[][..], |like| &like.unverified_body().entries);
    let mut others = others.iter().peekable();
    for _ in 0..count {
        if !read_record(records, &mut record)? {
            break;
        }
        let (key, rest) = record
            .split_at_checked(KEY_BYTES)
            .ok_or("a record has no key")?;
        let fields: Fields<'_> = postcard::from_bytes(rest)?;
        let policy = fields.policy.map(|text| shared(&mut policies, text));
        let own = LeanFields {
            id: Fingerprint(fields.id.unwrap_or(key).try_into()?),
            onion_key: PublicKey(fields.onion_key.unwrap_or(&[0; 32]).try_into()?),
            ipv4: fields.ipv4,
            ipv6: fields.ipv6,
            version: shared(&mut versions, fields.version)?,
            policy: policy.transpose()?.unwrap_or_else(ExitPolicy::reject_all),
            family: fields.family.map(Fingerprint),
            extension: fields.extension.parse()?,
        };
        // Beside an unknown flag, the text has only the extension's list.
        let flags =
            (own.extension.known_flags()).unwrap_or(Flags::from_bits_truncate(fields.flags));
        let (role, weight) = (fields.role, u32::from_be_bytes(fields.weight));
        while others.next_if(|other| other.id < own.id).is_some() {}
        let entry = match others.next_if(|other| other.role == role && ***other == own) {
            Some(other) => other.revoted(flags, weight),
            None => LeanEntry::new(role, flags, weight, own),
        };
        match &mut map {
            Some((map, _)) => map.push(&entry),
            None => entries.push(entry),
        }
    }
    let (header, signatures) = (empty.unverified_body(), empty.signatures().to_vec());
    let Some((map, ties)) = map else {
        return Ok(UnverifiedLean::new(
            header.with_entries(entries),
            annex,
            signatures,
        ));
    };
    let midstate = Midstate::from_bytes(&ties.midstate).ok_or("its midstate is cut short")?;
    let map = map.finish(header.with_entries(Vec::new()))?;
    let held = HeldMap::new(map, Hash256(ties.keys_root), midstate);
    Ok(UnverifiedLean::from_map(held, signatures))
}

/// Parses each text once, so that all the entries with it share one copy.
fn shared<T: Clone + FromStr<Err = FieldError>>(
    known: &mut HashMap<String, T>,
    text: &str,
) -> Result<T, FieldError> {
    if let Some(value) = known.get(text) {
        return Ok(value.clone());
    }
    Ok(known.entry(text.into()).or_insert(text.parse()?).clone())
}
