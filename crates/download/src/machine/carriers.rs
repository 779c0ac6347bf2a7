//! Racing a stream against slow pulls.
//!
//! A router that throttles datagrams looks like a slow link. To tell which it is, one block is taken from the pulls and
//! asked for on a stream. On a slow link that comes no faster, and nothing is fetched twice.

use super::blocks::{BlockSet, each};
use super::fetch::{Carrier, Fetch};
use super::inflow::Inflow;
use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::LinkId;
use super::offer::{Holder, Offer};
use super::session::Session;

/// How far an offer's one trial of a stream has come.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Trial {
    #[default]
    Unmade,
    Made(LinkId),
    Won,
}

impl Offer {
    pub fn race_carriers(&mut self, session: &mut Session) {
        match self.trial {
            Trial::Unmade => self.try_a_stream(session),
            Trial::Made(_) => {}
            Trial::Won => self.leave_pulls(session),
        }
    }

    fn try_a_stream(&mut self, session: &mut Session) {
        // A queue explains the slowness, and a connection would only add to the work of a busy cache.
        let has_queue = |it: &Holder| it.wait > Some(GRACE) || it.refused_until.is_some();
        let is_pull = |it: &Fetch| it.carrier == Carrier::Pull;
        if !(self.flow.is_some() && self.is_measured(session) && self.is_link_slow(session))
            || self.holders.iter().any(has_queue)
            || !self.fetches.iter().all(is_pull)
        {
            return;
        }
        // On a long path the handshakes and the slow start would take most of what streams could gain.
        let by_stream =
            2 * session.round_trip() + Carrier::Stream.time_for(self.left_bytes(), session);
        if session.inflow.time_for(self.left_bytes()) < 2 * by_stream {
            return;
        }
        // The last block is the furthest from being sent, but may be too short to tell a rate.
        let block = each(self.missing()).rfind(|it| self.bytes_of(*it) > FIRST_WINDOW_BYTES / 2);
        let sender = self
            .fetches
            .iter()
            .max_by_key(|it| (it.received_bytes, it.is_answered));
        let Some((block, holder)) = block.zip(sender.and_then(|it| self.place_of(it.source)))
        else {
            return;
        };
        for index in (0..self.fetches.len()).rev() {
            self.withdraw(index, block, session);
        }
        self.ask(holder, Carrier::Stream, block, session);
        let link = self.fetches.last().expect("just asked").link;
        self.trial = Trial::Made(link);
    }

    /// What was late, and the rate so far, were the throttle's doing. They say nothing of the caches or the link.
    fn leave_pulls(&mut self, session: &mut Session) {
        for index in (0..self.fetches.len()).rev() {
            if self.fetches[index].carrier == Carrier::Pull {
                self.withdraw(index, BlockSet::MAX, session);
                (session.inflow, self.flow) = (Inflow::default(), None);
                self.holders.iter_mut().for_each(|it| it.lates = 0);
            }
        }
        self.holders
            .iter_mut()
            .for_each(|it| it.carrier = Carrier::Stream);
    }
}

impl Trial {
    /// Takes note of a fetch that has brought a block.
    pub fn judge(&mut self, fetch: &Fetch, session: &Session) {
        if *self == Self::Made(fetch.link)
            && fetch.bytes_per_s(GRACE, session) > 2.0 * session.inflow.bytes_per_s()
        {
            *self = Self::Won;
        }
    }
}
