//! Racing a stream against slow pulls.
//!
//! A router that throttles datagrams looks like a slow link. To tell which it is, one block is taken from the pulls and
//! asked for on a stream. On a slow link that comes no faster, and nothing is fetched twice.

use std::time::Duration;

use super::blocks::{BlockSet, each};
use super::fetch::{Carrier, Fetch, time_at_rate};
use super::inflow::Inflow;
use super::links::{FIRST_WINDOW_BYTES, GRACE};
use super::message::LinkId;
use super::offer::{Holder, Offer};
use super::roster::SourceId;
use super::session::Session;

/// Streams must be this many times as fast as the pulls, since both rates are rough.
const LEAD: f64 = 2.0;

/// How far an offer's one trial of a stream has come.
#[derive(Debug, Default, PartialEq)]
pub(super) enum Trial {
    #[default]
    Unmade,
    Made(LinkId),
    Won,
    Switched(Switch),
    Lost,
}

/// How things stood when the pulls were left.
#[derive(Debug, PartialEq)]
pub(super) struct Switch {
    time: Duration,
    left_bytes: u64,
    bytes_per_s: f64,
    pulled: Vec<SourceId>,
}

impl Offer {
    pub fn race_carriers(&mut self, session: &mut Session) {
        match &self.trial {
            Trial::Unmade => self.try_a_stream(session),
            Trial::Made(_) | Trial::Lost => {}
            Trial::Won => {
                let pulled = self.holders.iter().filter(|it| it.carrier == Carrier::Pull);
                self.trial = Trial::Switched(Switch {
                    time: session.now,
                    left_bytes: self.left_bytes(),
                    bytes_per_s: session.inflow.bytes_per_s(),
                    pulled: pulled.map(|it| it.source).collect(),
                });
                self.leave_pulls(session);
            }
            Trial::Switched(switch) if switch.has_failed(self.left_bytes(), session) => {
                let was_pulled = |it: &&mut Holder| switch.pulled.contains(&it.source);
                for holder in self.holders.iter_mut().filter(was_pulled) {
                    (holder.carrier, holder.lates) = (Carrier::Pull, 0);
                }
                self.close_fetches(session, |it| it.carrier == Carrier::Stream);
                self.trial = Trial::Lost;
            }
            Trial::Switched(_) => self.leave_pulls(session),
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
        // And where it is lossy too, the trial alone costs more than ten seconds.
        let is_far = session.round_trip() > session.job.policy.patience;
        if is_far || session.inflow.time_for(self.left_bytes()) < 2 * by_stream {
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

impl Switch {
    /// Whether the streams have lost their lead. A policer lets one block through at once, and then drops so much
    /// that streams are the slower. See `journal/speed/a-policer-wins-the-race.md`.
    fn has_failed(&self, left_bytes: u64, session: &mut Session) -> bool {
        let brought_bytes = self.left_bytes.saturating_sub(left_bytes);
        let opening = 2 * session.round_trip() + session.patience();
        let allowed = time_at_rate(brought_bytes, LEAD * self.bytes_per_s);
        session.is_past(self.time + opening + allowed)
    }
}

impl Trial {
    /// Takes note of a fetch that has brought a block.
    pub fn judge(&mut self, fetch: &Fetch, session: &Session) {
        if *self == Self::Made(fetch.link)
            && fetch.bytes_per_s(GRACE, session) > LEAD * session.inflow.bytes_per_s()
        {
            *self = Self::Won;
        }
    }
}
