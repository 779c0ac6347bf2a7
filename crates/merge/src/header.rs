//! Merges all of a body but its entries.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{
    Body, Digest, Fallbacks, Handover, Network, NextHandover, Period, RequiredVersion, VoidPeriods,
    Voidings, Word, limits::MAX_PARAMS,
};

use crate::{Ballot, Settings, Version, ballot::handover, keys::Keys, tally};

pub(crate) fn merge(
    version: Version,
    network: &Network,
    period: Period,
    old: &Body,
    ballots: &[Ballot<'_>],
) -> Body {
    let height = old.height.next();
    let handover = handover(ballots);
    let named = old.next_handover.as_ref().filter(|_| handover.is_none());
    let Keys {
        keys,
        earlier_revocations,
        former_keys,
    } = crate::keys::merge(version, network, old, handover, ballots);
    let digests: Vec<Digest> = ballots.iter().map(|ballot| ballot.digest).collect();
    let needed = tally::majority_of_seats(network);
    Body {
        network: network.id(),
        period,
        valid_after: network.schedule().valid_after(period),
        valid_until: network.schedule().valid_until(period),
        height,
        merge_version: version as u32,
        voters: ballots.iter().map(|ballot| ballot.seat).collect(),
        votes: Digest::of_value(&digests),
        params: params(version, old, ballots, needed),
        int_params: int_params(version, old, ballots, needed),
        recommended_versions: versions(&old.recommended_versions, ballots, needed, |said| {
            &said.recommended_versions
        }),
        recommended_relay_versions: versions(
            &old.recommended_relay_versions,
            ballots,
            needed,
            |said| &said.recommended_relay_versions,
        ),
        required_version: required_version(old, ballots, needed),
        fallbacks: fallbacks(version, old, ballots, needed),
        handovers: old.handovers.iter().chain(handover).cloned().collect(),
        keys,
        earlier_revocations,
        former_keys,
        sealing_keys: crate::keys::stated(network, old, ballots, old.sealing_keys.clone(), |it| {
            it.vote.settings.sealing_key
        }),
        next_handover: next_handover(period, named, ballots),
        ..Body::default()
    }
}

fn params(
    version: Version,
    old: &Body,
    ballots: &[Ballot<'_>],
    needed: usize,
) -> BTreeMap<Word, u32> {
    let opinions = ballots.iter().map(|ballot| &ballot.vote.settings.params);
    tally_each(&old.params, MAX_PARAMS, opinions, |parent, votes| {
        let (parent, votes) = (parent.unwrap_or(0), votes.iter().copied());
        let value = match version {
            Version::V3 => tally::number_by(parent, votes, needed, &mut Vec::new()),
            // Zero stands for a default, which is on no particular side of the other values.
            _ => tally::alike(votes.flatten(), needed).unwrap_or(parent),
        };
        (value != 0).then_some(value)
    })
}

fn int_params(
    version: Version,
    old: &Body,
    ballots: &[Ballot<'_>],
    needed: usize,
) -> BTreeMap<Word, i32> {
    if version < Version::V5 {
        return BTreeMap::new();
    }
    let opinions = ballots.iter().map(|it| &it.vote.settings.int_params);
    tally_each(&old.int_params, MAX_PARAMS, opinions, |parent, votes| {
        tally::alike(votes.iter().copied().flatten(), needed).unwrap_or(parent)
    })
}

/// A vote on them names all that it wants, so it is also against each that it leaves out.
fn fallbacks(version: Version, old: &Body, ballots: &[Ballot<'_>], needed: usize) -> Fallbacks {
    if version < Version::V7 {
        return Fallbacks::new();
    }
    let opinions = (ballots.iter()).filter_map(|it| it.vote.settings.fallbacks.as_ref());
    tally_each(
        &old.fallbacks,
        Settings::MAX_NAMES,
        opinions,
        |parent, votes| tally::alike(votes.iter().copied(), needed).unwrap_or(parent),
    )
}

/// Sets each parameter or fallback to what `decide` makes of the parent's value and the votes on it.
fn tally_each<'a, K: Clone + Ord + 'a, T: Copy, V: Copy + 'a>(
    old: &BTreeMap<K, T>,
    most: usize,
    opinions: impl Iterator<Item = &'a BTreeMap<K, V>> + Clone,
    decide: impl Fn(Option<T>, &[Option<V>]) -> Option<T>,
) -> BTreeMap<K, T> {
    let mut names: BTreeSet<&K> = opinions.clone().flat_map(BTreeMap::keys).collect();
    names.extend(old.keys());
    let tally = |name: &K| {
        let votes = Vec::from_iter(opinions.clone().map(|params| params.get(name).copied()));
        Some((name.clone(), decide(old.get(name).copied(), &votes)?))
    };
    // Each stays until it is unset, so over time they could outgrow the lines that readers take.
    let set = names.into_iter().filter_map(tally);
    let (kept, new): (Vec<_>, Vec<_>) = set.partition(|(name, _)| old.contains_key(name));
    let room = most.saturating_sub(kept.len());
    kept.into_iter().chain(new.into_iter().take(room)).collect()
}

/// It changes only to a version and a time that `needed` votes name alike.
fn required_version(old: &Body, ballots: &[Ballot<'_>], needed: usize) -> Option<RequiredVersion> {
    let votes =
        (ballots.iter()).filter_map(|ballot| ballot.vote.settings.required_version.as_ref());
    tally::alike(votes, needed)
        .or(old.required_version.as_ref())
        .filter(|required| required.version.as_str() != "0")
        .cloned()
}

fn versions(
    old: &BTreeSet<Word>,
    ballots: &[Ballot<'_>],
    needed: usize,
    list: fn(&Settings) -> &Option<BTreeSet<Word>>,
) -> BTreeSet<Word> {
    let opinions = || {
        ballots
            .iter()
            .map(|ballot| list(&ballot.vote.settings).as_ref())
    };
    let named: BTreeSet<&Word> = opinions().flatten().flatten().chain(old).collect();
    let recommended = |version: &&Word| {
        let votes = opinions().map(|versions| Some(versions?.contains(*version)));
        tally::choice(old.contains(*version), votes, needed)
    };
    named.into_iter().filter(recommended).cloned().collect()
}

/// The first document to name a hand-over binds its descendants: authorities release it on that word.
/// It takes a majority, so that liars can't bring back one that the operators have replaced.
fn next_handover(
    period: Period,
    named: Option<&NextHandover>,
    ballots: &[Ballot<'_>],
) -> Option<NextHandover> {
    let carried = || {
        ballots
            .iter()
            .filter_map(|ballot| ballot.vote.next_handover.as_ref())
    };
    let has_majority = |handover: &&Handover| {
        let digest = handover.digest();
        carried().filter(|other| other.digest() == digest).count() > ballots.len() / 2
    };
    named.cloned().or_else(|| {
        Some(NextHandover {
            named_in: period,
            handover: carried().find(has_majority)?.clone(),
        })
    })
}

/// The runs that a majority names. Each keeps the height at which it first had one.
pub(crate) fn voidings(old: &Body, ballots: &[Ballot<'_>]) -> Voidings {
    let named = || ballots.iter().flat_map(|ballot| &ballot.vote.settings.void);
    let has_majority =
        |void: &&VoidPeriods| named().filter(|it| it == void).count() > ballots.len() / 2;
    let agreed = BTreeSet::from_iter(named().filter(has_majority));
    let dated = agreed.into_iter().take(Voidings::MAX_RUNS).map(|void| {
        let since = old.voidings.0.get(void);
        (*void, since.copied().unwrap_or(old.height.next()))
    });
    Voidings(dated.collect())
}
