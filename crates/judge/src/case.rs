//! What is known of one subject, and the weight that follows from it.

use std::{collections::HashMap, net::SocketAddr};

use lanternway_format::{
    Flags, Role,
    admission::params::{FULL_WEIGHT_AGE, GUARD_AGE, Rules, UNMEASURED_WEIGHT},
};
use lanternway_merge::{Opinion, continues};
use lanternway_protocol::Subject;

use super::{
    Measurement, Past, Policy,
    standing::Standing,
    weights::{self, Basis, Shares, WeightClaim, earned},
};

/// What this authority has found out about a subject.
pub(super) struct Case<'a> {
    pub subject: &'a Subject<'a>,
    pub running: Option<bool>,
    /// Whether a cache passed its test download.
    pub serves: Option<bool>,
    pub own_figure: Option<u32>,
    pub measurement: Measurement,
    /// Whether scanners gave it its listed weight, if the parent says.
    pub was_measured: Option<bool>,
    pub is_exit: bool,
    pub age: u32,
    pub past: Past,
}

/// What a case would get without its neighbours.
#[derive(Clone, Copy)]
pub(super) struct Wanted {
    pub weight: Option<u32>,
    /// Whether a scanner gives it, or `None` if it rests on the parent's mark, which it leaves as it is.
    pub measured: Option<bool>,
}

impl Policy {
    pub(super) fn wanted(&self, case: &Case<'_>, rules: &Rules, standing: Standing) -> Wanted {
        let profile = case.subject.profile;
        let cap = self.cap(profile.role);
        let up_to = |figure: Option<u32>, most: u32| figure.map(|figure| figure.min(most));
        let earned = earned(rules, case.age, cap);
        let listed = case.listed_weight();
        // Merge version 3 doesn't record measurements. There, a weight above the cap is taken for one.
        let measured_above_cap = listed.filter(|it| *it > cap && case.was_measured != Some(false));
        let mut measured = Some(false);
        let weight = match (profile.role, case.measurement) {
            (Role::Cache, _) if rules.are_strict() => match case.serves {
                Some(true) => up_to(case.own_figure, earned),
                None if case.stays() => None,
                // Only listed addresses get a test download. A cache that has moved gets no capacity, or it
                // could avoid the test for ever by moving again.
                Some(false) | None => Some(0),
            },
            (Role::Cache, _) => up_to(case.own_figure, earned),
            (Role::Relay, Measurement::Of(weight)) => {
                measured = Some(true);
                Some(weight)
            }
            (Role::Relay, Measurement::Missing) => up_to(
                case.own_figure.or(listed),
                earned.min(rules.get(UNMEASURED_WEIGHT)),
            ),
            (Role::Relay, Measurement::NoFile)
                if case.was_measured == Some(true) && standing != Standing::Lapsed =>
            {
                measured = None;
                let own = case.own_figure.filter(|_| standing == Standing::Caps);
                listed.map(|listed| listed.min(own.unwrap_or(listed)))
            }
            // Without this, giving up scanners would cut every fast relay down at once.
            (Role::Relay, Measurement::NoFile) => {
                if measured_above_cap.is_some() {
                    // A parent of version 3 has no mark to keep, so the move to version 4 must set it.
                    measured = case.was_measured.is_none().then_some(true);
                }
                up_to(case.own_figure, measured_above_cap.unwrap_or(earned))
            }
        };
        Wanted { weight, measured }
    }

    /// The flags that don't depend on the other relays. It doesn't vote to lift the sanctions `left_alone`.
    pub(crate) fn verdicts(&self, case: &Case<'_>, left_alone: Flags) -> Opinion {
        let profile = case.subject.profile;
        let is_relay = profile.role == Role::Relay;
        // A bad exit could otherwise avoid the mark, or lose it, by turning into a cache and back.
        let was_relay = (case.subject.listed).is_some_and(|it| it.profile.role == Role::Relay);
        let can_be_bad = is_relay || was_relay || case.is_marked_as_bad() || case.past.has_hits();
        let left_alone = left_alone | self.partly_unread;
        let is_named = |sanction| case.past.naming(self, sanction, profile).is_some();
        let verdicts = [
            (Flags::RUNNING, case.running),
            (Flags::VALID, Some(!is_named(Flags::VALID))),
            (Flags::EXIT, Some(is_relay && case.is_exit)),
            (
                Flags::BAD_EXIT,
                Some(can_be_bad && is_named(Flags::BAD_EXIT)),
            ),
        ];
        let mut opinion = Opinion {
            is_hit: case.past.is_hit(self, can_be_bad),
            ..Opinion::default()
        };
        for (flag, verdict) in verdicts {
            let verdict = verdict.filter(|_| !(case.past.imposed & left_alone).contains(flag));
            opinion.known.set(flag, verdict.is_some());
            opinion.set.set(flag, verdict == Some(true));
        }
        opinion
    }
}

