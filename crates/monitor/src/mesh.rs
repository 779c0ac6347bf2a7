//! Which links between authorities work, and how many authorities can publish together over them.
//!
//! A period is promised on time only while a quorum all reach each other. So the network has as much to
//! spare as its largest such group, which may be smaller than the number of authorities that are up.
//!
//! A report counts only for the links at whose end its sender is, and either end can deny a link. So a
//! liar can take itself out of a group, as it could by stopping. It can't hide or invent a break between two others.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{PublicKey, Word};
use lanternway_protocol::message::Report;
use serde::{Deserialize, Serialize};

use super::{Alert, Level, Peer};

/// The way from one authority to another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    /// The one that dials and sends.
    pub from: Word,
    /// The one that listens.
    pub to: Word,
}

/// The links between running authorities that aren't known to work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkFaults {
    /// The sender says that it doesn't get through.
    pub broken: Vec<Link>,
    /// The sender gets through, and has had no answer lately, or a late one under the last votes. The other end gives no cause.
    pub unanswered: Vec<Link>,
    /// Nothing is known of the links among these, since none of them has reported lately.
    pub unreported: Vec<Word>,
}

/// The committee, each with its report if that is recent.
pub(super) struct Mesh<'a> {
    pub ends: Vec<End<'a>>,
    /// This authority, which may have no seat, and its report.
    pub identity: PublicKey,
    pub own: &'a Report,
}

#[derive(Clone, Copy)]
pub(super) struct End<'a> {
    pub peer: &'a Peer,
    pub report: Option<&'a Report>,
}

impl Mesh<'_> {
    /// The most working authorities between which no link is known to be broken.
    pub fn largest_unbroken(&self) -> usize {
        largest_group(&self.working(), |a, b| !a.misses(b) && !b.misses(a))
    }

    /// The most that have each lately said that they can vote, under a key that counts, and that the
    /// others answer them. Silence proves nothing: one with a hung disk still answers pings.
    pub fn largest_proven(&self) -> usize {
        let mut ends = self.working();
        ends.retain(|end| end.report.is_some() && !end.peer.key_revoked);
        largest_group(&ends, |a, b| !a.doubts(b) && !b.doubts(a))
    }

    /// Leaves out the links of one that is down, as it is unless we or more peers than `liars` reach it.
    pub fn faults(&self, liars: usize) -> LinkFaults {
        let is_running = |end: &&End| {
            let reaches = |it: &&End| it.report.is_some() && !it.misses(end);
            end.peer.connected || self.ends.iter().filter(reaches).count() > liars
        };
        let running = Vec::from_iter(self.ends.iter().filter(is_running));
        let mut faults = LinkFaults::default();
        for from in &running {
            for to in (running.iter()).filter(|to| to.peer.identity != from.peer.identity) {
                let link = Link {
                    from: from.peer.name.clone(),
                    to: to.peer.name.clone(),
                };
                if from.misses(to) {
                    faults.broken.push(link);
                } else if from.doubts(to) && !to.misses(from) {
                    faults.unanswered.push(link);
                }
            }
        }
        let silent = Vec::from_iter(running.iter().filter(|end| end.report.is_none()));
        if silent.len() > 1 {
            faults.unreported = silent.iter().map(|end| end.peer.name.clone()).collect();
        }
        faults
    }

    /// How many this authority isn't in touch with. After a pause its links seem up, so it goes by answers too.
    pub fn out_of_touch(&self) -> usize {
        let is_in_touch = |peer: &Peer| {
            peer.identity == self.identity
                || peer.connected && self.own.answered_by.contains(&peer.identity)
        };
        self.ends
            .iter()
            .filter(|end| !is_in_touch(end.peer))
            .count()
    }

    fn working(&self) -> Vec<End<'_>> {
        let working = self.ends.iter().filter(|end| end.peer.is_working());
        working.copied().collect()
    }
}

impl End<'_> {
    fn misses(&self, other: &End) -> bool {
        (self.report).is_some_and(|it| !it.reaches.contains(&other.peer.identity))
    }

    fn doubts(&self, other: &End) -> bool {
        let lacks_answer = |it: &Report| !it.answered_by.contains(&other.peer.identity);
        self.misses(other) || self.report.is_some_and(lacks_answer)
    }
}

/// The size of the largest group in which every two are joined.
fn largest_group(ends: &[End], are_joined: fn(&End, &End) -> bool) -> usize {
    let Some((first, rest)) = ends.split_first() else {
        return 0;
    };
    let joined = Vec::from_iter(rest.iter().copied().filter(|it| are_joined(first, it)));
    let with_first = 1 + largest_group(&joined, are_joined);
    match rest.len() - joined.len() {
        // Leaving the first out would let at most one other in. This keeps the search short for 32 seats.
        0 | 1 => with_first,
        _ => with_first.max(largest_group(rest, are_joined)),
    }
}

impl LinkFaults {
    /// Those that more of the `accounts` have than `liars` could have made up.
    pub fn shared_by(accounts: &[&Self], liars: usize) -> Self {
        Self {
            broken: shared(accounts.iter().map(|it| &it.broken), liars),
            unanswered: shared(accounts.iter().map(|it| &it.unanswered), liars),
            unreported: shared(accounts.iter().map(|it| &it.unreported), liars),
        }
    }

    /// How many links are neither known to work nor known to be broken.
    pub fn unknown(&self) -> usize {
        let silent = self.unreported.len();
        self.unanswered.len() + silent * silent.saturating_sub(1)
    }

    /// A warning for each of its [lines](Self::lines).
    pub fn alerts(&self) -> Vec<Alert> {
        let (level, own) = (Level::Warning, false);
        let alert = |text| Alert { level, own, text };
        self.lines().into_iter().map(alert).collect()
    }

    /// For people.
    pub fn lines(&self) -> Vec<String> {
        let mut lines = grouped(&self.broken, "can't reach");
        lines.extend(grouped(&self.unanswered, "had no timely answer from"));
        if !self.unreported.is_empty() {
            let names = Vec::from_iter(self.unreported.iter().map(Word::as_str)).join(", ");
            lines.push(format!(
                "the links among {names} are unknown, since none of them has reported lately"
            ));
        }
        lines
    }
}

fn shared<'a, T: Ord + Clone + 'a>(
    lists: impl Iterator<Item = &'a Vec<T>>,
    liars: usize,
) -> Vec<T> {
    let mut counts = BTreeMap::<&T, usize>::new();
    for item in lists.flat_map(BTreeSet::from_iter) {
        *counts.entry(item).or_default() += 1;
    }
    counts.retain(|_, count| *count > liars);
    counts.into_keys().cloned().collect()
}

/// Senders that lack the same peers are named together, as when one's port is closed.
fn grouped(links: &[Link], verb: &str) -> Vec<String> {
    let mut lacking = BTreeMap::<_, Vec<_>>::new();
    for Link { from, to } in links {
        lacking.entry(from.as_str()).or_default().push(to.as_str());
    }
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for (from, to) in lacking {
        alike.entry(to).or_default().push(from);
    }
    (alike.iter())
        .map(|(to, from)| format!("{} {verb} {}", from.join(", "), to.join(", ")))
        .collect()
}
