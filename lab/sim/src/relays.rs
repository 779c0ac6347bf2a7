//! The relays, and what honest authorities think of them.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddrV4},
    ops::RangeInclusive,
    sync::LazyLock,
    time::Duration,
};

use lanternway_agents::{Relay, Signing};
use lanternway_format::{
    Descriptor, Digest, Document, Entry, Flags, Network, Profile, PublicKey, SecretKey,
    SignedDescriptor, Standing, Timestamp,
    admission::params::PRODUCTION_RULES,
    testing::{self, TestNetwork},
};
use lanternway_merge::{Opinion, Settings};
use lanternway_protocol::{Judge, Now, Subject};

use crate::{
    Plan,
    plan::ORIGIN,
    population::{self, LISTED, count},
    script::PREBUILT,
};

/// Enough that each founder can be wrong about one of its own.
pub(crate) const RELAYS: u32 = 9;
/// Relays from this number on share a /24 of their own.
pub(crate) const FIRST_OF_CROWD: u32 = 1000;
const CROWD_RANGE: [u8; 3] = [127, 2, 0];
/// Every honest opinion of a weight.
pub(crate) const HONEST_WEIGHTS: RangeInclusive<u32> = 900..=999;

/// The number of a relay that has several folders, and that no other uploads of a plan are for.
pub(crate) fn shared_key(index: u32) -> u32 {
    3 * (RELAYS + index)
}

/// Relays upload only when the plan says so, and never retry: a lost upload stays lost.
pub(crate) struct Relays {
    keys: BTreeMap<u32, SecretKey>,
    /// By identity, the relay's number and its commands.
    sent: BTreeMap<PublicKey, (u32, Relay)>,
    stops: Option<Duration>,
    /// Whether the run starts with a script's list.
    has_population: bool,
    /// The keys that a script's uploaders have used, and whether each answers a probe.
    pub hostile: BTreeMap<PublicKey, bool>,
}

impl Relays {
    pub fn new(plan: &Plan) -> Self {
        Self {
            keys: BTreeMap::new(),
            sent: BTreeMap::new(),
            stops: plan.relay_stops,
            has_population: plan.script.is_some(),
            hostile: BTreeMap::new(),
        }
    }

    /// One of a script's honest relays.
    pub fn listed(&mut self, profile: &Profile) -> &mut Relay {
        let new = || (u32::MAX, Relay::above(profile.revision));
        &mut self.sent.entry(profile.identity).or_insert_with(new).1
    }

    fn first_profile(&self, identity: &PublicKey) -> Option<&Profile> {
        self.has_population
            .then(|| population::first_profile(identity))?
    }

    pub fn last(&self, relay: u32) -> Option<SignedDescriptor> {
        let commands = self.of(&self.keys.get(&relay)?.public());
        commands.signed().next_back().cloned()
    }

    /// Begins a command with a new onion key.
    pub fn sign(
        &mut self,
        (relay, standing): (u32, Standing),
        signing: Signing,
        network: &Network,
        now: Timestamp,
    ) -> SignedDescriptor {
        let key = (self.keys.entry(relay)).or_insert_with(|| testing::key("relay", relay.into()));
        let (_, sent) = (self.sent.entry(key.public())).or_insert((relay, Relay::default()));
        let mut descriptor = testing::descriptor(relay, now);
        descriptor.profile.standing = standing;
        let onion_key = Digest::of_value(&(relay, sent.signed().count()));
        descriptor.profile.onion_key = PublicKey(onion_key.0);
        if relay >= FIRST_OF_CROWD {
            let [a, b, c] = CROWD_RANGE;
            let ip = Ipv4Addr::new(a, b, c, relay as u8);
            descriptor.profile.ipv4 = Some(SocketAddrV4::new(ip, relay as u16));
        }
        sent.sign(network, (key, descriptor), signing, now)
    }

    pub fn acknowledge(&mut self, descriptor: &SignedDescriptor, now: Timestamp) {
        if let Some((_, relay)) = self.sent.get_mut(&descriptor.profile().identity) {
            relay.acknowledge(descriptor.digest(), now);
        }
    }

