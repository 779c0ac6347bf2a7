//! The relays, and how they change from one period to the next.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternway_format::{
    Descriptor, Digest, Entry, Flags, Height, Network, Profile, PublicKey, SecretKey,
    SignedDescriptor, Timestamp,
};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Binomial, LogNormal};
use serde::{Deserialize, Serialize};

use super::operator::{self, Addressing, Operator};

/// The share of relays whose operator declares a family.
const IN_FAMILY: f64 = 0.55;
/// The share of those that start a new one. The rest join the larger ones more often.
const NEW_FAMILY: f64 = 0.2;
/// The share of relays that come and go often. So do most newcomers.
const RESTLESS: f64 = 0.006;
/// The share of ordinary departures that they account for.
const RESTLESS_DEPARTURES: f64 = 0.75;
/// Only one relay in this many is ever a `BadExit`.
const RELAYS_PER_SUSPECT: usize = 50;

/// What happens in one period. Each is a share of the population's first size, from 0 to 1.
///
/// The defaults are an hour of Tor in 2025.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Churn {
    /// Relays never seen before.
    pub join: f64,
    /// Relays that stop.
    pub leave: f64,
    /// Stopped relays that come back, the latest to stop most often.
    #[serde(rename = "return")]
    pub come_back: f64,
    /// Relays that stop for one period.
    pub flap: f64,
    /// Relays that upload a descriptor with nothing new in it.
    pub reupload: f64,
    /// Relays with a new onion key, or now and then a new exit policy or version.
    pub key: f64,
    /// Relays that gain or lose `Stable`, `Guard` or `BadExit`.
    pub flag: f64,
    /// Relays with a new weight.
    pub weight: f64,
}

impl Default for Churn {
    fn default() -> Self {
        Self {
            join: 0.0008,
            leave: 0.0022,
            come_back: 0.0014,
            flap: 0.0012,
            reupload: 0.052,
            key: 0.0017,
            flag: 0.005,
            weight: 0.037,
        }
    }
}

impl Churn {
    /// Each share with its name in a file.
    pub fn shares(&self) -> [(&'static str, f64); 8] {
        [
            ("join", self.join),
            ("leave", self.leave),
            ("return", self.come_back),
            ("flap", self.flap),
            ("reupload", self.reupload),
            ("key", self.key),
            ("flag", self.flag),
            ("weight", self.weight),
        ]
    }
}

/// One simulated relay.
#[derive(Clone, Debug)]
pub struct Relay {
    /// Its identity key.
    pub key: Arc<SecretKey>,
    /// The key of `profile.family`.
    pub family: Option<Arc<SecretKey>>,
    /// What its newest descriptor says.
    pub profile: Profile,
    /// Its true bandwidth, in kB/s.
    pub weight: u32,
    /// Which of `Stable`, `Guard` and `BadExit` its past has earned.
    pub earned: Flags,
    /// The height of the first list that finds it stopped, while it is.
    pub stopped_at: Option<Height>,
}

impl Relay {
    /// Whether it answers probes and uploads.
    pub fn is_up(&self) -> bool {
        self.stopped_at.is_none()
    }

    /// Its signed descriptor.
    pub fn descriptor(&self, network: &Network, published: Timestamp) -> SignedDescriptor {
        self.unsigned(network, published).sign(network, &self.key)
    }

    /// Its descriptor, whose revision counts its uploads.
    pub fn unsigned(&self, network: &Network, published: Timestamp) -> Descriptor {
        let profile = self.profile.clone();
        let mut descriptor = Descriptor {
            profile,
            published,
            bandwidth: self.weight,
            family_proof: None,
        };
        if let Some(family) = &self.family {
            descriptor.join_family(network, family);
        }
        descriptor
    }

