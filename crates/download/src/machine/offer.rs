//! One update that sources have described: who holds it, and what they are being asked for.
//!
//! A *voucher* is a holder that described the update itself. The others are hinted caches.
//! Only a source that described this very update, or that one of those hinted at, is asked for it.
//! So no cache is shown a length or a block's place that an unrelated cache chose.

use std::time::Duration;

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_net::http::HttpError;
use lanternway_net::pull::FIRST_BYTES;
use lanternway_net::seal::Hint;
use lanternway_net::wire::MAX_UPDATE_BYTES;

use super::blocks::{BlockSet, Blocks};
use super::carriers::Trial;
use super::fetch::{Carrier, Fetch};
use super::message::{Action, Head, LinkId, Subject};
use super::roster::SourceId;
use super::session::{Delivery, Session};
use crate::size_limit::counted_bytes;
use crate::{Offence, Way};

/// Deltas differ a little in length, by their signatures. So an offer's length, which is the first
/// source's word, may be this far from what another source described.
pub(super) const LEEWAY_BYTES: u64 = 1024;

#[derive(Default)]
pub(super) struct Offer {
    pub period: Option<Period>,
    pub length: Option<u64>,
    /// Without an outline, the update counts as one block that only the receiver can check.
    pub blocks: Option<(Subject, Blocks)>,
    /// The sources whose word it rests on, whether or not they still hold it.
    pub describers: Vec<SourceId>,
    /// The sources that gave the outline, with the signatures that each would end it with.
    pub tails: Vec<(SourceId, Way, Bytes)>,
    /// Their hints, which aren't followed until the offer is taken up.
    pub hints: Vec<(Hint, SourceId)>,
    pub holders: Vec<Holder>,
    pub fetches: Vec<Fetch>,
    /// Who sent blocks that the outline doesn't match. They are liars only if the outline is true.
    pub suspects: Vec<SourceId>,
    /// Since when it is being fetched, if it is.
    pub started: Option<Duration>,
    /// Whether it has been set aside, and no source has described it since.
    pub has_lost: bool,
    /// Requests that have brought a checked block, and not yet paid for another. So a path that breaks
    /// every connection after one block is followed to the end. They pay only for this update, since
    /// anyone can make blocks that match an outline of their own.
    pub earned: u32,
    /// When a block was last checked.
    pub progressed: Duration,
    /// When the first bytes came since it was taken up, and how many have.
    pub flow: Option<(Duration, u64)>,
    /// Until then the hinted caches are telling their queues, and no more blocks are asked for.
    pub survey_ends: Duration,
    /// An update without blocks that has come whole.
    pub whole: Option<Delivery>,
    pub trial: Trial,
}

#[derive(Default)]
pub(super) struct Holder {
    pub source: SourceId,
    /// Whether it described the update itself.
    pub vouches: bool,
    /// Whether it is asked for the whole snapshot, because it ignores ranges.
    pub ignores_ranges: bool,
    pub carrier: Carrier,
    /// The link that pulls from it, if one is open.
    pub link: Option<LinkId>,
    /// Its last word on its queue.
    pub wait: Option<Duration>,
    /// Until then a pull that has had its turn stays at the front of the cache's line.
    pub turn_ends: Duration,
    pub was_asked: bool,
    pub sent_bytes: u64,
    /// Whether it hasn't answered since it was surveyed, or found to be down.
    pub is_silent: bool,
    /// How many of its requests have been late.
    pub lates: u32,
    /// The rate at which it brought a block in time, unless it has been late since.
    pub proved_bytes_per_s: f64,
    /// If it refused its last request or connection, when it may be asked again.
    pub refused_until: Option<Duration>,
    /// When it first couldn't be reached.
    down_since: Option<Duration>,
}

impl Holder {
    /// Whether a request to it is free. It is if the holder has brought a block in time. Until it fails,
    /// so is one on a link that is already open, and the first to a source that described the update.
    pub fn has_credit(&self, session: &Session) -> bool {
        let is_paid = self.vouches && !self.was_asked
            || self.link.is_some()
            || session.links.has_open_spare(self.source);
        self.is_proved() || is_paid && !self.has_failed()
    }

    /// How long a new request should wait in its queue, if that is known.
    pub fn wait(&self, session: &Session) -> Option<Duration> {
        self.has_turn(session)
            .then_some(Duration::ZERO)
            .or(self.wait)
    }

    /// Leaves it alone for this many pauses, each of which grows with the time waited.
    pub fn pause(&mut self, pauses: u32, session: &mut Session) {
        let pause = session.patience() + session.now / 3;
        self.refused_until = Some(session.now + session.jitter(pause * pauses));
    }

    pub fn has_turn(&self, session: &Session) -> bool {
        self.carrier == Carrier::Pull && session.now < self.turn_ends
    }

    pub fn is_proved(&self) -> bool {
        self.proved_bytes_per_s > 0.0
    }

