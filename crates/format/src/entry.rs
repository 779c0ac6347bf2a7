//! One line of the list: a relay or a cache.

use std::{
    net::{SocketAddr, SocketAddrV4, SocketAddrV6},
    sync::LazyLock,
};

use serde::{Deserialize, Serialize};

use crate::{
    Contact, ExitPolicy, Extension, Extras, Fingerprint, Flags, Height, Nickname, PublicKey, Word,
};

/// The word that follows an entry's contact in the annex, if scanners gave it its weight.
const MEASURED: &str = "measured";
const GUEST: &str = "guest";
const RESERVED: &str = "reserved";

/// What a relay says of itself, and what the authorities say of it: its lines of the document and
/// of the annex together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// From its newest certified descriptor.
    pub profile: Profile,
    /// As voted.
    pub flags: Flags,
    /// A relay's share of paths, or a cache's capacity, in kB/s with three significant digits.
    pub weight: u32,
    /// For an entry that isn't usable: the height at which it stopped, or later uploaded.
    pub idle_since: Option<Height>,
    /// The height from which its age counts. It is 0 for an entry that format 1 listed.
    pub listed_since: Height,
    /// What its descriptor claims, in kB/s. It is 0 for an entry that format 1 listed.
    pub bandwidth: u32,
    /// What its own changes have cost clients lately.
    pub allowance: Allowance,
    /// Whether [`Profile::second_address`] has answered. Clients learn of it only then.
    pub second_confirmed: bool,
    /// Flags and fields of a later release, in the document.
    pub extension: Extension,
    /// The further words of its line in the annex: [whether it is measured](Self::is_measured), and
    /// fields of a later release.
    pub annex_extension: Extension,
}

/// Bytes that an entry's uploads have added to deltas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// How many.
    pub spent_bytes: u32,
    /// The height from which they are counted.
    pub since: Height,
}

/// Whether an entry's operator means to go on.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It wants to be used.
    #[default]
    Active,
    /// It has stopped, and may return with a higher revision.
    Leaving,
    /// Its key is never to be used again.
    Retired,
}

impl Entry {
    /// An entry with no flags, weight or past, whose second address is taken on trust.
    pub fn new(profile: Profile) -> Self {
        Self {
            second_confirmed: profile.second_address().is_some(),
            profile,
            flags: Flags::empty(),
            weight: 0,
            idle_since: None,
            listed_since: Height::ZERO,
            bandwidth: 0,
            allowance: Allowance::default(),
            extension: Extension::default(),
            annex_extension: Extension::default(),
        }
    }

    /// Its name in the document.
    pub fn id(&self) -> Fingerprint {
        self.profile.identity.id()
    }

    /// How many documents list an entry after it last ran or uploaded.
    pub const IDLE_DOCUMENTS: u64 = 24;

    /// Whether scanners gave it its weight, and not its own word. Merge version 3 doesn't record that.
    pub fn is_measured(&self) -> bool {
        self.annex_extension.as_str().split(' ').nth(1) == Some(MEASURED)
    }

    /// Records that, in place of all further words. The mark is such a word so that readers of
    /// release 0.3 carry it.
    pub fn set_measured(&mut self, is_measured: bool) {
        static MARK: LazyLock<Extension> =
            LazyLock::new(|| Extension::read(&format!(" {MEASURED}"), |_| false).expect("a word"));
        self.annex_extension = if is_measured {
            MARK.clone()
        } else {
            Extension::default()
        };
    }

    /// Whether its address has no place for it, so that it is valid only while one of the holders is down.
    pub fn is_guest(&self) -> bool {
        self.has_mark(GUEST)
    }

    /// Records that, after the further words that it has.
    pub fn mark_as_guest(&mut self) {
        self.mark(GUEST);
    }

    /// Whether its second address isn't listed, but still has its place.
    pub fn is_second_reserved(&self) -> bool {
        self.has_mark(RESERVED)
    }

    /// Records that, after the further words that it has.
    pub fn mark_second_as_reserved(&mut self) {
        self.mark(RESERVED);
    }

    fn has_mark(&self, mark: &str) -> bool {
        (self.annex_extension.as_str().split(' ')).any(|word| word == mark)
    }

    fn mark(&mut self, mark: &str) {
        let text = format!("{} {mark}", self.annex_extension.as_str());
        self.annex_extension = text.parse().expect("a few words");
    }