    /// A key's commands. A script's uploaders have none, so only their revisions order them.
    pub fn of(&self, identity: &PublicKey) -> &Relay {
        static NONE: LazyLock<Relay> = LazyLock::new(Relay::default);
        self.sent.get(identity).map_or(&NONE, |(_, relay)| relay)
    }

    pub fn is_running(&self, identity: &PublicKey, now: Duration) -> bool {
        let sent = self.sent.get(identity);
        sent.is_some_and(|(number, _)| !has_stopped(*number, self.stops, now))
            || self.hostile.get(identity) == Some(&true)
            || self.first_profile(identity).is_some()
    }

    pub fn has_sent(&self, profile: &Profile) -> bool {
        (self.of(&profile.identity).signed()).any(|it| it.profile() == profile)
            || self.first_profile(&profile.identity) == Some(profile)
    }
}

pub(crate) fn is_in_crowd(profile: &Profile) -> bool {
    (profile.ipv4).is_some_and(|address| address.ip().octets().starts_with(&CROWD_RANGE))
}

pub(crate) fn honest_settings(is_strict: bool) -> Settings {
    let rules = is_strict.then(|| (PRODUCTION_RULES.name.parse().expect("a word"), 1));
    Settings {
        params: rules.into_iter().collect(),
        ..Settings::default()
    }
}

fn has_stopped(relay: u32, stops: Option<Duration>, now: Duration) -> bool {
    relay == 0 && stops.is_some_and(|stops| now >= stops)
}

/// An honest judge. It can't reach one relay of its own, and its weights differ each time that it
/// is asked, so an authority that votes twice contradicts itself.
pub(crate) struct NoisyJudge {
    pub host: usize,
    pub relay_stops: Option<Duration>,
    /// Whether it votes for the production rules.
    pub is_strict: bool,
    pub draws: bool,
}

impl Judge for NoisyJudge {
    fn opinions(&mut self, subjects: &[Subject<'_>], now: Now) -> Vec<Opinion> {
        let judge = |subject: &Subject<'_>| {
            let relay = subject
                .profile
                .ipv4
                .map_or(0, |address| address.ip().octets()[3])
                .into();
            let address = subject.profile.address();
            let is_down = relay as usize == self.host
                || address.is_some_and(|address| address.port() == population::GONE_PORT)
                || has_stopped(relay, self.relay_stops, now.wall.since(ORIGIN));
            let noise = now.wall.0 + u64::from(relay) * 31 + self.host as u64 * 17;
            // A crowd's weights stand still, so that its bytes are those of its uploads.
            // So do most of a script's, as most of a real list's do.
            let is_steady = address.is_some_and(|address| !address.ip().is_loopback())
                && subject.profile.identity.0[31] >= 16;
            let noise = if is_in_crowd(subject.profile) || is_steady {
                0
            } else {
                noise
            };
            Opinion {
                known: Flags::all(),
                set: if is_down {
                    Flags::VALID
                } else {
                    Flags::VALID | Flags::RUNNING
                },
                weight: Some(HONEST_WEIGHTS.start() + (noise % 100) as u32),
                measured: None,
                second_answers: None,
                is_unheard: false,
                is_hit: false,
            }
        };
        subjects.iter().map(judge).collect()
    }

    fn settings(&mut self) -> Settings {
        honest_settings(self.is_strict)
    }

    fn draws(&self) -> bool {
        self.draws
    }

    fn rejects(&mut self, _: &Profile) -> bool {
        false
    }

    fn certified(&mut self, _: &Descriptor) {}
}

/// The document that a script's run starts from.
pub(crate) fn prebuilt(plan: &Plan, network: &TestNetwork) -> Option<Document> {
    plan.script.as_ref()?;
    let template = Entry {
        weight: *HONEST_WEIGHTS.start(),
        bandwidth: LISTED[0].1.bandwidth,
        ..testing::entry(0)
    };
    let entry = |(_, descriptor): &(_, Descriptor)| Entry {
        profile: descriptor.profile.clone(),
        ..template.clone()
    };
    let entries = LISTED[..count(plan) as usize].iter().map(entry).collect();
    let mut body = network.body(PREBUILT, None, entries);
    body.params = honest_settings(true).params;
    body.merge_version = lanternway_merge::MERGE_VERSION;
    Some(network.sign(body))
}
