//! Deltas that don't fit the list held. Either their servers lie, or they hold another list of that period.
//!
//! A delta proves nothing without its base, so it is settled by who sent them.

use super::roster::{Source, SourceId};
use super::session::Session;
use crate::{OtherBase, Way};

/// Who has sent such a delta, and how.
#[derive(Default)]
pub(super) struct Misfits(Vec<(SourceId, Way)>);

impl Misfits {
    pub fn add(&mut self, source: SourceId, way: Way, session: &Session) {
        // A server with a key sends its deltas under seal, so this one is the path's.
        let is_forged = way == Way::Plain
            && session.job.policy.sealed
            && session.roster[source].server.key.is_some();
        if session.period_to_name(source) > 0 && !is_forged {
            self.0.push((source, way));
        }
    }

    /// Of more authorities than can be liars, one truly holds another list.
    pub fn by_authorities(&self, session: &Session) -> Option<OtherBase> {
        let (caches, roster) = (session.job.caches, &session.roster);
        let are_enough = |needs_seal: bool| {
            let counted = self.0.iter().filter(|(source, way)| {
                caches.is_authority(&roster[*source].server.endpoint)
                    && !(needs_seal && *way == Way::Plain)
            });
            let count = roster.count_among(counted.map(|(source, _)| *source));
            caches.liars().is_some_and(|liars| count > liars)
        };
        match are_enough(true) {
            true => Some(OtherBase::Confirmed),
            false => are_enough(false).then_some(OtherBase::Claimed),
        }
    }

    /// For when no source is left. A client that may not or can't reach the authorities must not be shut
    /// out for good. If all who answer it are liars, they could as well have answered with a snapshot.
    pub fn by_all_who_answered(&self, session: &Session) -> Option<OtherBase> {
        let roster = &session.roster;
        let can_wait =
            !session.job.caches.is_one_server() && session.is_usable(session.report.held);
        let is_witnessed = (self.0.iter()).any(|(source, _)| roster[*source].is_witness());
        let others = roster.count(|it: &Source| it.has_answered() || it.is_busy());
        (is_witnessed && others == 0 && !can_wait).then_some(OtherBase::Claimed)
    }
}
