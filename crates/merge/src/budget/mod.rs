//! What each range of addresses may add to deltas and snapshots, as one authority counts it.
//!
//! Budgets are checked when an upload is admitted, never in the merge: what is acknowledged is
//! always listed. With two liars a certificate needs only four of seven honest acceptances, so the
//! network as a whole can admit 7/4 of what each authority does. The defaults leave room for that.

pub(crate) mod cost;
pub(crate) mod size;

use std::{cmp::Reverse, collections::HashMap};

use lanternway_format::{
    Body, Entry, Network, Profile, Standing,
    admission::{
        Prefix, Width,
        params::{self, Param, Rules, UNLIMITED},
    },
};

use crate::outlasts_a_certificate;
pub use cost::{Footprint, allowance};
use {cost::Vocabulary, size::Size};

/// The budgets of one width of prefix.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the parameters explain themselves")]
pub struct Limits {
    pub burst: Param,
    pub rate: Param,
    pub snapshot: Param,
    /// A prefix may hold one part in this many of the room that the list has left.
    pub list_parts: usize,
}

impl Limits {
    /// Those that apply to a prefix.
    pub fn of(prefix: Prefix) -> Self {
        match prefix.width() {
            Width::Host | Width::Narrow => Self {
                burst: params::NARROW_BURST,
                rate: params::NARROW_RATE,
                snapshot: params::NARROW_SNAPSHOT,
                list_parts: 64,
            },
            Width::Wide => Self {
                burst: params::WIDE_BURST,
                rate: params::WIDE_RATE,
                snapshot: params::WIDE_SNAPSHOT,
                list_parts: 32,
            },
        }
    }
}

/// Who pays for an upload's bytes in a delta. Either part, or both, is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Charge {
    /// Paid by each of its prefixes.
    pub prefix_bytes: u32,
    /// Paid by its entry's own allowance.
    pub allowance_bytes: u32,
}

/// A profile that would replace an entry, or be a new one.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    /// Its entry in the newest document.
    pub listed: Option<&'a Entry>,
    /// The new profile.
    pub profile: &'a Profile,
    /// From [`Budgets::price`].
    pub charge: Charge,
}

impl Change<'_> {
    /// The prefixes that pay for it.
    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> + use<> {
        self.profile.prefixes()
    }

    fn old(&self) -> Option<&Profile> {
        self.listed.map(|entry| &entry.profile)
    }

    /// The listed profile, if that is sure to be there when this one replaces it.
    fn lasting(&self, rules: &Rules) -> Option<&Profile> {
        let lasting = self.listed.filter(|entry| lasts(rules, entry));
        lasting.map(|entry| &entry.profile)
    }

    fn growth(&self, rules: &Rules) -> Size {
        Size::growth(self.lasting(rules), self.profile)
    }

    fn growth_of(&self, prefix: Prefix, rules: &Rules) -> Size {
        let was_there = |old: &&Profile| old.prefixes().any(|had| had == prefix);
        Size::growth(self.lasting(rules).filter(was_there), self.profile)
    }

    /// Whether the entry's own allowance pays for it.
    fn is_own(&self) -> bool {
        self.charge.allowance_bytes > 0
    }

    /// Whether its own allowance pays for it, and it stays in its wide prefix. No neighbour may
    /// prevent a new key or such a move.
    fn is_own_and_stays(&self) -> bool {
        let mut had = self.old().into_iter().flat_map(Profile::prefixes);
        self.is_own() && had.any(|had| self.prefixes().any(|has| has == had))
    }

    /// How much of a limit on a prefix's size it may fill.
    fn most(&self, limit: usize, part: Part) -> usize {
        // A thirtieth more is kept for listed relays from other wide prefixes, so that newcomers can't
        // keep them out. It has an end, or relays admitted elsewhere could fill any prefix.
        let reserve = if self.is_own() { limit / 30 } else { 0 };
        limit.saturating_add(reserve) - if part == Part::Origin { limit / 100 } else { 0 }
    }
}

/// Whether an entry is sure to stay listed while an upload waits. One that has long been idle may be dropped
/// meanwhile. Clients would then download it and its policy anew, so prices don't assume that they have
/// either.
fn lasts(rules: &Rules, entry: &Entry) -> bool {
    outlasts_a_certificate(entry, rules.height().before(1))
}

/// An authority's part in an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// It took the upload from the relay. It stops a little short of each budget, because other
    /// origins may be passing on uploads of the same prefix, and all must fit at every peer.
    Origin,
    /// It was asked by the origin.
    Peer,
}