    /// Its line in a list that shows it as it is.
    pub fn entry(&self) -> Entry {
        let mut flags = self.earned | Flags::VALID;
        flags.set(Flags::RUNNING, self.is_up());
        flags.set(Flags::FAST, self.weight >= 100);
        flags.set(
            Flags::EXIT,
            self.profile.policy.allows(80) && self.profile.policy.allows(443),
        );
        Entry {
            flags,
            weight: self.weight,
            idle_since: self.stopped_at,
            ..Entry::new(self.profile.clone())
        }
    }
}

/// Relays that join, leave and change. One seed gives one population and one future, on any host.
#[derive(Clone, Debug)]
pub struct Population {
    rng: StdRng,
    addressing: Addressing,
    size: usize,
    height: Height,
    relays: Vec<Relay>,
    /// The weight that each relay's drifts round.
    usual_weights: Vec<f64>,
    /// One element for each relay in a family.
    families: Vec<Arc<Operator>>,
    restless: Vec<usize>,
    /// Those that left, the latest last.
    departed: Vec<usize>,
    flapping: Vec<usize>,
}

impl Population {
    /// `size` running relays. Their secret keys follow from `seed`.
    pub fn new(size: usize, seed: [u8; 32], addressing: Addressing) -> Self {
        let mut population = Self {
            rng: StdRng::from_seed(Digest::of_value(&("population", seed)).0),
            addressing,
            size,
            height: Height::FIRST,
            relays: Vec::with_capacity(size),
            usual_weights: Vec::new(),
            families: Vec::new(),
            restless: Vec::new(),
            departed: Vec::new(),
            flapping: Vec::new(),
        };
        for _ in 0..size {
            let index = population.add(RESTLESS);
            let (relay, rng) = (&mut population.relays[index], &mut population.rng);
            // Real relays have uploaded for very different lengths of time.
            relay.profile.revision = rng.random_range(1..1000);
            let stable = rng.random_bool(0.88);
            relay.earned.set(Flags::STABLE, stable);
            relay.earned.set(
                Flags::GUARD,
                stable && relay.weight >= 2000 && rng.random_bool(0.9),
            );
        }
        population
    }

    /// Every relay that there has been. Each keeps its index.
    pub fn relays(&self) -> &[Relay] {
        &self.relays
    }

    /// The height of the list that shows it as it is now: 1 at first, and one more for each step.
    pub fn height(&self) -> Height {
        self.height
    }

    /// The relays in that list: those that run, or stopped only lately.
    pub fn listed(&self) -> impl Iterator<Item = &Relay> {
        let lately = |stopped_at: Height| self.height < stopped_at.after(Entry::IDLE_DOCUMENTS);
        self.relays
            .iter()
            .filter(move |relay| relay.stopped_at.is_none_or(lately))
    }

    /// The entries of that list, in order.
    pub fn entries(&self) -> Vec<Entry> {
        let mut entries: Vec<Entry> = self.listed().map(Relay::entry).collect();
        entries.sort_by_key(|entry| entry.profile.identity);
        entries
    }

    /// Moves on one period. Returns the indices of the relays that have a new descriptor to upload.
    ///
    /// # Panics
    /// If a share is not between 0 and 1.
    pub fn step(&mut self, churn: &Churn) -> Vec<usize> {
        self.height = self.height.next();
        let mut back = std::mem::take(&mut self.flapping);
        for _ in 0..self.count(churn.come_back).min(self.departed.len()) {
            let depth = self.departed.len() as f64 * self.rng.random::<f64>().powi(4);
            back.push(
                self.departed
                    .remove(self.departed.len() - 1 - depth as usize),
            );
        }
        let leaving = self.stop(churn.leave);
        self.departed.extend(leaving);
        self.flapping = self.stop(churn.flap);
        for index in &back {
            self.relays[*index].stopped_at = None;
        }

        let mut uploads: BTreeSet<usize> = back.into_iter().collect();
        uploads.extend(self.pick(churn.reupload));
        for index in self.pick(churn.key) {
            self.change_keys(index);
            uploads.insert(index);
        }
        for index in self.pick(churn.flag) {
            let (index, flag) = match self.rng.random_range(0..3) {
                0 => (index, Flags::STABLE),
                1 => (index, Flags::GUARD),
                _ => (index - index % RELAYS_PER_SUSPECT, Flags::BAD_EXIT),
            };
            self.relays[index].earned.toggle(flag);
        }
        for index in self.pick(churn.weight) {
            self.change_weight(index);
        }
        for index in &uploads {
            self.relays[*index].profile.revision += 1;
        }
        for _ in 0..self.count(churn.join) {
            uploads.insert(self.add(0.6));
        }
        uploads.into_iter().collect()
    }

