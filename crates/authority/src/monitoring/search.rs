//! Finds relays and caches in a list.

use std::net::{IpAddr, SocketAddr};

use lanternway_format::{Body, Entry};

/// Anything shorter would match some identity by chance.
const MIN_IDENTITY_PREFIX: usize = 6;

/// The entries with this address, with these letters in their nickname in any case, or whose
/// identity starts so.
pub fn search<'a>(list: &'a Body, query: &'a str) -> impl Iterator<Item = &'a Entry> {
    let (address, ip) = (
        query.parse::<SocketAddr>().ok(),
        query.parse::<IpAddr>().ok(),
    );
    let letters = query.as_bytes();
    list.entries.iter().filter(move |Entry { profile, .. }| {
        let mut parts = profile.nickname.as_bytes().windows(letters.len().max(1));
        parts.any(|part| part.eq_ignore_ascii_case(letters))
            || (profile.addresses()).any(|own| Some(own) == address || Some(own.ip()) == ip)
            || query.len() >= MIN_IDENTITY_PREFIX && profile.identity.to_string().starts_with(query)
    })
}
