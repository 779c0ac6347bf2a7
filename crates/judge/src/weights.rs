//! What an entry's own word is worth: it grows with age, and is capped by prefix.

use std::{collections::BTreeMap, net::SocketAddr};

use lanternway_format::{
    Flags,
    admission::{
        Prefix, Width,
        params::{FULL_WEIGHT_AGE, Rules},
    },
};
use lanternway_merge::position_totals;

/// What a newcomer's word is worth, in kB/s.
const FIRST_WEIGHT: u32 = 20;

/// How often that doubles before the entry is of age. Each step costs every client a few bytes.
const DOUBLINGS: u64 = 9;

/// A cap changes the totals that the caps are shares of. This many passes settle them.
const PASSES: usize = 12;

/// The most that an entry of this age gets on its own word, where `cap` is the most at any age.
pub fn earned(rules: &Rules, age: u32, cap: u32) -> u32 {
    let full_age = rules.get(FULL_WEIGHT_AGE);
    if age >= full_age {
        return cap;
    }
    cap.min(FIRST_WEIGHT << (u64::from(age) * DOUBLINGS / u64::from(full_age)))
}

/// The most that a prefix gets of a position on its entries' own word.
#[derive(Clone, Copy)]
pub struct Shares {
    width: Width,
    all: f64,
    /// For those that aren't of age.
    young: f64,
}

impl Shares {
    /// Each is a little under what is promised, since flags move while the votes are cast.
    pub const RELAYS: &[Self] = &[Self {
        width: Width::Wide,
        all: 0.14,
        young: 0.04,
    }];
    pub const CACHES: &[Self] = &[
        Self {
            width: Width::Narrow,
            all: 0.028,
            young: 0.028,
        },
        Self {
            width: Width::Wide,
            all: 0.09,
            young: 0.09,
        },
    ];
}

/// One entry's claim to weight.
#[derive(Clone, Copy, Debug)]
pub struct WeightClaim {
    /// What it would get without its neighbours.
    pub wanted: u32,
    /// Its weight in the parent.
    pub listed: u32,
    pub basis: Basis,
    /// Its first address, its second if clients know it, and one that it is moving to.
    pub addresses: [Option<SocketAddr>; 3],
    /// Its flags, if it is in use. Only then does it add to what the shares are of.
    pub in_use: Option<Flags>,
    /// Whether it may be a guard, a middle and an exit in the next document, running or not.
    pub positions: [bool; 3],
}

impl WeightClaim {
    /// Adds the claim of the same key at the address that it is moving to.
    pub fn join(&mut self, moved: Self) {
        self.wanted = self.wanted.max(moved.wanted);
        self.addresses[2] = moved.addresses[0];
        self.positions = std::array::from_fn(|it| self.positions[it] || moved.positions[it]);
    }
}

/// What a claim rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Basis {
    /// A scanner's word, which no prefix caps.
    Measured,
    Old,
    Young,
}

/// The weight for each claim. `totals` gives the weight in each position of a path.
pub fn share_out(claims: &[WeightClaim], limits: &[Shares], totals: Totals) -> Vec<u32> {
    let without_young = Vec::from_iter(claims.iter().map(|it| f64::from(it.basis != Basis::Young)));
    let has_only_young = totals(claims, &without_young).map(|total| total == 0.0);
    let groupings: Vec<_> = (limits.iter())
        .map(|shares| Grouping::new(claims, *shares, has_only_young))
        .collect();
    let mut scales = vec![1.0; claims.len()];
    for _ in 0..PASSES {
        let totals = totals(claims, &scales);
        let before = std::mem::replace(&mut scales, vec![1.0; claims.len()]);
        for grouping in &groupings {
            grouping.limit(claims, totals, &mut scales);
        }
        if scales == before {
            break;
        }
    }
    claims.iter().zip(scales).map(steady).collect()
}

/// A capped weight would follow every change of the totals, at every client's expense. So it aims
/// a little low, and stays while it is near.
fn steady((claim, scale): (&WeightClaim, f64)) -> u32 {
    let most = f64::from(claim.wanted) * scale;
    if scale >= 1.0 {
        claim.wanted
    } else if (0.7 * most..=most).contains(&claim.listed.into()) {
        claim.listed
    } else {
        ((0.85 * most) as u32).max(claim.wanted.min(1))
    }
}

