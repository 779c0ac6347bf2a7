//! What a list says of one relay, as the index stores it.

use std::net::{SocketAddr, SocketAddrV4, SocketAddrV6};

use lanternway_format::{Contact, Entry, Period, PublicKey};
use serde::{Deserialize, Serialize};

/// What a list says of a relay. It borrows, so that a search through all rows allocates nothing.
#[derive(Serialize, Deserialize)]
pub struct Row<'a> {
    pub period: Period,
    pub nickname: &'a str,
    pub contact: Option<&'a str>,
    pub version: &'a str,
    family: Option<&'a [u8]>,
    ipv4: Option<SocketAddrV4>,
    ipv6: Option<SocketAddrV6>,
    pub listing: Listing,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub flags: u8,
    pub weight: u32,
}

impl<'a> Row<'a> {
    pub fn of(entry: &'a Entry, period: Period) -> Self {
        let profile = &entry.profile;
        Self {
            period,
            nickname: profile.nickname.as_str(),
            contact: profile.contact.as_ref().map(Contact::as_str),
            version: profile.version.as_str(),
            family: profile.family.as_ref().map(|key| &key.0[..]),
            ipv4: profile.ipv4,
            // Anyone can claim a second address.
            ipv6: (profile.ipv6).filter(|_| profile.ipv4.is_none() || entry.second_confirmed),
            listing: Listing::of(entry),
        }
    }

    pub fn family(&self) -> Option<PublicKey> {
        self.family?.try_into().ok().map(PublicKey)
    }

    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        let both = [self.ipv4.map(Into::into), self.ipv6.map(Into::into)];
        both.into_iter().flatten()
    }
}

impl Listing {
    pub(super) fn of(entry: &Entry) -> Self {
        let (flags, weight) = (entry.flags.bits(), entry.weight);
        Self { flags, weight }
    }
}
