//! Which of the operator's ranges have got a new relay since another was hit there.
//!
//! An operator who names such a range may mean either relay, and nothing shows which. The one that has left is spared.
//! It could plant the tenant, but a relay that watches the votes so closely could as well leave before three name it.

use std::{cell::OnceCell, collections::HashMap};

use lanternway_format::{Body, Entry, Height, Hit, Selectors, admission::params::Rules};

use crate::{Pattern, Policy};

/// A relay that joins a range which three operators name is hit at no greater age than this.
const NEWCOMERS_AGE: u32 = 1;

pub struct Tenants<'a> {
    list: Option<&'a Body>,
    policy: &'a Policy,
    rules: &'a Rules,
    /// When each range last got a relay that is still there. Few lists have a hit that needs it.
    arrivals: OnceCell<HashMap<Pattern, Height>>,
}

impl<'a> Tenants<'a> {
    pub fn of(list: Option<&'a Body>, policy: &'a Policy, rules: &'a Rules) -> Self {
        Self {
            list,
            policy,
            rules,
            arrivals: OnceCell::new(),
        }
    }

    /// Each hit of this entry, with each of its ranges that has a later tenant.
    pub fn after(&self, entry: &Entry) -> Vec<(Selectors, Pattern)> {
        let arrivals = self.arrivals.get_or_init(|| self.arrivals());
        let of_hit = |hit: Hit| {
            let height = Some(self.height(entry, hit));
            (self.ranges(hit.selectors))
                .filter(move |range| arrivals.get(range).copied() > height)
                .map(move |range| (hit.selectors, range))
        };
        entry.hits().flat_map(of_hit).collect()
    }

    fn arrivals(&self) -> HashMap<Pattern, Height> {
        let mut arrivals = HashMap::new();
        for entry in self.list.iter().flat_map(|list| &list.entries) {
            for range in self.ranges(Selectors::of(&entry.profile)) {
                let is_there = |hit: &Hit| self.ranges(hit.selectors).any(|it| it == range);
                let arrival = match entry.hits().find(is_there) {
                    None => self.rules.height(),
                    Some(hit) if hit.age <= NEWCOMERS_AGE => self.height(entry, hit),
                    // It may have been hit along with the others, and have been idle since.
                    Some(_) => continue,
                };
                let latest = arrivals.entry(range).or_insert(arrival);
                *latest = arrival.max(*latest);
            }
        }
        arrivals
    }

    /// When the hit was made. Each idle spell since then makes this later.
    fn height(&self, entry: &Entry, hit: Hit) -> Height {
        self.rules.aging_since(entry).after(hit.age.into())
    }

    fn ranges(&self, selectors: Selectors) -> impl Iterator<Item = Pattern> {
        let lists = [&self.policy.reject, &self.policy.bad_exits].into_iter();
        (lists.flat_map(move |list| list.matching(selectors)))
            .filter(|it| matches!(it, Pattern::Range(_)))
    }
}
