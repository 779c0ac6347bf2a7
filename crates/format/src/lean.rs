//! What a client knows of a relay or cache: enough to build and check any path, and no more.

use std::{
    net::{SocketAddr, SocketAddrV4, SocketAddrV6},
    ops::{Deref, DerefMut},
    sync::Arc,
};

use foldhash::HashMap;

use crate::{
    Body, Capabilities, Entry, ExitPolicy, Extension, Fingerprint, Flags, Listed, PublicKey, Role,
    Word,
    entry::addresses,
    extras::{listed_key, listed_names},
};

/// A body as the document alone gives it, without its annex.
pub type LeanBody = Body<LeanEntry>;

/// One line of the document. An [`Entry`] is this line joined with its line of the annex.
///
/// It dereferences to [its other fields](LeanFields), which seldom change, and which clones share until one is written
/// to. So a list that follows another takes 16 bytes for an entry, even with a new weight. See
/// `journal/bugs/a-client-holds-one-copy-of-an-entry.md` and `journal/speed/a-new-weight-copies-nothing.md`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeanEntry {
    /// Relay or cache.
    pub role: Role,
    /// As voted.
    pub flags: Flags,
    /// A relay's share of paths, or a cache's capacity, in kB/s.
    pub weight: u32,
    fields: Arc<LeanFields>,
}

impl Deref for LeanEntry {
    type Target = LeanFields;

    #[inline]
    fn deref(&self) -> &LeanFields {
        &self.fields
    }
}

impl DerefMut for LeanEntry {
    #[inline]
    fn deref_mut(&mut self) -> &mut LeanFields {
        Arc::make_mut(&mut self.fields)
    }
}

/// The fields of a [`LeanEntry`] that seldom change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeanFields {
    /// Its name, which lasts as long as its identity key.
    pub id: Fingerprint,
    /// The X25519 key that authenticates it. All zeros if a cache has none.
    pub onion_key: PublicKey,
    /// It has this address, the next, or both.
    pub ipv4: Option<SocketAddrV4>,
    /// Beside an IPv4 address, this one is listed only once it has answered.
    pub ipv6: Option<SocketAddrV6>,
    /// The version of its software.
    pub version: Word,
    /// Where it connects to as an exit.
    pub policy: ExitPolicy,
    /// The id of the first entry of its family, if the document lists another member. It changes
    /// when that entry leaves, so compare it only within one document.
    pub family: Option<Fingerprint>,
    /// Flags and fields of a later release.
    pub extension: Extension,
}

impl LeanEntry {
    /// An entry that shares nothing yet.
    #[inline]
    pub fn new(role: Role, flags: Flags, weight: u32, fields: LeanFields) -> Self {
        let fields = Arc::new(fields);
        Self {
            role,
            flags,
            weight,
            fields,
        }
    }

    /// A clone with these flags and this weight.
    #[inline]
    #[must_use]
    pub fn revoted(&self, flags: Flags, weight: u32) -> Self {
        Self {
            flags,
            weight,
            ..self.clone()
        }
    }

    /// Whether clients use it: it is `Running` and `Valid`.
    pub fn is_usable(&self) -> bool {
        self.flags.contains(Flags::RUNNING | Flags::VALID)
    }

    /// The entries in order, for a loop that reads each. It [preloads](Self::preload) them in batches.
    #[inline]
    pub fn walk(entries: &[Self]) -> impl ExactSizeIterator<Item = &Self> {
        Self::walk_by(entries, |entry| entry)
    }

