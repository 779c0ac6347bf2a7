//! Who counts among six honest authorities that can reach each other.
//!
//! One that is well and connected fails to count only where no design could have it take part.
//! `journal/bugs/the-checks-excused-too-much.md` has the proof for each case.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use lanternway_format::{Epoch, Period};
use lanternway_protocol::Loss;

use super::documents::Documents;
use crate::{
    ALL_HOSTS, Hosts,
    facts::Facts,
    plan::{HOSTS, QUORUM, SEATS},
    verdict::{Verdict, ensure},
};

/// A lost authority believes six peers only once every batch that it may have stamped has ended.
const LONGEST_BATCH: Duration = Duration::from_secs(10);

/// How long it may then take to ask its peers, and to fetch what they name.
const CATCHING_UP: Duration = Duration::from_secs(11);

#[derive(Default)]
pub(crate) struct Able {
    /// By host and new epoch: when it pledged to leave the epoch before, and from which period.
    pledges: BTreeMap<(usize, Epoch), (Duration, Period)>,
    waits: Vec<Wait>,
    /// Since when each host has had a document.
    holding: [Option<Duration>; HOSTS],
}

/// A time in which a host was lost. An open one ends at `Duration::MAX`.
struct Wait {
    host: usize,
    span: Range<Duration>,
    /// The leaver, if the host lacked nothing but that one's memory.
    heir_to: Option<usize>,
}

impl Able {
    pub fn started(&mut self, facts: &Facts, host: usize) {
        self.holding[host] = (facts.hosts[host].machine.serves() > Period(0)).then_some(facts.now);
    }

    pub fn published(&mut self, facts: &Facts, host: usize) {
        self.holding[host].get_or_insert(facts.now);
    }

    pub fn pledged(&mut self, facts: &Facts, host: usize, epoch: Epoch, from: Period) {
        self.pledges.insert((host, epoch), (facts.now, from));
    }

    pub fn lost(&mut self, facts: &Facts, host: usize, loss: &Loss) {
        self.caught_up(facts, host);
        self.waits.push(Wait {
            host,
            span: facts.now..Duration::MAX,
            heir_to: (facts.predecessor(host)).filter(|_| matches!(loss, Loss::NewSeat)),
        });
    }

    pub fn caught_up(&mut self, facts: &Facts, host: usize) {
        for wait in self.waits.iter_mut().filter(|it| it.host == host) {
            wait.span.end = wait.span.end.min(facts.now);
        }
    }

    pub fn is_lost(&self, host: usize) -> bool {
        (self.waits.iter()).any(|it| it.host == host && it.span.end == Duration::MAX)
    }

    /// Those that have not been lost since then.
    pub fn remembering(&self, since: Duration) -> Hosts {
        ALL_HOSTS.filter(|host| self.waits_of(host, since).next().is_none())
    }

    fn waits_of(&self, host: usize, since: Duration) -> impl Iterator<Item = &Wait> {
        (self.waits.iter()).filter(move |it| it.host == host && it.span.end > since)
    }

    /// The hosts of any six seats that have been well and connected since then, and pass the test.
    ///
    /// While a seat is being handed over, either committee may make the period's document. So the seat counts
    /// if both the leaver and the newcomer do. Once six must have released it, the newcomer is enough.
    pub fn sixes(
        &self,
        facts: &Facts,
        documents: &Documents,
        (period, since): (Period, Duration),
        passes: impl Fn(Hosts) -> bool,
    ) -> Hosts {
        let during = since..facts.now;
        let committees = self.committees(facts, documents, period, since);
        let is_released = committees.len() == 2
            && self.is_released(facts, documents.epoch_at(since), period, since);
        let committees = &committees[usize::from(is_released)..];
        let holders = |seat: usize| committees.iter().map(move |seats| seats[seat]);
        let reach = facts.reach(&during);
        let is_clique = |group: &Hosts| (group.iter()).all(|a| reach[a].includes(*group));
        (Hosts::from_iter(0..SEATS).subsets(QUORUM))
            .map(|seats| seats.iter().flat_map(holders).collect())
            .filter(|group| is_clique(group) && passes(*group))
            .flat_map(Hosts::iter)
            .collect()
    }