/// Each case's weight once its range has no more than its share, or `None` to abstain.
pub(super) fn share_out(cases: &[Case<'_>], wanted: &[Wanted], rules: &Rules) -> Vec<Option<u32>> {
    let mut weights: Vec<_> = wanted.iter().map(|it| it.weight).collect();
    if !rules.are_strict() {
        return weights;
    }
    let relays = (
        Role::Relay,
        Shares::RELAYS,
        weights::relay_totals as weights::Totals,
    );
    for (role, shares, totals) in [relays, (Role::Cache, Shares::CACHES, weights::cache_totals)] {
        let places = (0..cases.len()).filter(|index| cases[*index].subject.profile.role == role);
        let identity = |index: usize| cases[index].subject.profile.identity;
        // A key that has moved is two cases, and either may be listed. It has one claim, in both ranges.
        let (mut claims, mut claim_of) = (Vec::<WeightClaim>::new(), HashMap::new());
        for index in places.clone() {
            let claim = cases[index].claim(rules, wanted[index]);
            let number = *claim_of.entry(identity(index)).or_insert(claims.len());
            match claims.get_mut(number) {
                Some(first) => first.join(claim),
                None => claims.push(claim),
            }
        }
        let shared = weights::share_out(&claims, shares, totals);
        for index in places {
            weights[index] = weights[index].map(|it| it.min(shared[claim_of[&identity(index)]]));
        }
    }
    weights
}

impl Case<'_> {
    pub fn is_marked_as_bad(&self) -> bool {
        self.past.imposed.contains(Flags::BAD_EXIT)
    }

    fn stays(&self) -> bool {
        let Subject { profile, listed } = self.subject;
        listed.is_some_and(|entry| continues(&entry.profile, profile))
    }

    fn listed_weight(&self) -> Option<u32> {
        let Subject { profile, listed } = self.subject;
        let same_role = listed.filter(|entry| entry.profile.role == profile.role);
        same_role.map(|entry| entry.weight)
    }

    /// All but `wanted` follows from the parent and the uploads, so honest authorities agree on it.
    fn claim(&self, rules: &Rules, wanted: Wanted) -> WeightClaim {
        let Subject { profile, listed } = *self.subject;
        let listed_weight = self.listed_weight().unwrap_or(0);
        let is_exit = self.is_exit;
        // An upload that names another second address has yet to answer there.
        let has_answered = |second: &_| {
            listed
                .is_some_and(|entry| entry.second_confirmed && entry.profile.ipv6 == Some(*second))
        };
        let second = profile.second_address().filter(has_answered);
        let in_use = match listed {
            Some(entry) => entry.is_usable().then_some(entry.flags),
            None if is_exit => rules.is_founding().then_some(Flags::EXIT),
            None => rules.is_founding().then_some(Flags::empty()),
        };
        WeightClaim {
            wanted: wanted.weight.unwrap_or(listed_weight),
            listed: listed_weight,
            basis: match self.age >= rules.get(FULL_WEIGHT_AGE) {
                _ if wanted.measured != Some(false) => Basis::Measured,
                true => Basis::Old,
                false => Basis::Young,
            },
            addresses: [profile.address(), second.map(SocketAddr::V6), None],
            in_use,
            // Clients exit wherever a policy allows their port, with or without the flag. The listed
            // policy counts too, since a later revision that we haven't seen may bring it back.
            positions: [
                self.age >= rules.get(GUARD_AGE),
                true,
                profile.policy.allows_any()
                    || listed.is_some_and(|entry| entry.profile.policy.allows_any()),
            ],
        }
    }
}
