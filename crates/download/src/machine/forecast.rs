//! When an update under way should be finished, and when a holder could finish more of it.

use std::time::Duration;

use super::blocks::BlockSet;
use super::fetch::{Carrier, Fetch, NEVER, Outlook, Stage, time_at_rate};
use super::links::GRACE;
use super::offer::{Holder, Offer};
use super::session::{MARGIN, SLOW, Session, VERY_SLOW};

/// For so long each holder is judged only by its own promises, since in a herd honest caches break their first ones.
const CREDULITY: Duration = SLOW.saturating_mul(2);

impl Offer {
    /// What to expect of the whole: the worst that is expected of any block.
    pub fn outlook(&self, session: &Session) -> Outlook {
        if self.is_link_full(session) && self.fetches.iter().any(|fetch| fetch.was_late) {
            // The requests share the link, and each goes faster when another ends.
            let (since, bytes) = self.flow.unwrap_or((session.now, 0));
            let rate = bytes as f64 / (session.now - since).max(GRACE).as_secs_f64();
            let left = time_at_rate(self.left_bytes(), rate.min(session.inflow.bytes_per_s()));
            return Outlook::new(session.now + left, Stage::Slow);
        }
        let leading = self.ranked(session).into_iter().filter(|it| it.2 != 0);
        let worst =
            |a: Outlook, b: Outlook| Outlook::new(a.finish.max(b.finish), a.stage.max(b.stage));
        leading.map(|it| it.1).reduce(worst).unwrap_or_else(|| {
            match self.best_holder(self.missing(), session, |_| true) {
                Some((_, finish)) => Outlook::new(finish, Stage::Asked),
                None => Outlook::new(NEVER, Stage::Stalled),
            }
        })
    }

    /// Each fetch's index, the best first, with its outlook and the blocks for which it is the best.
    pub fn ranked(&self, session: &Session) -> Vec<(usize, Outlook, BlockSet)> {
        let is_link_full = self.is_link_full(session);
        let outlooks = (self.fetches.iter()).map(|fetch| fetch.outlook(is_link_full, session));
        let mut ranked: Vec<_> = outlooks.enumerate().map(|(at, it)| (at, it, 0)).collect();
        ranked.sort_by_key(|(_, outlook, _)| *outlook);
        let mut unled = BlockSet::MAX;
        for (index, _, leads) in &mut ranked {
            *leads = self.fetches[*index].blocks & unled;
            unled &= !*leads;
        }
        ranked
    }

    /// The holder that should finish these blocks soonest, and when.
    pub fn best_holder(
        &self,
        blocks: BlockSet,
        session: &Session,
        may_ask: impl Fn(&Holder) -> bool,
    ) -> Option<(usize, Duration)> {
        let (holders, bytes) = (self.holders.iter().enumerate(), self.bytes_of(blocks));
        let holders = holders.filter(|(_, it)| self.is_free(it, session) && may_ask(it));
        let finishes = holders.map(|(index, it)| (index, self.finish_at(it, bytes, session)));
        finishes.min_by_key(|(_, finish)| *finish)
    }

    /// Whether the client's own link is what the rest of this update waits for. It isn't if one
    /// holder alone has been much quicker than all are now.
    pub fn is_link_full(&self, session: &Session) -> bool {
        let is_quicker = |it: &Holder| it.proved_bytes_per_s > 2.0 * session.inflow.bytes_per_s();
        session.now < session.inflow.busy_until
            && session.inflow.time_for(self.left_bytes()) > session.patience()
            && !self.holders.iter().any(is_quicker)
    }

    /// Whether its bytes have been coming for long enough to tell their rate.
    pub fn is_measured(&self, session: &Session) -> bool {
        (self.flow).is_none_or(|(since, _)| session.now >= since + 2 * session.patience())
    }

    /// Whether the rest would take the link seconds. At first the flow may be thin only because the
    /// caches are at different distances, so a single burst then shows that it wouldn't.
    pub fn is_link_slow(&self, session: &Session) -> bool {
        session.inflow.time_for(self.left_bytes()) > SLOW / 3
            && (!session.inflow.has_burst || self.is_measured(session))
    }

    /// A holder gets no more requests while one is overdue, unless that has brought a block and a new
    /// stream may do better. After a refusal it gets one at a time.
    fn is_free(&self, holder: &Holder, session: &Session) -> bool {
        let is_held_up = |fetch: &Fetch| {
            let is_overdue =
                fetch.was_late && (!fetch.has_delivered || fetch.carrier == Carrier::Pull);
            // On a slow link a handshake overtakes the answer to a pull, which may yet show that no stream is needed.
            let may_yet_pull =
                fetch.carrier != holder.carrier && fetch.is_unheard() && !fetch.was_late;
            may_yet_pull
                || is_overdue && fetch.carrier == holder.carrier
                || holder.refused_until.is_some() && !fetch.is_answered
        };
        holder.refused_until.is_none_or(|time| time <= session.now)
            && !self.fetches_of(holder.source).any(is_held_up)
    }

    /// Whether several sources have broken promises of a short update. If each new promise were believed, liars could
    /// take turns for as long as there are any.
    pub fn is_passed_around(&self, session: &Session) -> bool {
        let failed = self.holders.iter().filter(|it| it.has_failed());
        session.now > CREDULITY && self.blocks.is_none() && failed.count() > 1
    }

    /// One liar may have chosen all the hinted caches, so in the end each answers for the others too.
    fn shared_lates(&self, holder: &Holder, session: &Session) -> u32 {
        let hinted = self.holders.iter().filter(|it| !it.vouches);
        hinted.map(|it| it.lates).sum::<u32>()
            * u32::from(!holder.vouches && session.now > CREDULITY)
    }

    fn finish_at(&self, holder: &Holder, bytes: u64, session: &Session) -> Duration {
        let is_pull = holder.carrier == Carrier::Pull;
        let is_connected = match is_pull {
            true => holder.link.is_some(),
            false => session.links.has_open_spare(holder.source),
        };
        let earliest = session.now + session.round_trip() * (2 - u32::from(is_connected));
        // A source of outlines serves many cold clients. Any other that hasn't told its queue is
        // taken to have none, so that it gets a try.
        let untold = 2 * MARGIN * u32::from(holder.vouches);
        // More of a pull needs no new place in the cache's line.
        let mut own = self.fetches_of(holder.source);
        let start = match own.find(|it| is_pull && it.carrier == Carrier::Pull && it.is_answered) {
            Some(pull) => pull.start.max(earliest),
            None => earliest + holder.wait(session).unwrap_or(untold),
        };
        // On a slow link, spreading the pulls would gain nothing.
        let backlog_bytes = match is_pull && self.is_link_slow(session) {
            true => 0,
            false => self.fetches_of(holder.source).map(Fetch::left_bytes).sum(),
        };
        // A cache that ignored the survey is probably down. The authorities' links are thin, and the
        // round needs them.
        let source = &session.roster[holder.source];
        let is_spared = source.is_authority() || source.is_introduced();
        let is_last_resort =
            holder.is_silent || is_spared && !self.lacks_hints() && !holder.is_proved();
        start
            + Carrier::Pull.time_for(backlog_bytes, session)
            + holder.carrier.time_for(bytes, session)
            + session.patience() * (holder.lates + self.shared_lates(holder, session))
            // Otherwise liars could take turns for long, each a little ahead of an honest queue.
            + session.now / 2 * holder.lates.saturating_sub(1)
            + VERY_SLOW * u32::from(is_last_resort)
    }
}