    /// Whether six of this epoch were there to release its hand-over, all in touch with each other and with
    /// one that had pledged it well before.
    fn is_released(&self, facts: &Facts, old: usize, period: Period, since: Duration) -> bool {
        let during = since.saturating_sub(facts.plan.settle())..facts.now;
        let [before, after] = [old, old + 1].map(|epoch| Hosts::from_iter(facts.committees[epoch]));
        let well = facts.connected(before.iter().chain(after.iter()).collect(), &during);
        let (releasers, reach) = (well.filter(|it| before.contains(it)), facts.reach(&during));
        let pledges = || (self.pledges.iter()).filter(|((_, epoch), _)| epoch.index() == old + 1);
        releasers.count() >= QUORUM
            && well.iter().all(|host| reach[host].includes(well))
            && pledges().any(|((host, _), _)| releasers.contains(*host))
            && pledges().all(|(_, (at, from))| *at < during.start && *from <= period)
    }

    /// From the latest committee that had a document by then, to the latest that an honest member has left for.
    fn committees<'a>(
        &self,
        facts: &'a Facts,
        documents: &Documents,
        period: Period,
        since: Duration,
    ) -> &'a [[usize; SEATS]] {
        let first = documents.epoch_at(since);
        let begun = (self.pledges.iter()).filter(|(_, (_, from))| *from <= period);
        let last = begun.fold(first, |last, ((_, epoch), _)| last.max(epoch.index()));
        &facts.committees[first..=last]
    }

    /// Whether these have lacked no memory since then. A newcomer has its leaver's, if that is among them.
    pub fn remember(&self, facts: &Facts, group: Hosts, since: Duration) -> bool {
        let is_made_up = |wait: &Wait| wait.heir_to.is_some_and(|it| group.contains(it));
        // If none has a document, the last copy of the list may be at a fallback that is yet to answer.
        let has_list = (group.iter()).any(|it| self.holding[it].is_some_and(|at| at <= since))
            || (group.iter()).all(|it| facts.hosts[it].fallbacks_answer <= since);
        has_list && (group.iter()).all(|host| self.waits_of(host, since).all(is_made_up))
    }

    /// Nobody stays lost beside six honest peers that aren't, or beside all its peers.
    pub fn recover(&self, facts: &Facts, documents: &Documents) -> Verdict {
        for wait in self.waits.iter().filter(|it| it.span.end == Duration::MAX) {
            let host = wait.host;
            // Once a document has given its seat away, it has no peers, and nothing to catch up for.
            let seated = facts.committees[documents.epoch_at(facts.now)];
            if !seated.contains(&host) {
                continue;
            }
            let peers_for = |time: Duration| {
                let since = (facts.now.checked_sub(time)).filter(|it| wait.span.start <= *it)?;
                // A newcomer is answered only once it is seated.
                let seats = Hosts::from_iter(facts.committees[documents.epoch_at(since)]);
                let reached = facts.reach(&(since..facts.now))[host];
                let members = reached.filter(|it| it != host && seats.contains(it));
                let leaver = wait.heir_to.filter(|it| reached.contains(*it));
                seats.contains(host).then_some((since, members, leaver))
            };
            let ripening = LONGEST_BATCH * u32::from(wait.heir_to.is_none());
            if let Some((since, members, leaver)) = peers_for(ripening + CATCHING_UP) {
                // Nor does a peer count whose seat has gone since. It lacks what its newcomer has stamped.
                let members = members.filter(|it| seated.contains(&it));
                let peers: Hosts = members.iter().chain(leaver).collect();
                let remembering = self.remembering(since);
                ensure!(
                    peers.filter(|it| remembering.contains(it)).count() < QUORUM,
                    CatchesUp,
                    "host {host} stays lost beside six of {peers:?}"
                );
            }
            if let Some((since, members, _)) = peers_for(CATCHING_UP) {
                let seats = facts.committees[documents.epoch_at(since)].iter();
                let held = seats.filter(|it| !facts.plan.vacant.contains(**it));
                ensure!(
                    members.count() < held.count() - 1
                        || facts.hosts[host].fallbacks_answer > since,
                    CatchesUp,
                    "host {host} stays lost beside all its peers"
                );
            }
        }
        Ok(())
    }
}
