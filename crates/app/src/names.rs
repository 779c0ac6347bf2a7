//! The ids by which an app names relays.
//!
//! In a map, the stand-in of a relay with only IPv6 is its rank among such relays, which in the next list is another's.
//! An app can't keep one list from call to call, so it is given one that is made of the address, as the others are.

use std::collections::BTreeMap;

use lanternway_client::format::{Digest, Fingerprint};
use lanternway_client::{Directory, LeanEntry};

use crate::{Failure, Result};

/// The bytes that spell `unknown+`.
const MARK_BYTES: usize = 6;

fn is_ranked(relay: &LeanEntry) -> bool {
    relay.lacks_keys() && relay.ipv4.is_none()
}

/// They come first in a map.
pub(crate) fn ranked(directory: &Directory) -> Result<impl Iterator<Item = &LeanEntry>> {
    Ok(directory.relays()?.take_while(|it| is_ranked(it)))
}

pub(crate) fn id_of(relay: &LeanEntry) -> Fingerprint {
    let mut id = relay.id;
    if let Some(address) = relay.ipv6.filter(|_| is_ranked(relay)) {
        let rest = &mut id.0[MARK_BYTES..];
        rest.copy_from_slice(&Digest::of(address.to_string().as_bytes()).0[..rest.len()]);
    }
    id
}

/// Turns each id that [`id_of`] gave into the one that this list has.
pub(crate) fn translate<'a>(
    directory: &Directory,
    ids: impl IntoIterator<Item = &'a mut Fingerprint>,
) -> Result<()> {
    let mut ids = ids.into_iter().peekable();
    if ids.peek().is_some() {
        let mut listed = BTreeMap::new();
        for relay in ranked(directory)? {
            listed.entry(id_of(relay)).or_insert(relay.id);
        }
        ids.for_each(|id| *id = *listed.get(id).unwrap_or(id));
    }
    Ok(())
}

pub(crate) fn find<'a>(directory: &'a Directory, name: &str) -> Result<Option<&'a LeanEntry>> {
    match (name.parse(), name.parse()) {
        (Ok(mut id), _) => {
            translate(directory, [&mut id])?;
            Ok(directory.relay(id)?)
        }
        (_, Ok(address)) => Ok(directory.relay_at(address)?),
        _ => Err(Failure::Input(format!(
            "{name:?} is neither a relay's id nor an address with a port"
        ))),
    }
}