/// One authority's accounts.
#[derive(Clone, Debug)]
pub struct Budgets {
    rules: Rules,
    vocabulary: Vocabulary,
    /// These three count what is listed and what waits to be.
    footprint: Footprint,
    size: Size,
    sizes: HashMap<Prefix, Size>,
    accounts: HashMap<Prefix, Account>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Account {
    /// Each document takes the prefix's rate off this.
    spent_bytes: u32,
    /// Accepted and not yet listed. A liar can hold certificates back, and bring them all at once.
    waiting_bytes: u32,
}

impl Budgets {
    /// The accounts of a network with no document.
    pub fn new(network: &Network) -> Self {
        Self::after(network, None)
    }

    /// Empty accounts under the rules of a document, whose entries [`advance`](Self::advance) counts.
    pub fn after(network: &Network, body: Option<&Body>) -> Self {
        Self {
            rules: Rules::after(network, body),
            vocabulary: Vocabulary::default(),
            footprint: Footprint::default(),
            size: Size::default(),
            sizes: HashMap::new(),
            accounts: HashMap::new(),
        }
    }

    /// The rules for the next document.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// Moves on to a newer document, beside which these accepted uploads still wait.
    pub fn advance<'a>(
        &mut self,
        network: &Network,
        body: &Body,
        waiting: impl IntoIterator<Item = Change<'a>>,
    ) {
        let rules = Rules::after(network, Some(body));
        let documents = rules.height().since(self.rules.height());
        self.accounts.retain(|prefix, account| {
            let earned = earned(&rules, *prefix, documents);
            *account = Account {
                spent_bytes: account.spent_bytes.saturating_sub(earned),
                waiting_bytes: 0,
            };
            account.spent_bytes > 0
        });
        self.vocabulary = Vocabulary::of(body.entries.iter().filter(|entry| lasts(&rules, entry)));
        self.rules = rules;
        if documents != 1 {
            self.recall_newcomers(body);
        }
        self.footprint = Footprint::of(&body.entries);
        self.size = Size::default();
        self.sizes.clear();
        for Entry { profile, .. } in &body.entries {
            let size = Size::growth(None, profile);
            self.size = self.size.plus(size);
            (profile.prefixes()).for_each(|prefix| self.grow(prefix, size));
        }
        waiting.into_iter().for_each(|change| self.hold(change));
    }

