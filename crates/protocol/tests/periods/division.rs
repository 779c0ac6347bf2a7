//! Tells the search which of its scripts have come nearest to a fault.

use std::collections::BTreeSet;

use lanternway_format::{Document, Revocation};

use crate::{script::HONEST, story::Story};

/// Scores how far rival chains have grown and differ, and how far honest authorities disagree.
pub fn score(story: &Story) -> usize {
    let documents = &story.checker.documents;
    let honest = || {
        let linked = HONEST.filter(|host| !story.cast[host].roster.is_empty());
        linked.iter().map(|host| &story.hosts[host])
    };
    let newest = documents.newest().unwrap();
    let own_part = |tip: &Document, other: &Document| {
        let chain = documents.chain(tip);
        chain
            .take_while(|it| !documents.descends(other, it))
            .count()
    };
    let distance = |tip: &Document| {
        let (ours, theirs) = (tip.body(), newest.body());
        let is_unrecorded = |it: Revocation| {
            !theirs.revocations().any(|other| {
                (other.seat, other.below) >= (it.seat, it.below) && other.seat == it.seat
            })
        };
        let is_held = honest().any(|it| it.newest().is_some_and(|it| it.id() == tip.id()));
        usize::from(is_held)
            + 3 * usize::from(ours.revocations().any(is_unrecorded))
            + 2 * usize::from(
                ours.next_handover.is_some() && ours.next_handover != theirs.next_handover,
            )
            + usize::from(
                ours.follows_at_once()
                    && documents
                        .parent(tip)
                        .is_some_and(|it| !documents.descends(newest, it)),
            )
    };
    let recent = documents.all().rev().take(6);
    let rivals = recent.filter(|it| !documents.descends(newest, it));
    let forks =
        rivals.map(|it| own_part(it, newest).min(4) + own_part(newest, it).min(2) + distance(it));
    let confirmed = honest()
        .flat_map(|it| &it.stored)
        .filter(|((_, key), _)| key.starts_with("confirmed-"));
    let confirmed = BTreeSet::from_iter(confirmed.map(|((_, key), value)| (key, value)));
    let has_rivals = confirmed.len() > BTreeSet::from_iter(confirmed.iter().map(|it| it.0)).len();
    let pledges = honest().map(|it| {
        it.stored
            .keys()
            .filter(|(_, key)| key.starts_with("pledge-"))
            .count()
    });
    let behind = honest().filter(|it| it.newest().is_none_or(|it| it.id() != newest.id()));
    2 * forks.max().unwrap_or(0)
        + 10 * usize::from(has_rivals)
        + (BTreeSet::from_iter(pledges).len() - 1)
        + usize::from(behind.count() > 3)
}