    /// The same, for items that each lead to an entry.
    #[inline]
    pub fn walk_by<'a, T>(
        items: &'a [T],
        entry_of: impl Fn(&'a T) -> &'a Self,
    ) -> impl ExactSizeIterator<Item = &'a T> {
        const BATCH: usize = 32;
        items.iter().enumerate().map(move |(index, item)| {
            if index % BATCH == 0 {
                let batch = items[index..].iter().take(BATCH);
                batch.map(&entry_of).for_each(Self::preload);
            }
            item
        })
    }

    /// Brings its fields into the processor's cache. A list's entries are scattered in memory, and a loop that
    /// branches on each would wait for them one at a time. Loads that nothing depends on wait together.
    #[inline]
    pub fn preload(&self) {
        let policy = self.policy.as_str().as_ptr().addr() as u8;
        std::hint::black_box(
            policy ^ self.id.0[0] ^ self.onion_key.0[16] ^ u8::from(self.family.is_some()),
        );
    }

    /// Whether the two share [their fields](LeanFields). Unlike a comparison, this never waits for memory.
    #[inline]
    pub fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.fields, &other.fields)
    }

    /// Whether the two are alike in all but flags and weight.
    #[inline]
    pub fn differs_only_by_votes(&self, other: &Self) -> bool {
        self.role == other.role && self.fields == other.fields
    }

    /// Whether the two are alike in all but id, onion key, flags and weight.
    #[inline]
    pub fn has_settings_of(&self, other: &Self) -> bool {
        (self.role, self.ipv4, self.ipv6) == (other.role, other.ipv4, other.ipv6)
            && self.family == other.family
            && self.version == other.version
            && self.policy == other.policy
            && self.extension == other.extension
    }

    /// Its IPv4 address if it has one, else its IPv6 address.
    pub fn address(&self) -> Option<SocketAddr> {
        self.addresses().next()
    }

    /// Its addresses, IPv4 first.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        addresses(self.ipv4, self.ipv6)
    }

    /// Names each family after its first member, and clears those with only one. Beforehand, a
    /// family may have any name that only its members share.
    ///
    /// So a family's name costs no bytes on the wire, and yet no outsider can take it.
    pub fn name_families(entries: &mut [Self]) {
        let families = Families::of(Self::walk(entries).map(|entry| (entry.id, entry.family)));
        for entry in entries {
            entry.set_family(families.name(entry.family));
        }
    }

    /// Sorts new entries by id. It moves their fields, so that those lie in memory in the order that they are read in.
    pub fn sort_new(entries: &mut [Self]) {
        let mut order = Vec::from_iter(entries.iter().map(|entry| entry.id).zip(0u32..));
        order.sort_unstable_by_key(|(id, _)| u128::from_be_bytes(id.0));
        let mut sources = Vec::from_iter(order.iter().map(|(_, index)| *index));
        drop(order);
        let own = Vec::from_iter(entries.iter().map(|it| (it.role, it.flags, it.weight)));
        for (entry, source) in entries.iter_mut().zip(&sources) {
            (entry.role, entry.flags, entry.weight) = own[*source as usize];
        }
        let mut fields = Vec::from_iter(entries.iter_mut().map(DerefMut::deref_mut));
        for first in 0..fields.len() {
            let mut place = first;
            loop {
                let source = std::mem::replace(&mut sources[place], place as u32) as usize;
                if source == first {
                    break;
                }
                let [to, from] =
                    (fields.get_disjoint_mut([place, source])).expect("two of a cycle");
                std::mem::swap(*to, *from);
                place = source;
            }
        }
    }

    /// Unlike an assignment, this leaves its fields shared if that is its family already.
    #[inline]
    pub fn set_family(&mut self, family: Option<Fingerprint>) {
        if self.family != family {
            self.family = family;
        }
    }

    /// What it says that it can do. Nobody has checked that.
    pub fn capabilities(&self) -> impl Iterator<Item = &str> {
        listed_names(&self.extension).split_terminator(',')
    }

    /// Whether it has all of these.
    pub fn has_capabilities(&self, needed: &Capabilities) -> bool {
        (needed.names()).all(|name| self.capabilities().any(|own| own == name))
    }

    /// Its second key. A relay that [lacks its keys](Self::lacks_keys) has that in its proof.
    pub fn second_key(&self) -> Option<PublicKey> {
        listed_key(self.extension.words_and_lines().1)
    }
}

/// Each family's first member and how many it has, by any name that only its members share.
struct Families(HashMap<Fingerprint, (Fingerprint, u32)>);

impl Families {
    /// From each entry's id and family, in order.
    fn of(entries: impl Iterator<Item = (Fingerprint, Option<Fingerprint>)>) -> Self {
        let mut families = HashMap::default();
        for (id, family) in entries {
            let Some(family) = family else { continue };
            let (_, members) = families.entry(family).or_insert((id, 0));
            *members += 1;
        }
        Self(families)
    }

