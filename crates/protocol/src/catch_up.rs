//! After every start: learn the newest document and the certified uploads from a quorum.
//!
//! An authority that stamped an upload must name it in its votes (promise 3). Its disk may have
//! come back from a backup, and nothing on a disk proves that it is current. So this runs at every
//! start, whatever the disk holds, and the authority neither votes nor stamps until it is done.
//!
//! A peer counts only once we hold what it named. A liar that names things which don't exist
//! therefore never counts, and delays us only by a short wait.
//!
//! Our vote will name all that we recover, so all of it must have spread by the cut. What more peers
//! name than there are liars is spreading already. Of the rest we take from each peer one share.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Digest, DocumentId, MAX_ENTRIES, Period, PublicKey, SignedDescriptor};

use crate::{
    Certified, Message,
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Dated, Item},
    offence::{Offence, require},
    uploads::{Backlog, Holdings, Lacking, Rate},
};

pub(crate) struct CatchUp {
    nonce: u64,
    answers: BTreeMap<PublicKey, Answer>,
    namers: Namers,
    ask_again: Duration,
    /// When we first asked.
    began: Option<Duration>,
    /// Since when the peers that we have caught up with make a quorum with us.
    enough_since: Option<Duration>,
}

#[derive(Default)]
struct Answer {
    newest: Period,
    lacking: Lacking<Dated>,
    /// When it last gave us something.
    heard: Duration,
    /// What we have taken on the word of this peer and too few others.
    share: Backlog,
    is_share_spent: bool,
}

/// For each upload that we lacked, a bit for each seat whose latest answer names it.
#[derive(Default)]
struct Namers(BTreeMap<Digest, u32>);

impl Namers {
    /// Whether an honest peer is among them.
    fn vouch_for(&self, cx: &Context, descriptor: &Digest) -> bool {
        (self.0.get(descriptor)).is_some_and(|it| it.count_ones() as usize > cx.committee.liars())
    }
}

impl CatchUp {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            answers: BTreeMap::new(),
            namers: Namers::default(),
            ask_again: Duration::ZERO,
            began: None,
            enough_since: None,
        }
    }

    pub fn ask(&self, effects: &mut Effects, peer: PublicKey) {
        effects.send(peer, Message::CatchUp { nonce: self.nonce });
    }

    pub fn handle_holdings(
        &mut self,
        cx: &Context,
        held: &Holdings,
        from: PublicKey,
        nonce: u64,
        newest: Option<DocumentId>,
        mut uploads: Vec<Dated>,
    ) -> Result<(), Offence> {
        require(
            uploads.len() <= 2 * MAX_ENTRIES,
            Offence::TooManyCertificates(uploads.len()),
        )?;
        // An answer to an earlier run would lack whatever was stamped since.
        let Some(seat) = cx.committee.seat_of(&from).filter(|_| nonce == self.nonce) else {
            return Ok(());
        };
        uploads.retain(|upload| !held.has_stamped(*upload));
        if self.answers.contains_key(&from) {
            self.namers.0.retain(|_, seats| {
                *seats &= !(1 << seat.0);
                *seats != 0
            });
        }
        for upload in &uploads {
            *self.namers.0.entry(upload.descriptor).or_default() |= 1 << seat.0;
        }
        let answer = self.answers.entry(from).or_default();
        answer.newest = newest.map_or(Period(0), |id| id.period);
        answer.lacking = Lacking::default();
        answer.lacking.extend(uploads);
        answer.heard = cx.now.monotonic;
        Ok(())
    }

    /// Takes descriptors that a peer has given us in a good certificate. Returns those to recover.
    pub fn handle_uploads<'a>(
        &mut self,
        cx: &Context,
        from: PublicKey,
        certified: &Certified,
        descriptors: &[&'a SignedDescriptor],
    ) -> Vec<&'a SignedDescriptor> {
        let Some(answer) = self.answers.get_mut(&from) else {
            return Vec::new();
        };
        answer.heard = cx.now.monotonic;
        let (mut recovered, doubtful): (Vec<_>, Vec<_>) = (descriptors.iter().copied())
            .filter(|each| self.namers.0.contains_key(&each.digest()))
            .partition(|each| self.namers.vouch_for(cx, &each.digest()));
        let bytes = certified.bytes_of(doubtful.iter().copied());
        let sending_time = Rate::of_an_origin(cx).time_for(bytes);
        if sending_time <= answer.share.room(cx) {
            answer.share.add(cx.now.monotonic, sending_time);
            recovered.extend(doubtful);
        } else {
            answer.is_share_spent = true;
        }
        recovered
    }

    /// Returns whether it has caught up.
    ///
    /// A member that `is_joining` takes over its predecessor's stamps. Its peers answer only once
    /// their own clocks have seated it, so it gives the slowest clock time to get there.
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        held: &Holdings,
        fetcher: &mut Fetcher,
        is_joining: bool,
    ) -> bool {
        let began = *self.began.get_or_insert(cx.now.monotonic);
        let asking = effects.every(&mut self.ask_again, cx.timing.resend);
        let (mut complete, mut partial, mut silent) = (0, 0, 0);
        // Sooner, we would spend the first peers' shares on what the others are about to name too.
        let has_enough_answers = self.answers.len() >= cx.enough_peers();
        for peer in cx.peers() {
            let Some(answer) = self.answers.get_mut(&peer) else {
                silent += 1;
                if asking {
                    self.ask(effects, peer);
                }
                continue;
            };
            // We fetch its certificates only once we have a document as new as its own. Before that,
            // they may look too far ahead, or be of a committee that we don't know.
            if answer.newest <= cx.newest_period() {
                let lacking = answer.lacking.next(|upload| {
                    !held.has_stamped(*upload)
                        && (!answer.is_share_spent || self.namers.vouch_for(cx, &upload.descriptor))
                });
                if lacking.is_empty() {
                    complete += 1;
                    continue;
                }
                for upload in lacking.iter().filter(|_| has_enough_answers) {
                    fetcher.want(cx, effects, Item::Descriptor(*upload), peer);
                }
            }
            partial += 1;
            // The peer may have dropped what it named. That is likely if a document has come since.
            let patience = match answer.newest < cx.newest_period() && answer.newest > Period(0) {
                true => cx.timing.resend,
                false => cx.timing.view * 2,
            };
            if asking && answer.heard + patience <= cx.now.monotonic {
                self.ask(effects, peer);
            }
        }
        // Waiting for more than a quorum would stop publication with three down (promise 2).
        if complete < cx.enough_peers() {
            return false;
        }
        // But a peer that is about to answer may be the last holder of an upload that we stamped.
        // So one that has answered gets a view's time to deliver, and a silent one gets a grace.
        let since = *self.enough_since.get_or_insert(cx.now.monotonic);
        let slowest = began + cx.network().schedule().skew() + cx.timing.resend + cx.timing.grace;
        let has_heard_all = partial + silent == 0;
        (partial == 0 || effects.wait_until(since + cx.timing.view))
            && (silent == 0 || effects.wait_until(since + cx.timing.grace))
            && (!is_joining || has_heard_all || effects.wait_until(slowest))
    }
}
