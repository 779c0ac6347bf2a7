//! The relays, and what honest authorities think of them.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddrV4},
    ops::RangeInclusive,
    time::Duration,
};

use lanternway_format::{
    Descriptor, Digest, Flags, Network, Profile, PublicKey, SecretKey, SignedDescriptor, Timestamp,
    admission::params::PRODUCTION_RULES, testing,
};
use lanternway_merge::{Opinion, Settings};
use lanternway_protocol::{Judge, Now, Subject};

use crate::{Content, Plan, plan::ORIGIN, search::population};

/// Enough that each founder can be wrong about one of its own.
pub(crate) const RELAYS: u32 = 9;
/// Relays from this number on share a /24 of their own.
pub(crate) const FIRST_OF_CROWD: u32 = 1000;
const CROWD_RANGE: [u8; 3] = [127, 2, 0];
/// Every honest opinion of a weight.
pub(crate) const HONEST_WEIGHTS: RangeInclusive<u32> = 900..=999;

/// Relays upload only when the plan says so, and never retry: a lost upload stays lost.
pub(crate) struct Relays {
    keys: BTreeMap<u32, SecretKey>,
    /// By identity, the relay's number and its descriptors in the order of their signing.
    sent: BTreeMap<PublicKey, (u32, Vec<SignedDescriptor>)>,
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

    /// Takes an upload of one of a script's honest relays.
    pub fn register(&mut self, descriptor: &SignedDescriptor) {
        let known = self.sent.entry(descriptor.profile().identity);
        known
            .or_insert((u32::MAX, Vec::new()))
            .1
            .push(descriptor.clone());
    }

    fn first_profile(&self, identity: &PublicKey) -> Option<&Profile> {
        self.has_population
            .then(|| population::first_profile(identity))?
    }

    pub fn descriptor(
        &mut self,
        relay: u32,
        content: Content,
        network: &Network,
        now: Timestamp,
    ) -> SignedDescriptor {
        let key = (self.keys.entry(relay)).or_insert_with(|| testing::key("relay", relay.into()));
        let (_, sent) = self.sent.entry(key.public()).or_insert((relay, Vec::new()));
        if let Some(last) = sent.last().filter(|_| content == Content::Repeat) {
            return last.clone();
        }
        let mut descriptor = testing::descriptor(relay, now);
        descriptor.profile.revision = match content {
            Content::Revision(revision) => revision,
            Content::Next | Content::Repeat => sent.len() as u32 + 1,
        };
        descriptor.profile.onion_key = PublicKey(Digest::of_value(&(relay, sent.len())).0);
        if relay >= FIRST_OF_CROWD {
            let [a, b, c] = CROWD_RANGE;
            let ip = Ipv4Addr::new(a, b, c, relay as u8);
            descriptor.profile.ipv4 = Some(SocketAddrV4::new(ip, relay as u16));
        }
        let signed = descriptor.sign(network, key);
        sent.push(signed.clone());
        signed
    }

    pub fn is_running(&self, identity: &PublicKey, now: Duration) -> bool {
        let sent = self.sent.get(identity);
        sent.is_some_and(|(number, _)| !has_stopped(*number, self.stops, now))
            || self.hostile.get(identity) == Some(&true)
            || self.first_profile(identity).is_some()
    }

    pub fn has_superseded(&self, profile: &Profile) -> bool {
        self.sent
            .get(&profile.identity)
            .is_some_and(|(_, sent)| sent.len() > profile.revision as usize)
    }

    /// Whether a relay signed one of its profiles before the other.
    pub fn is_earlier(&self, profile: &Profile, other: &Profile) -> bool {
        let place = |of| {
            self.sent
                .get(&profile.identity)?
                .1
                .iter()
                .position(|it| it.profile() == of)
        };
        place(profile).is_some_and(|it| Some(it) < place(other))
    }

    pub fn has_sent(&self, profile: &Profile) -> bool {
        let sent = self.sent.get(&profile.identity);
        sent.is_some_and(|(_, sent)| {
            sent.iter()
                .any(|descriptor| descriptor.profile() == profile)
        }) || self.first_profile(&profile.identity) == Some(profile)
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
