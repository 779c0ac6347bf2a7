//! Documents and their parts as the commands print them.

use std::collections::BTreeMap;
use std::fmt;
use std::net::{SocketAddrV4, SocketAddrV6};

use lanternway_format::{
    Contact, Digest, Entry, ExitPolicy, Fallback, Fingerprint, Form, Height, KeyRecord,
    LeanDocument, LeanEntry, Nickname, Period, PositionWeights, PublicKey, Role, Seat, Standing,
    UnverifiedLean, Word,
};
use serde::Serialize;

/// One line about a verified document.
#[derive(Serialize)]
pub struct Summary {
    period: Period,
    digest: Digest,
    signatures: usize,
    relays: usize,
    valid_until: String,
    stale: bool,
    form: Form,
}

/// All of a document but its entries.
#[derive(Serialize)]
pub struct Header<'a> {
    period: Period,
    digest: Digest,
    network: Digest,
    valid_after: String,
    valid_until: String,
    height: Height,
    parent: Option<String>,
    merge_version: u32,
    voters: &'a [Seat],
    signers: Vec<Seat>,
    log: Option<lanternway_format::Log>,
    random: Option<lanternway_format::Random>,
    params: &'a BTreeMap<Word, u32>,
    int_params: &'a BTreeMap<Word, i32>,
    recommended_versions: Vec<&'a Word>,
    recommended_relay_versions: Vec<&'a Word>,
    fallbacks: Vec<Fallback>,
    position_weights: PositionWeights,
    handovers: Vec<String>,
    signing_keys: Vec<String>,
    relays: usize,
    caches: usize,
    flags: BTreeMap<&'static str, usize>,
}

/// A relay or a cache. Without the annex, the fields that only it has are null.
#[derive(Clone, PartialEq, Serialize)]
pub struct Row<'a> {
    role: Role,
    pub nickname: Option<Nickname>,
    pub id: Fingerprint,
    identity: Option<PublicKey>,
    onion_key: PublicKey,
    pub ipv4: Option<SocketAddrV4>,
    pub ipv6: Option<SocketAddrV6>,
    flags: Vec<&'static str>,
    weight: u32,
    version: &'a Word,
    policy: &'a ExitPolicy,
    pub family: Option<Fingerprint>,
    capabilities: Vec<&'a str>,
    second_key: Option<PublicKey>,
    family_key: Option<PublicKey>,
    revision: Option<u32>,
    standing: Option<Standing>,
    contact: Option<&'a Contact>,
    listed_since: Option<Height>,
    idle_since: Option<Height>,
}

impl Summary {
    pub fn new(document: &LeanDocument, stale: bool) -> Self {
        Self {
            period: document.period(),
            digest: document.digest(),
            signatures: document.signatures().len(),
            relays: document.entries().relays().count(),
            valid_until: document.body().valid_until.to_string(),
            stale,
            form: document.form(),
        }
    }
}

impl<'a> Header<'a> {
    pub fn new(document: &'a UnverifiedLean) -> Self {
        let body = document.unverified_body();
        let mut flags = BTreeMap::new();
        for name in document
            .entries()
            .relays()
            .flat_map(|relay| relay.flags.names())
        {
            *flags.entry(name).or_default() += 1;
        }
        let handovers = body.handovers.iter().map(|handover| {
            let (seat, member) = (handover.seat, &handover.member);
            format!(
                "seat {seat} to {} at {} from period {}",
                member.name, member.url, handover.from
            )
        });
        Self {
            period: body.period,
            digest: document.digest(),
            network: body.network,
            valid_after: body.valid_after.to_string(),
            valid_until: body.valid_until.to_string(),
            height: body.height,
            parent: body
                .parent
                .map(|parent| format!("{} {}", parent.period, parent.digest)),
            merge_version: body.merge_version,
            voters: &body.voters,
            signers: document
                .signatures()
                .iter()
                .map(|signature| signature.seat)
                .collect(),
            log: body.log,
            random: body.random,
            params: &body.params,
            int_params: &body.int_params,
            recommended_versions: body.recommended_versions.iter().collect(),
            recommended_relay_versions: body.recommended_relay_versions.iter().collect(),
            fallbacks: (body.fallbacks.clone().into_iter())
                .map(|(url, keys)| Fallback { url, keys })
                .collect(),
            position_weights: body.position_weights,
            handovers: handovers.collect(),
            signing_keys: body.keys.iter().map(signing_key).collect(),
            relays: document.entries().relays().count(),
            caches: body.caches().count(),
            flags,
        }
    }

    /// The headers of two documents, less the signing keys that they share.
    pub fn pair(old: &'a UnverifiedLean, new: &'a UnverifiedLean) -> [Self; 2] {
        let [mut old, mut new] = [old, new].map(Self::new);
        let before = old.signing_keys.clone();
        old.signing_keys
            .retain(|key| !new.signing_keys.contains(key));
        new.signing_keys.retain(|key| !before.contains(key));
        [old, new]
    }
}

fn signing_key(key: &KeyRecord) -> String {
    let text = format!("seat {} serial {}", key.seat, key.certificate.serial);
    match key.revoked_below {
        0 => text,
        below => format!("{text} (revoked below {below})"),
    }
}

impl<'a> Row<'a> {
    pub fn new(line: &'a LeanEntry, whole: Option<&'a Entry>) -> Self {
        let profile = whole.map(|entry| &entry.profile);
        Self {
            role: line.role,
            nickname: profile.map(|profile| profile.nickname),
            id: line.id,
            identity: profile.map(|profile| profile.identity),
            onion_key: line.onion_key,
            ipv4: line.ipv4,
            ipv6: line.ipv6,
            flags: line.flags.names().collect(),
            weight: line.weight,
            version: &line.version,
            policy: &line.policy,
            family: line.family,
            capabilities: line.capabilities().collect(),
            second_key: line.second_key(),
            family_key: profile.and_then(|profile| profile.family),
            revision: profile.map(|profile| profile.revision),
            standing: profile.map(|profile| profile.standing),
            contact: profile.and_then(|profile| profile.contact.as_ref()),
            listed_since: whole.map(|entry| entry.listed_since),
            idle_since: whole.and_then(|entry| entry.idle_since),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            period,
            relays,
            signatures,
            digest,
            ..
        } = self;
        let stale = if self.stale { " (stale)" } else { "" };
        let form = if self.form == Form::Map {
            "the map of "
        } else {
            ""
        };
        write!(
            f,
            "period {period}{stale}: {form}{relays} relays, {signatures} signatures, digest {digest:.16}"
        )
    }
}

impl fmt::Display for Row<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, weight, .. } = self;
        let nickname = self.nickname.as_ref().map_or("-", Nickname::as_str);
        let address = self
            .ipv4
            .map(|v4| v4.to_string())
            .or(self.ipv6.map(|v6| v6.to_string()));
        let (role, address, flags) = (
            self.role.keyword(),
            address.unwrap_or_default(),
            self.flags.join(","),
        );
        write!(
            f,
            "{role} {nickname:19} {id} {address:21} {weight:>7} {flags}"
        )
    }
}