    pub fn has_failed(&self) -> bool {
        self.lates > 0 || self.refused_until.is_some()
    }
}

impl Offer {
    pub fn new(head: &Head, blocks: Option<(Subject, Blocks)>) -> Self {
        Self {
            period: head.period,
            length: head.length,
            blocks,
            ..Self::default()
        }
    }

    pub fn add_holder(&mut self, source: SourceId) -> &mut Holder {
        let place = self.place_of(source).unwrap_or_else(|| {
            self.holders.push(Holder {
                source,
                ..Holder::default()
            });
            self.holders.len() - 1
        });
        &mut self.holders[place]
    }

    pub fn place_of(&self, source: SourceId) -> Option<usize> {
        self.holders.iter().position(|it| it.source == source)
    }

    pub fn holder(&mut self, source: SourceId) -> Option<&mut Holder> {
        self.holders.iter_mut().find(|it| it.source == source)
    }

    pub fn vouchers(&self) -> impl Iterator<Item = SourceId> {
        (self.holders.iter().filter(|it| it.vouches)).map(|it| it.source)
    }

    /// Those that may show whether the client's own link is slow. One that refuses or stalls can't.
    pub fn useful_vouchers(&self) -> impl Iterator<Item = SourceId> {
        let is_useful =
            |it: &&Holder| it.vouches && (!it.has_failed() || it.sent_bytes > FIRST_BYTES.into());
        self.holders.iter().filter(is_useful).map(|it| it.source)
    }

    pub fn is_voucher(&self, source: SourceId) -> bool {
        self.vouchers().any(|it| it == source)
    }

    /// Whether it is a snapshot that no hinted cache helps with.
    pub fn lacks_hints(&self) -> bool {
        matches!(self.blocks, Some((Subject::Snapshot { .. }, _)))
            && self.holders.iter().all(|it| it.vouches)
    }

    pub fn fetches_of(&self, source: SourceId) -> impl Iterator<Item = &Fetch> {
        self.fetches.iter().filter(move |it| it.source == source)
    }

    /// The missing blocks that nobody is being asked for.
    pub fn unasked(&self) -> BlockSet {
        (self.fetches.iter()).fold(self.missing(), |set, it| set & !it.blocks)
    }

    pub fn missing(&self) -> BlockSet {
        self.blocks.as_ref().map_or(1, |(_, blocks)| blocks.missing)
    }

    pub fn bytes_of(&self, set: BlockSet) -> u64 {
        match &self.blocks {
            Some((_, blocks)) => blocks.bytes_of(set),
            None => self.length.unwrap_or(MAX_UPDATE_BYTES as u64),
        }
    }

    /// Whether its length is known, and more than may be read.
    pub fn is_outsized(&self, session: &Session) -> bool {
        let form = self.blocks.as_ref().map(|(_, it)| it.outline.form);
        let counted = counted_bytes(self.length.unwrap_or(0), form.unwrap_or_default());
        counted > session.limit.wire_bytes() as u64
    }

    /// How many bytes are still to come.
    pub fn left_bytes(&self) -> u64 {
        let begun = self.fetches.iter().map(|fetch| fetch.whole.len() as u64);
        (self.bytes_of(self.missing())).saturating_sub(begun.max().unwrap_or(0))
    }

    /// Whether asking its holders could still give an update.
    pub fn is_alive(&self) -> bool {
        !self.holders.is_empty() && self.missing() != 0
    }

    /// Whether all that is under way is a second try at holders that have refused or been late.
    pub fn rests_on_failures(&self) -> bool {
        let is_asked =
            |it: &&Holder| self.fetches.is_empty() || self.fetches_of(it.source).next().is_some();
        self.holders.iter().filter(is_asked).all(Holder::has_failed)
    }

    pub fn owns(&self, id: LinkId) -> bool {
        self.fetches.iter().any(|fetch| fetch.link == id)
            || self.holders.iter().any(|holder| holder.link == Some(id))
    }

    /// The update, once all of it has come. If it is refused, another source's tail may follow.
    pub fn take_delivery(&mut self) -> Option<Delivery> {
        let Some((_, blocks)) = &mut self.blocks else {
            return self.whole.take();
        };
        let (source, way, tail) = self.tails.pop_if(|_| blocks.missing == 0)?;
        Some(Delivery {
            source,
            way,
            period: self.period,
            update: blocks.join(&tail),
            arrivals: blocks.arrivals().collect(),
            suspects: self.suspects.clone(),
        })
    }