    fn name(&self, family: Option<Fingerprint>) -> Option<Fingerprint> {
        let (first, members) = self.0[&family?];
        (members > 1).then_some(first)
    }
}

impl Body {
    /// What clients get of it.
    pub fn lean(&self) -> LeanBody {
        self.with_entries(self.lines().collect())
    }

    /// Whether that is `lean`.
    pub(crate) fn has_lean(&self, lean: &LeanBody) -> bool {
        let mut pairs = self.with_families().zip(LeanEntry::walk(&lean.entries));
        self.with_entries::<()>(Vec::new()) == lean.with_entries(Vec::new())
            && self.entries.len() == lean.entries.len()
            && pairs.all(|((entry, family), line)| entry.has_line(family, line))
    }

    /// The entries' lines.
    pub(crate) fn lines(&self) -> impl ExactSizeIterator<Item = LeanEntry> {
        (self.with_families()).map(|(entry, family)| entry.line(family))
    }

    /// Each entry, and its family as [`LeanEntry::name_families`] names it.
    fn with_families(&self) -> impl ExactSizeIterator<Item = (&Entry, Option<Fingerprint>)> {
        let family = |entry: &Entry| entry.profile.family.map(|key| key.id());
        let families = Families::of(self.entries.iter().map(|entry| (entry.id(), family(entry))));
        (self.entries.iter()).map(move |entry| (entry, families.name(family(entry))))
    }
}

impl Entry {
    fn line(&self, family: Option<Fingerprint>) -> LeanEntry {
        let profile = &self.profile;
        let fields = LeanFields {
            id: self.id(),
            onion_key: profile.onion_key,
            ipv4: profile.ipv4,
            ipv6: self.listed_ipv6(),
            version: profile.version.clone(),
            policy: profile.policy.clone(),
            family,
            extension: profile.extras.beside(&self.extension),
        };
        LeanEntry::new(profile.role, self.flags, self.weight, fields)
    }

    /// Whether that is `line`. It copies no text, which would take most of the time.
    fn has_line(&self, own_family: Option<Fingerprint>, line: &LeanEntry) -> bool {
        let LeanFields {
            id,
            onion_key,
            ipv4,
            ipv6,
            version,
            policy,
            family,
            extension,
        } = &**line;
        let own = &self.profile;
        (line.role, *id, onion_key) == (own.role, self.id(), &own.onion_key)
            && (*ipv4, *ipv6, *family) == (own.ipv4, self.listed_ipv6(), own_family)
            && (line.flags, line.weight) == (self.flags, self.weight)
            && *extension == own.extras.beside(&self.extension)
            && (version, policy) == (&own.version, &own.policy)
    }

    fn listed_ipv6(&self) -> Option<SocketAddrV6> {
        (self.profile.ipv6).filter(|_| self.unconfirmed_address().is_none())
    }

    /// The second address that it claims, while clients aren't told of it.
    pub fn unconfirmed_address(&self) -> Option<SocketAddrV6> {
        self.profile
            .second_address()
            .filter(|_| !self.second_confirmed)
    }
}

impl Listed for LeanEntry {
    fn id(&self) -> Fingerprint {
        self.id
    }

    fn role(&self) -> Role {
        self.role
    }

    fn extension(&self) -> &Extension {
        &self.extension
    }
}

/// All of an entry but its id and key. A map gives one without unpacking anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are the entry's")]
pub struct EntryView<'a> {
    pub role: Role,
    pub flags: Flags,
    pub weight: u32,
    pub ipv4: Option<SocketAddrV4>,
    pub ipv6: Option<SocketAddrV6>,
    pub family: &'a Option<Fingerprint>,
    pub version: &'a Word,
    pub policy: &'a ExitPolicy,
    pub extension: &'a Extension,
}

impl<'a> EntryView<'a> {
    #[inline]
    pub(crate) fn of(entry: &'a LeanEntry) -> Self {
        Self {
            role: entry.role,
            flags: entry.flags,
            weight: entry.weight,
            ipv4: entry.ipv4,
            ipv6: entry.ipv6,
            family: &entry.family,
            version: &entry.version,
            policy: &entry.policy,
            extension: &entry.extension,
        }
    }
}
