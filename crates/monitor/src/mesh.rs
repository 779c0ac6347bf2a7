//! Which links between authorities work, and how many authorities can publish together over them.
//!
//! A period is promised on time only while a quorum all reach each other. So the network has as much to
//! spare as its largest such group, which may be smaller than the number of authorities that are up.
//!
//! A report counts only for the links at whose end its sender is, and either end can deny a link. So a
//! liar can take itself out of a group, as it could by stopping. It can't hide or invent a break between two others.

use lanternway_format::PublicKey;
use lanternway_protocol::message::Report;

use super::Peer;
use crate::status::{Link, LinkFaults};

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
