//! Gives Tor's relays Lanternway keys, and follows them from one consensus to the next.

use std::{
    collections::HashMap,
    net::{Ipv4Addr, Ipv6Addr, SocketAddrV4, SocketAddrV6},
    sync::Arc,
};

use lanternway_format::{
    Descriptor, Digest, Entry, ExitPolicy, Flags, Network, Profile, PublicKey, Role, SecretKey,
    Standing, Timestamp,
};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{Consensus, Microdescriptors, consensus::Router};

/// The share of Tor's relays that upload a descriptor in an hour. Recent consensuses no longer say which.
const UPLOADS_AN_HOUR: f64 = 0.055;

/// The relays of the first consensus have been uploading for up to two years.
const MOST_EARLIER_UPLOADS: u32 = 1000;

/// Which addresses imported relays get.
#[derive(Clone, Debug)]
pub enum Addresses {
    /// Their own. They are those of real machines, so the result must stay offline.
    Original,
    /// In 127.0.0.0/9, at one of these ports, and unique local for IPv6. Relays that shared a host still do.
    Loopback { ports: Vec<u16> },
}

/// A relay in one hour.
#[derive(Clone, Debug)]
pub struct Relay {
    pub key: Arc<SecretKey>,
    pub family: Option<Arc<SecretKey>>,
    /// Its profile, and Tor's flags and weight for it.
    pub entry: Entry,
    /// Whether its revision is new in this hour.
    pub uploads: bool,
}

impl Relay {
    /// What it uploads, once signed with `key`.
    pub fn descriptor(&self, network: &Network, published: Timestamp) -> Descriptor {
        let (profile, bandwidth) = (self.entry.profile.clone(), self.entry.weight);
        let mut descriptor = Descriptor {
            profile,
            published,
            bandwidth,
            family_proof: None,
        };
        if let Some(family) = &self.family {
            descriptor.join_family(network, family);
        }
        descriptor
    }
}

/// Imports consensuses in turn. The same seed and consensuses give the same relays.
pub struct Importer {
    rng: StdRng,
    addresses: Addresses,
    microdescriptors: Microdescriptors,
    /// By Tor's fingerprint: every relay seen so far.
    seen: HashMap<String, Seen>,
    /// By the fingerprint of the first member.
    families: HashMap<String, Arc<SecretKey>>,
    last: Option<Timestamp>,
}

struct Seen {
    key: Arc<SecretKey>,
    microdescriptor: String,
    profile: Profile,
    at: Timestamp,
}

impl Importer {
    /// A relay that `microdescriptors` lacks has no family, and accepts the web's ports if it has the `Exit` flag.
    ///
    /// # Panics
    /// If [`Addresses::Loopback`] has no ports.
    pub fn new(seed: u64, addresses: Addresses, microdescriptors: Microdescriptors) -> Self {
        assert!(
            !matches!(&addresses, Addresses::Loopback { ports } if ports.is_empty()),
            "relays need a port"
        );
        let rng = StdRng::seed_from_u64(seed);
        Self {
            rng,
            addresses,
            microdescriptors,
            seen: HashMap::new(),
            families: HashMap::new(),
            last: None,
        }
    }

    /// The relays that run in the hour of this consensus.
    pub fn import(&mut self, consensus: &Consensus) -> Vec<Relay> {
        let families = self.microdescriptors.families(&consensus.routers);
        let import = |(router, family)| self.import_router(consensus, router, family);
        let relays = consensus.routers.iter().zip(families).map(import).collect();
        self.last = Some(consensus.valid_after);
        relays
    }

    fn import_router(
        &mut self,
        consensus: &Consensus,
        router: &Router,
        family: Option<&Router>,
    ) -> Relay {
        let rng = &mut self.rng;
        let mut new_key = || Arc::new(SecretKey::from_seed(rng.random()));
        let family = family.map(|first| {
            self.families
                .entry(first.fingerprint.clone())
                .or_insert_with(&mut new_key)
                .clone()
        });
        let before = self.seen.remove(&router.fingerprint);
        let key = before
            .as_ref()
            .map_or_else(new_key, |before| before.key.clone());
        let kept = before
            .as_ref()
            .filter(|before| before.microdescriptor == router.microdescriptor);
        let (ipv4, ipv6) = self.addresses.of(router);
        let mut profile = Profile {
            role: Role::Relay,
            identity: key.public(),
            revision: before.as_ref().map_or(0, |before| before.profile.revision),
            nickname: router.nickname,
            onion_key: kept.map_or_else(
                || PublicKey(rng.random()),
                |before| before.profile.onion_key,
            ),
            ipv4: Some(ipv4),
            ipv6,
            version: router.version.clone(),
            policy: self
                .microdescriptors
                .policy(router)
                .cloned()
                .unwrap_or_else(|| policy_for(router.flags)),
            family: family.as_ref().map(|family| family.public()),
            probe_port: None,
            contact: None,
            standing: Standing::Active,
            extras: Default::default(),
        };
        let uploads = match (&before, self.last) {
            (None, None) => rng.random_range(1..=MOST_EARLIER_UPLOADS),
            (Some(before), Some(last)) => {
                let routine = (0..consensus.hours_after(last))
                    .filter(|_| rng.random_bool(UPLOADS_AN_HOUR))
                    .count();
                let changed_or_back = profile != before.profile || before.at != last;
                (routine as u32).max(changed_or_back.into())
            }
            _ => 1,
        };
        profile.revision += uploads;

        let (microdescriptor, at) = (router.microdescriptor.clone(), consensus.valid_after);
        self.seen.insert(
            router.fingerprint.clone(),
            Seen {
                key: key.clone(),
                microdescriptor,
                profile: profile.clone(),
                at,
            },
        );
        Relay {
            key,
            family,
            entry: Entry {
                flags: router.flags,
                weight: router.weight,
                ..Entry::new(profile)
            },
            uploads: uploads > 0,
        }
    }
}

impl Addresses {
    fn of(&self, router: &Router) -> (SocketAddrV4, Option<SocketAddrV6>) {
        let Self::Loopback { ports } = self else {
            return (router.ipv4, router.ipv6);
        };
        let port = |port: u16| ports[usize::from(port) % ports.len()];
        // A /24 stays together, and never becomes 127.0.0.0/24.
        let [a, b, c, host] = router.ipv4.ip().octets();
        let [high, low, ..] = Digest::of(&[a, b, c]).0;
        let ipv4 = SocketAddrV4::new(
            Ipv4Addr::new(127, 1 + high % 127, low, host),
            port(router.ipv4.port()),
        );
        let local = |ip: &Ipv6Addr| Ipv6Addr::from_bits(0xfd << 120 | ip.to_bits() << 8 >> 8);
        (
            ipv4,
            router
                .ipv6
                .map(|address| SocketAddrV6::new(local(address.ip()), port(address.port()), 0, 0)),
        )
    }
}

fn policy_for(flags: Flags) -> ExitPolicy {
    if flags.contains(Flags::EXIT) {
        "accept:80,443".parse().expect("a policy")
    } else {
        ExitPolicy::reject_all()
    }
}