    /// Gives this share of the running relays one more descriptor to upload, and returns them.
    pub fn burst(&mut self, share: f64) -> Vec<usize> {
        let mut running = self.running();
        running.retain(|_| self.rng.random_bool(share));
        for index in &running {
            self.relays[*index].profile.revision += 1;
        }
        running
    }

    fn add(&mut self, restless: f64) -> usize {
        let rng = &mut self.rng;
        let in_family = rng.random_bool(IN_FAMILY);
        let operator = match self.families.choose(rng) {
            Some(operator) if in_family && !rng.random_bool(NEW_FAMILY) => operator.clone(),
            _ => Arc::new(Operator::draw(in_family, rng)),
        };
        let key = SecretKey::from_seed(rng.random());
        let weight = operator::weight(rng);
        self.relays.push(Relay {
            profile: operator.profile(key.public(), &self.addressing, rng),
            key: Arc::new(key),
            family: operator.family.clone(),
            weight: rounded(weight),
            earned: Flags::empty(),
            stopped_at: None,
        });
        self.usual_weights.push(weight);
        let index = self.relays.len() - 1;
        self.families.extend(in_family.then_some(operator));
        self.restless
            .extend(rng.random_bool(restless).then_some(index));
        index
    }

    fn stop(&mut self, share: f64) -> Vec<usize> {
        let mut stopping = Vec::new();
        for mut index in self.pick(share) {
            if self.rng.random_bool(RESTLESS_DEPARTURES) {
                let tries = self.restless.choose_multiple(&mut self.rng, 16);
                index = tries
                    .copied()
                    .find(|other| self.relays[*other].is_up())
                    .unwrap_or(index);
            }
            if self.relays[index].is_up() {
                self.relays[index].stopped_at = Some(self.height);
                stopping.push(index);
            }
        }
        stopping
    }

    fn change_keys(&mut self, index: usize) {
        let (profile, rng) = (&mut self.relays[index].profile, &mut self.rng);
        profile.onion_key = PublicKey(rng.random());
        match rng.random_range(0..20) {
            0 => profile.policy = operator::exit_policy(rng),
            1..5 => profile.version = operator::version(rng),
            _ => {}
        }
    }

    /// By 3% at the median and 58% at p99, and more often towards its usual weight than away.
    fn change_weight(&mut self, index: usize) {
        let sizes = LogNormal::new(0.03_f64.ln(), 1.17).expect("a positive spread");
        let factor = self.rng.sample(sizes).min(2.0).exp();
        let old = self.relays[index].weight;
        let rises = (f64::from(old) < self.usual_weights[index]) == self.rng.random_bool(0.6);
        let new = rounded(if rises {
            f64::from(old) * factor
        } else {
            f64::from(old) / factor
        });
        // A change too small to show would be no change.
        self.relays[index].weight = if new == old {
            rounded(f64::from(old) * 1.01 + 1.0)
        } else {
            new
        };
    }

    fn pick(&mut self, share: f64) -> Vec<usize> {
        let count = self.count(share);
        self.running()
            .choose_multiple(&mut self.rng, count)
            .copied()
            .collect()
    }

    fn count(&mut self, share: f64) -> usize {
        self.rng
            .sample(Binomial::new(self.size as u64, share).expect("a share is from 0 to 1"))
            as usize
    }

    fn running(&self) -> Vec<usize> {
        (0..self.relays.len())
            .filter(|index| self.relays[*index].is_up())
            .collect()
    }
}

/// To three significant digits, as a list shows it.
pub(crate) fn rounded(weight: f64) -> u32 {
    let unit = 10_f64.powf((weight.log10().floor() - 2.0).max(0.0));
    ((weight / unit).round() * unit).max(1.0) as u32
}