    /// Whether clients use it: it is `Running` and `Valid`.
    pub fn is_usable(&self) -> bool {
        self.flags.contains(Flags::RUNNING | Flags::VALID)
    }
}

/// The part of a descriptor that the document and its annex show.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Relay or cache.
    pub role: Role,
    /// The key that signs its descriptors and answers probes.
    pub identity: PublicKey,
    /// Counts its uploads; the highest wins.
    pub revision: u32,
    /// For people.
    pub nickname: Nickname,
    /// The X25519 key that clients build circuits with, or seal requests to a cache with. All
    /// zeros if a cache has none.
    pub onion_key: PublicKey,
    /// It has this address, the next, or both.
    pub ipv4: Option<SocketAddrV4>,
    /// See `ipv4`.
    pub ipv6: Option<SocketAddrV6>,
    /// The version of its software.
    pub version: Word,
    /// Where it connects to as an exit.
    pub policy: ExitPolicy,
    /// Relays with one family key have one operator, so a path has at most one of them.
    pub family: Option<PublicKey>,
    /// Where it answers probes, if not on the port of its address.
    pub probe_port: Option<u16>,
    /// How to reach its operator.
    pub contact: Option<Contact>,
    /// Whether it stays.
    pub standing: Standing,
    /// Its capabilities and second key. A descriptor that has any carries them last, in its version 3.
    #[serde(skip)]
    pub extras: Extras,
}

impl Profile {
    /// Its IPv6 address, if it also has an IPv4 one.
    pub fn second_address(&self) -> Option<SocketAddrV6> {
        self.ipv4.and(self.ipv6)
    }

    /// The address that authorities probe: the IPv4 one if there is one.
    pub fn address(&self) -> Option<SocketAddr> {
        self.addresses().next()
    }

    /// Its addresses, IPv4 first.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        addresses(self.ipv4, self.ipv6)
    }
}

pub(crate) fn addresses(
    ipv4: Option<SocketAddrV4>,
    ipv6: Option<SocketAddrV6>,
) -> impl Iterator<Item = SocketAddr> {
    ipv4.map(SocketAddr::V4)
        .into_iter()
        .chain(ipv6.map(SocketAddr::V6))
}

/// What an entry does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Carries clients' traffic.
    Relay,
    /// Serves documents over HTTP at its address.
    Cache,
}

impl Role {
    /// The word that starts its line.
    pub fn keyword(self) -> &'static str {
        match self {
            Self::Relay => "relay",
            Self::Cache => "cache",
        }
    }
}

/// An entry of either kind.
pub trait Listed {
    /// Its name in the document.
    fn id(&self) -> Fingerprint;
    /// Relay or cache.
    fn role(&self) -> Role;
    /// What follows its known fields in the document. A whole entry keeps its [`Extras`](crate::Extras) apart.
    fn extension(&self) -> &Extension;
}

impl Listed for Entry {
    fn id(&self) -> Fingerprint {
        Entry::id(self)
    }

    fn role(&self) -> Role {
        self.profile.role
    }

    fn extension(&self) -> &Extension {
        &self.extension
    }
}

/// The most bytes that an entry with this profile can take in a document's text, and in its
/// annex's, whatever is voted of it.
pub fn entry_bytes(profile: &Profile) -> (usize, usize) {
    // Each field counts with the space before it, and an absent one is a dash.
    let optional = |present: bool, bytes: usize| 1 + if present { bytes } else { 1 };
    let base64 = |bytes: usize| (bytes * 4).div_ceil(3);
    let (id, key, port, number, height) = (1 + base64(16), 1 + base64(32), 6, 11, 21);
    let ipv6 = optional(profile.ipv6.is_some(), 41 + port);
    let flags: usize = Flags::NAMES.iter().map(|name| 1 + name.len()).sum();
    let document = "relay\n".len()
        + id
        + key
        + optional(profile.ipv4.is_some(), 15 + port)
        + ipv6
        + flags
        + number
        + (1 + profile.version.as_str().len())
        + (1 + profile.policy.as_str().len())
        + optional(profile.family.is_some(), base64(16))
        + profile.extras.text_bytes();
    let contact = profile
        .contact
        .as_ref()
        .map_or(1, |contact| base64(contact.as_str().len()));
    let annex = "entry retired confirmed\n".len()
        + key
        + (1 + profile.nickname.as_bytes().len())
        + optional(profile.family.is_some(), base64(32))
        + ipv6
        + port
        + 3 * number
        + 3 * height
        + (1 + contact);
    (document, annex)
}
