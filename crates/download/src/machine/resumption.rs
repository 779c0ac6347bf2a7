//! What a download keeps for the next one to build on, also in a later period.
//!
//! A server could mark a client by what that keeps, and see later who resumes it. So only the start of an update is kept,
//! in whole quarters. Its outline must be that of a second source too, unless no other has answered.
//! And its period is asked for again only if the client's own clock chose that.

use lanternway_format::{Digest, Period};
use lanternway_net::seal::{MAX_DIRECT_LAG, Outline};

use super::blocks::Blocks;
use super::offer::Offer;
use super::offers::Offers;
use super::roster::SourceId;
use super::session::{SLOW, Session};
use crate::{Goal, Job, Prefix};

pub(super) struct Resumption {
    pub prefix: Option<Prefix>,
    /// Who described the prefix's update in this download. It outlasts their offer.
    describers: Vec<SourceId>,
}

impl Job<'_> {
    /// The job that finishes the update which its [`prefix`](Self::prefix) is the start of.
    ///
    /// If that leads to an earlier period, this job's is kept as [`eventually`](Self::eventually), and takes another download.
    #[must_use]
    pub fn resumed(self) -> Self {
        let Some(goal) = self.goal() else { return self };
        let job = Self {
            starts_with_map: self.starts_with_map && goal.starts_with_map,
            ..self
        };
        if goal.period == self.wanted {
            return job;
        }
        Self {
            wanted: goal.period,
            eventually: Some(self.wanted),
            time_to_top: None,
            watches: None,
            ..job
        }
    }

    /// The prefix's, if its list is still of use: a single delta leads on from it.
    pub(crate) fn goal(&self) -> Option<Goal> {
        let lag = |goal: &Goal| self.wanted.0.checked_sub(goal.period.0);
        (self.prefix?.goal).filter(|goal| {
            Some(goal.period) > self.newest && lag(goal).is_some_and(|it| it <= MAX_DIRECT_LAG)
        })
    }
}

impl Prefix {
    /// Puts its blocks among these, if it is their start. Those before any damage are still good.
    pub(super) fn restore(&self, blocks: &mut Blocks) {
        // The last block is never kept, so that there is something to fetch.
        let most = self
            .count_in(&blocks.outline)
            .min(blocks.outline.blocks.len() - 1);
        let kept = self.bytes.chunks_exact(blocks.block_bytes() as usize);
        for (number, block) in kept.take(most).enumerate() {
            if !blocks.insert(number, self.bytes.slice_ref(block)) {
                break;
            }
        }
    }

    /// How many blocks of this outline it has.
    fn count_in(&self, outline: &Outline) -> usize {
        usize::from(self.is_start_of(outline)) * self.bytes.len() / outline.block_bytes as usize
    }

    fn is_start_of(&self, outline: &Outline) -> bool {
        self.outline == name_of(outline)
    }
}

impl Resumption {
    pub fn new(prefix: Option<Prefix>) -> Self {
        let describers = Vec::new();
        Self { prefix, describers }
    }

    pub fn update(&mut self, offers: &Offers, session: &Session) {
        // A quick download has little to lose, and shouldn't wait for the disk.
        if session.now > SLOW / 3
            && let Some((leader, _)) = offers.leader(session)
            && is_vouched(&leader.describers, offers, session)
        {
            self.keep(leader, session);
        }
        for offer in &offers.0 {
            if let (Some((_, blocks)), Some(prefix)) = (&offer.blocks, &self.prefix)
                && prefix.is_start_of(&blocks.outline)
            {
                self.describers.clone_from(&offer.describers);
                // If all of an update has come and it hasn't been accepted, it was false.
                self.prefix.take_if(|_| blocks.missing == 0);
            }
        }
        if !self.describers.is_empty() && !is_vouched(&self.describers, offers, session) {
            self.prefix = None;
        }
    }

    /// What is kept follows the update that is being fetched, so a liar's can't stay in the way of a true one.
    fn keep(&mut self, leader: &Offer, session: &Session) {
        let (job, Some((_, blocks))) = (&session.job, &leader.blocks) else {
            return;
        };
        // Finer steps would let shorter wakings gain, and give a server more marks to choose from: see
        // `journal/design/no-waking-is-wasted.md`.
        let (total, whole) = (
            blocks.outline.blocks.len(),
            blocks.missing.trailing_zeros() as usize,
        );
        let quarters = (0..4).map(|quarters| total * quarters / 4);
        let count = quarters.filter(|it| *it <= whole).max().unwrap_or(0);
        let old_count = (self.prefix.as_ref()).map_or(0, |it| it.count_in(&blocks.outline));
        // A liar that is asked first mustn't undo earlier wakings before others have had time to answer.
        let may_be_resumed = old_count == 0 && self.prefix.is_some() && job.goal().is_some();
        let is_lone = session
            .roster
            .count_among(leader.describers.iter().copied())
            < 2
            && !job.caches.is_one_server();
        let must_wait = may_be_resumed && is_lone && session.now <= SLOW;
        if count == 0 || count == old_count || blocks.missing == 0 || must_wait {
            return;
        }
        let (period, last) = (
            Period(blocks.outline.period),
            job.eventually.unwrap_or(job.wanted),
        );
        let goal = [job.wanted, last, last.next()]
            .contains(&period)
            .then_some(Goal {
                period,
                starts_with_map: job.starts_with_map,
            });
        self.prefix = Some(Prefix {
            outline: name_of(&blocks.outline),
            bytes: blocks.start(count),
            goal,
        });
    }
}

fn name_of(outline: &Outline) -> Digest {
    Digest::of(&outline.to_bytes())
}

/// A server that offers a later list than the one asked for denies nothing of that one. It may lack a resumed list, or
/// have been asked after the top.
fn is_vouched(describers: &[SourceId], offers: &Offers, session: &Session) -> bool {
    let (job, roster) = (&session.job, &session.roster);
    let is_wanted = |it: &Offer| {
        it.period == Some(job.wanted) && it.describers.iter().any(|it| describers.contains(it))
    };
    let next = offers.0.iter().any(is_wanted).then_some(job.wanted.next());
    let is_later =
        |it: &&Offer| (job.eventually.or(next)).is_some_and(|last| it.period >= Some(last));
    let abstains = |it: &SourceId| {
        (offers.0.iter().filter(is_later)).any(|offer| offer.describers.contains(it))
    };
    let is_resumed = !describers.iter().any(abstains);
    let answered = roster.ids().filter(|it| roster[*it].has_answered());
    let answered = answered.filter(|it| !(is_resumed && abstains(it)));
    let heard = roster.count_among(answered.chain(describers.iter().copied()));
    roster.count_among(describers.iter().copied()) >= heard.min(2)
}