    /// Prices a profile, beside the same relay's earlier ones that wait to be listed.
    pub fn price<'a>(
        &self,
        listed: Option<&'a Entry>,
        earlier: &[(&Profile, Charge)],
        profile: &'a Profile,
    ) -> Change<'a> {
        let lasting = listed.filter(|entry| lasts(&self.rules, entry));
        let old = lasting.map(|entry| &entry.profile);
        // Any of them may be the one that this replaces.
        let replaced = earlier.iter().map(|(profile, _)| Some(*profile));
        let prices = (replaced.chain([old])).map(|old| self.vocabulary.delta_bytes(old, profile));
        let bytes = prices.max().unwrap_or(0);
        // A farewell from another machine can only copy the list.
        let waiting = earlier
            .iter()
            .filter(|_| profile.standing != Standing::Leaving);
        let known = waiting.map(|(profile, _)| *profile).chain(old);
        let annex_bytes = known.map(|old| cost::annex_bytes(old, profile));
        let annex_bytes = annex_bytes.max().filter(|_| old.is_some()).unwrap_or(0);
        let drawn: u32 = earlier.iter().map(|(_, paid)| paid.allowance_bytes).sum();
        let is_own = lasting.is_some_and(|entry| {
            cost::draw_allowance(&self.rules, entry, profile, drawn + bytes).is_some()
        });
        let only_leaves = old.is_some_and(|old| {
            // Naming the family takes the family's key, which one who leaves from another machine lacks.
            let as_listed = Profile {
                family: old.family.filter(|_| profile.family.is_some()),
                ..old.clone()
            };
            profile.standing == Standing::Leaving
                && annex_bytes == 0
                && bytes == self.vocabulary.delta_bytes(Some(old), &as_listed)
        });
        let mut charge = Charge::default();
        if is_own {
            charge.allowance_bytes = bytes;
        } else if !only_leaves && !self.rules.lifts_rates() {
            charge.prefix_bytes = bytes + annex_bytes;
        }
        Change {
            listed,
            profile,
            charge,
        }
    }

    /// Whether every budget has room for a change.
    pub fn check(&self, change: Change<'_>, part: Part) -> Result<(), OverBudget> {
        if !self
            .size
            .has_room(change.growth(&self.rules), Size::ADMITTED)
        {
            return Err(OverBudget::List);
        }
        change.prefixes().try_for_each(|prefix| {
            self.check_snapshot(prefix, change, part)?;
            self.check_share(prefix, change, part)?;
            let kept = if part == Part::Origin {
                self.kept_for_peers(prefix)
            } else {
                0
            };
            self.check_delta(prefix, change.charge.prefix_bytes, kept)
        })
    }

    fn check_snapshot(
        &self,
        prefix: Prefix,
        change: Change<'_>,
        part: Part,
    ) -> Result<(), OverBudget> {
        let param = Limits::of(prefix).snapshot;
        let (limit, taken) = (self.rules.get(param), self.footprint.bytes(prefix));
        let bytes = self.footprint.growth(prefix, change.old(), change.profile);
        let fits = (taken + bytes) as usize <= change.most(limit as usize, part);
        if bytes == 0 || change.is_own_and_stays() || fits {
            return Ok(());
        }
        Err(OverBudget::Snapshot {
            prefix,
            param: param.name,
            limit,
        })
    }

    /// Divides the whole list's limit, in that limit's own measures. A snapshot's bytes won't do, as
    /// it spells a shared policy once and the text spells it for each entry.
    ///
    /// The share shrinks as the list fills. So a party's ranges each get less than the one before,
    /// and there is room for a small range long after there is none for a large one. A range's first
    /// entry needs no share, so once the shares are gone, each further entry takes a wide range of its own.
    fn check_share(
        &self,
        prefix: Prefix,
        change: Change<'_>,
        part: Part,
    ) -> Result<(), OverBudget> {
        let Limits {
            snapshot,
            list_parts: parts,
            ..
        } = Limits::of(prefix);
        let growth = if change.is_own_and_stays() {
            change.growth(&self.rules)
        } else {
            change.growth_of(prefix, &self.rules)
        };
        let share = (self.size).room(Size::SHARED, |room| change.most(room / parts, part));
        let taken = self.sizes.get(&prefix).copied().unwrap_or_default();
        let is_first = taken == Size::default();
        if self.rules.get(snapshot) == UNLIMITED || is_first || taken.has_room(growth, share) {
            return Ok(());
        }
        Err(OverBudget::Share { prefix, parts })
    }

    fn grow(&mut self, prefix: Prefix, growth: Size) {
        let size = self.sizes.entry(prefix).or_default();
        *size = size.plus(growth);
    }

    /// Whether an origin has room for these bytes in a delta, if others have a claim to some before them.
    pub fn check_behind(
        &self,
        prefix: Prefix,
        bytes: u32,
        ahead_bytes: u32,
    ) -> Result<(), OverBudget> {
        // They may never return, so no more is kept than leaves room for a document's whole refill.
        let Limits { burst, rate, .. } = Limits::of(prefix);
        let most = self.rules.get(burst).saturating_sub(self.rules.get(rate));
        let for_peers = self.kept_for_peers(prefix);
        self.check_delta(
            prefix,
            bytes,
            (for_peers + ahead_bytes).min(most).max(for_peers),
        )
    }

    /// Whether an origin has room for these bytes when a prefix's budget is whole.
    pub fn could_ever_take(&self, prefix: Prefix, bytes: u32) -> bool {
        bytes + self.kept_for_peers(prefix) <= self.rules.get(Limits::of(prefix).burst)
    }

    fn kept_for_peers(&self, prefix: Prefix) -> u32 {
        self.rules.get(Limits::of(prefix).burst) / 4
    }

    fn check_delta(&self, prefix: Prefix, bytes: u32, kept: u32) -> Result<(), OverBudget> {
        let rate = Limits::of(prefix).rate;
        let left = self.left(prefix).saturating_sub(kept);
        if bytes <= left {
            return Ok(());
        }
        Err(OverBudget::Delta {
            prefix,
            bytes,
            left,
            param: rate.name,
            rate: self.rules.get(rate),
        })
    }

    /// How many more bytes a prefix may add to the next delta.
    pub fn left(&self, prefix: Prefix) -> u32 {
        let account = self.accounts.get(&prefix).copied().unwrap_or_default();
        match self.rules.get(Limits::of(prefix).burst) {
            UNLIMITED => UNLIMITED,
            burst => burst.saturating_sub(account.spent_bytes.max(account.waiting_bytes)),
        }
    }

    /// Books an accepted change.
    pub fn spend(&mut self, change: Change<'_>) {
        self.grow_by(change);
        self.pay(change);
    }

    /// Charges a change's prefixes, where it has its room in the list already.
    pub fn pay(&mut self, change: Change<'_>) {
        let bytes = change.charge.prefix_bytes;
        for prefix in change.prefixes() {
            let account = self.accounts.entry(prefix).or_default();
            account.spent_bytes = account.spent_bytes.saturating_add(bytes);
            account.waiting_bytes += bytes;
        }
    }

    /// Gives a profile's prefixes back what they paid for it. A document since then has earned them
    /// some of it back, so it `is_still_spent` only if none has come.
    pub fn refund(&mut self, profile: &Profile, bytes: u32, is_still_spent: bool) {
        for prefix in profile.prefixes() {
            let account = self.accounts.entry(prefix).or_default();
            account.waiting_bytes = account.waiting_bytes.saturating_sub(bytes);
            if is_still_spent {
                account.spent_bytes = account.spent_bytes.saturating_sub(bytes);
            }
        }
    }

    /// What a prefix has spent and not yet earned back.
    pub fn spent(&self, prefix: Prefix) -> u32 {
        (self.accounts.get(&prefix)).map_or(0, |account| account.spent_bytes)
    }

    /// Takes up what [`spent`](Self::spent) said before a restart, this many documents ago.
    pub fn recall(&mut self, prefix: Prefix, spent_bytes: u32, documents: u64) {
        let owed = spent_bytes.saturating_sub(earned(&self.rules, prefix, documents));
        let spent = &mut self.accounts.entry(prefix).or_default().spent_bytes;
        *spent = owed.max(*spent);
    }

    /// Takes up the spending that a list shows by itself, after documents that we may not have counted for.
    /// It shows when each entry came, and not when one changed.
    fn recall_newcomers(&mut self, body: &Body) {
        let has_paid = |entry: &&Entry| self.rules.age(Some(entry)) != u32::MAX;
        let mut newest_first = Vec::from_iter(body.entries.iter().filter(has_paid));
        newest_first.sort_by_key(|entry| Reverse(entry.listed_since));
        let mut spent_since = HashMap::<Prefix, u32>::new();
        for entry in newest_first {
            let documents = self.rules.height().since(entry.listed_since);
            for prefix in entry.profile.prefixes() {
                let spent = spent_since.entry(prefix).or_default();
                *spent += cost::entry_bytes(&entry.profile);
                // They may have come under a larger budget than today's.
                let burst = self.rules.get(Limits::of(prefix).burst);
                let most =
                    burst.saturating_add(earned(&self.rules, prefix, documents.saturating_sub(1)));
                self.recall(prefix, most.min(*spent), documents);
            }
        }
    }

    fn hold(&mut self, change: Change<'_>) {
        self.grow_by(change);
        for prefix in change.prefixes() {
            self.accounts.entry(prefix).or_default().waiting_bytes += change.charge.prefix_bytes;
        }
    }

    fn grow_by(&mut self, change: Change<'_>) {
        if let Some(old) = change.old() {
            self.vocabulary.give_up(old, change.profile);
        }
        self.size = self.size.plus(change.growth(&self.rules));
        self.footprint.add(change.old(), change.profile);
        for prefix in change.prefixes() {
            self.grow(prefix, change.growth_of(prefix, &self.rules));
        }
    }
}

fn earned(rules: &Rules, prefix: Prefix, documents: u64) -> u32 {
    let documents = u32::try_from(documents).unwrap_or(u32::MAX);
    rules.get(Limits::of(prefix).rate).saturating_mul(documents)
}

/// Which budget has no room for an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum OverBudget {
    #[error(
        "{prefix} has used its budget for changes to the list: this upload costs clients {bytes} bytes, {left} are left, and each period brings {rate} more ({param})"
    )]
    Delta {
        prefix: Prefix,
        bytes: u32,
        left: u32,
        param: &'static str,
        rate: u32,
    },
    #[error("{prefix} has used its budget of {limit} bytes in the whole list ({param})")]
    Snapshot {
        prefix: Prefix,
        param: &'static str,
        limit: u32,
    },
    #[error(
        "{prefix} has its whole share of the list, which is 1/{parts} of the room that is left; shorter policies and contacts take less"
    )]
    Share { prefix: Prefix, parts: usize },
    #[error("the list is as large as its readers can safely take, until other entries leave it")]
    List,
}
