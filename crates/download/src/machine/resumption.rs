//! What a download keeps for the next one to build on.
//!
//! A server could give an outline of its own making, and see later who resumes it. So a second
//! source must have given the same, unless no other has answered at all.

use super::blocks::Prefix;
use super::offers::Offers;
use super::roster::SourceId;
use super::session::{SLOW, Session};

pub(super) struct Resumption {
    pub prefix: Option<Prefix>,
    /// Who described the prefix's update in this download. It outlasts their offer.
    describers: Vec<SourceId>,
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
            && let Some((_, blocks)) = &leader.blocks
            && is_vouched(&leader.describers, session)
        {
            blocks.update_prefix(&mut self.prefix);
        }
        for offer in &offers.0 {
            if let (Some((_, blocks)), Some(prefix)) = (&offer.blocks, &self.prefix)
                && blocks.is_source_of(prefix)
            {
                self.describers.clone_from(&offer.describers);
                // If all of an update has come and it hasn't been accepted, it was false.
                self.prefix.take_if(|_| blocks.missing == 0);
            }
        }
        if !self.describers.is_empty() && !is_vouched(&self.describers, session) {
            self.prefix = None;
        }
    }
}

fn is_vouched(describers: &[SourceId], session: &Session) -> bool {
    let roster = &session.roster;
    let answered = roster.ids().filter(|it| roster[*it].has_answered());
    let heard = roster.count_among(answered.chain(describers.iter().copied()));
    roster.count_among(describers.iter().copied()) >= heard.min(2)
}