pub type Totals = fn(&[WeightClaim], &[f64]) -> [f64; 3];

pub fn relay_totals(claims: &[WeightClaim], scales: &[f64]) -> [f64; 3] {
    let weights = in_use(claims, scales).map(|(flags, weight)| (flags, weight as u32));
    position_totals(weights).map(|total| total as f64)
}

/// Caches have one position.
pub fn cache_totals(claims: &[WeightClaim], scales: &[f64]) -> [f64; 3] {
    [in_use(claims, scales).map(|(_, weight)| weight).sum(); 3]
}

fn in_use(claims: &[WeightClaim], scales: &[f64]) -> impl Iterator<Item = (Flags, f64)> {
    let weights = claims.iter().zip(scales);
    weights.filter_map(|(claim, scale)| Some((claim.in_use?, f64::from(claim.wanted) * scale)))
}

/// The unmeasured claims, by the prefixes of their addresses.
struct Grouping {
    shares: Shares,
    /// Each prefix's claims, by index.
    groups: Vec<Vec<usize>>,
    /// The total weight that the old entries of the median prefix ask for. Those of any prefix may keep this
    /// much. With few prefixes, all would otherwise be over their shares, and every weight would shrink to
    /// nothing.
    ordinary: f64,
    /// The same for young entries, in each position that no others fill.
    ordinary_young: [Option<f64>; 3],
}

impl Grouping {
    fn new(claims: &[WeightClaim], shares: Shares, has_only_young: [bool; 3]) -> Self {
        let mut groups = BTreeMap::<Prefix, Vec<usize>>::new();
        for (index, claim) in claims.iter().enumerate() {
            if claim.basis == Basis::Measured {
                continue;
            }
            for address in claim.addresses.iter().flatten() {
                let prefix = Prefix::of(address.ip(), shares.width);
                let group = groups.entry(prefix).or_default();
                if group.last() != Some(&index) {
                    group.push(index);
                }
            }
        }
        let groups: Vec<_> = groups.into_values().collect();
        Self {
            shares,
            ordinary: median(claims, &groups, |claim| claim.basis == Basis::Old),
            ordinary_young: std::array::from_fn(|position| {
                let counts = |it: &WeightClaim| it.basis == Basis::Young && it.positions[position];
                has_only_young[position].then(|| median(claims, &groups, counts))
            }),
            groups,
        }
    }

    /// Lowers the scales of the claims whose prefix has more than its share. The old are served
    /// first, so that newcomers take nothing from their neighbours.
    fn limit(&self, claims: &[WeightClaim], totals: [f64; 3], scales: &mut [f64]) {
        for group in &self.groups {
            for (position, total) in totals.into_iter().enumerate() {
                let mut room = match total {
                    // A position that nobody fills has no shares to keep.
                    0.0 => f64::INFINITY,
                    _ => (self.shares.all * total).max(self.ordinary),
                };
                for basis in [Basis::Old, Basis::Young] {
                    if basis == Basis::Young {
                        let share = self.shares.young * total;
                        let floor = self.ordinary_young[position];
                        room = floor.map_or(room.min(share), |floor| floor.max(share));
                    }
                    let is_in = |index: &&usize| {
                        claims[**index].basis == basis && claims[**index].positions[position]
                    };
                    let weight = |index: &usize| f64::from(claims[*index].wanted) * scales[*index];
                    let wanted: f64 = group.iter().filter(is_in).map(weight).sum();
                    if wanted > room {
                        for index in group.iter().filter(is_in) {
                            scales[*index] *= room / wanted;
                        }
                    }
                    room = (room - wanted).max(0.0);
                }
            }
        }
    }
}

/// The median, over the prefixes, of what those of their claims that count ask for.
fn median(
    claims: &[WeightClaim],
    groups: &[Vec<usize>],
    counts: impl Fn(&WeightClaim) -> bool,
) -> f64 {
    let sum = |group: &Vec<usize>| {
        let claims = group.iter().map(|index| &claims[*index]);
        let counted = claims.filter(|claim| counts(claim));
        counted.map(|claim| u64::from(claim.wanted)).sum::<u64>()
    };
    let mut sums: Vec<_> = groups.iter().map(sum).filter(|sum| *sum > 0).collect();
    sums.sort_unstable();
    let middle = sums.len().saturating_sub(1) / 2;
    sums.get(middle).map_or(0.0, |sum| *sum as f64)
}