    /// A holder is given up for a failure, unless it had made progress, another way remains, or it may
    /// be restarting.
    pub fn handle_failure(
        &mut self,
        id: LinkId,
        source: SourceId,
        offence: Offence,
        session: &mut Session,
    ) {
        let has_delivered = (self.fetches.iter()).any(|it| it.link == id && it.has_delivered);
        self.close_fetches(session, |fetch| fetch.link == id);
        // Whether the path drops pulled bytes is found out at a voucher, and not at each hinted cache.
        let has_stalled =
            |it: &Holder| it.carrier == Carrier::Pull && matches!(offence, Offence::Slow(_));
        let tries_stream =
            |it: &&mut Holder| it.link == Some(id) && (it.vouches || !has_stalled(it));
        if let Some(holder) = self.holder(source).filter(tries_stream) {
            (holder.carrier, holder.link) = (Carrier::Stream, None);
            session.links.close(id);
        } else if has_delivered || self.await_restart(source, &offence, session) {
            session.record(source, offence);
        } else {
            self.blame(source, offence, session);
        }
    }

    /// Pauses a holder that can't be reached, and returns whether it did. It gets as long as a silent one
    /// does, since the client may show itself to few others. It is tried by pull, which costs it least.
    fn await_restart(
        &mut self,
        source: SourceId,
        offence: &Offence,
        session: &mut Session,
    ) -> bool {
        let is_down = matches!(offence, Offence::Http(HttpError::Connect(_)));
        let can_pull = session.links.datagram_answered && self.blocks.is_some();
        let Some(holder) = self.holder(source).filter(|_| is_down && can_pull) else {
            return false;
        };
        (holder.carrier, holder.is_silent) = (Carrier::Pull, true);
        holder.pause(1, session);
        let since = *holder.down_since.get_or_insert(session.now);
        session.now < since + session.job.policy.silence_limit
    }

    /// Dismisses `source` for a fault.
    pub fn blame(&mut self, source: SourceId, offence: Offence, session: &mut Session) {
        // A liar can hint at any server and have it fail at an update that doesn't exist. That must
        // not cost a guard or a witness its turn.
        let server = &session.roster[source].server.endpoint;
        match self.is_voucher(source) || !session.roster.is_own_choice(server) {
            true => session.blame(source, offence),
            false => session.record(source, offence),
        }
        self.dismiss(source, session);
    }

    /// Asks `source` for no more of this update.
    pub fn dismiss(&mut self, source: SourceId, session: &mut Session) {
        self.close_fetches(session, |fetch| fetch.source == source);
        for holder in self.holders.extract_if(.., |it| it.source == source) {
            holder.link.inspect(|link| session.links.close(*link));
        }
    }

    /// Takes back all that `source` said of this update.
    pub fn retract(&mut self, source: SourceId, session: &mut Session) {
        self.describers.retain(|it| *it != source);
        self.tails.retain(|(from, ..)| *from != source);
        self.hints.retain(|(_, from)| *from != source);
        self.dismiss(source, session);
        while let Some(holder) = self.holders.first().filter(|_| self.describers.is_empty()) {
            self.dismiss(holder.source, session);
        }
    }

    /// Sets the offer aside. Its checked blocks stay.
    pub fn stop(&mut self, session: &mut Session) {
        for index in (0..self.fetches.len()).rev() {
            self.abandon(index, BlockSet::MAX, session);
        }
        (self.started, self.flow, self.has_lost) = (None, None, true);
    }

    /// As [`withdraw`](Self::withdraw), and reports a request that was late.
    pub fn abandon(&mut self, index: usize, set: BlockSet, session: &mut Session) {
        let fetch = &self.fetches[index];
        if fetch.was_late && fetch.blocks & !set == 0 {
            session.record(fetch.source, Offence::Slow(session.now - fetch.asked));
        }
        self.withdraw(index, set, session);
    }

    pub fn close_fetches(&mut self, session: &mut Session, unwanted: impl Fn(&Fetch) -> bool) {
        for index in (0..self.fetches.len()).rev() {
            if unwanted(&self.fetches[index]) {
                self.withdraw(index, BlockSet::MAX, session);
            }
        }
    }

    /// Takes these blocks back from a fetch, and closes it if it is left with none that is missing.
    /// A stream can't skip any, so it goes on as it was.
    pub fn withdraw(&mut self, index: usize, set: BlockSet, session: &mut Session) {
        let source = self.fetches[index].source;
        let (missing, fetch) = (self.missing(), &self.fetches[index]);
        let (id, is_done) = (fetch.link, fetch.blocks & missing & !set == 0);
        let set = fetch.blocks & if is_done { BlockSet::MAX } else { set };
        let others = self.fetches_of(source).filter(|it| it.link != id);
        let in_use = others.fold(0, |set, other| set | other.blocks);
        let fetch = &mut self.fetches[index];
        if let Some((_, blocks)) = &mut self.blocks
            && (is_done || fetch.carrier == Carrier::Pull)
        {
            blocks.forget_drafts(source, set & !in_use);
            fetch.blocks &= !set;
            fetch.length = fetch.received_bytes + blocks.bytes_of(fetch.blocks & missing);
            if fetch.carrier == Carrier::Pull {
                (blocks.ranges(set))
                    .for_each(|range| session.links.push(Action::Withdraw { id, range }));
            }
        }
        if is_done && self.fetches.remove(index).carrier == Carrier::Stream {
            session.links.close(id);
        }
    }
}
