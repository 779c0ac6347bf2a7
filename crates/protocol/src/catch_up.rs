//! After every start: learn the newest document and the certified uploads from a quorum.
//!
//! An authority that stamped an upload must name it in its votes (promise 3). Its disk may have
//! come back from a backup, and nothing on a disk proves that it is current. So this runs at every
//! start, whatever the disk holds, and the authority neither votes nor stamps until it is done.
//!
//! A peer counts only once we hold all that it named. A liar that names things which don't exist
//! therefore never counts, and delays us only by a short wait.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_format::{Digest, DocumentId, MAX_ENTRIES, Period, PublicKey};

use crate::{
    Message,
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    message::{Dated, Item},
    offence::{Offence, require},
    uploads::Holdings,
};

/// How many uploads are wanted from one peer at a time. Each tick goes through them all.
const UPLOADS_AT_ONCE: usize = 256;

pub(crate) struct CatchUp {
    nonce: u64,
    answers: BTreeMap<PublicKey, Answer>,
    ask_again: Duration,
    /// When we first asked.
    began: Option<Duration>,
    /// Since when the peers that we have caught up with make a quorum with us.
    enough_since: Option<Duration>,
}

struct Answer {
    newest: Period,
    missing: BTreeSet<Dated>,
    /// When to ask anew, since the peer may have dropped what it named.
    stale: Duration,
}

impl Answer {
    /// Peers name much the same uploads. Each is asked from its own place among the digests, so
    /// that they send different ones.
    fn next_missing(&self, place: usize, places: usize) -> impl Iterator<Item = Dated> {
        let descriptor = Digest([(256 * place / places) as u8; 32]);
        let start = self.missing.first().map(|first| Dated {
            descriptor,
            ..*first
        });
        let around = |start| {
            self.missing
                .range(start..)
                .chain(self.missing.range(..start))
        };
        start
            .into_iter()
            .flat_map(around)
            .take(UPLOADS_AT_ONCE)
            .copied()
    }
}

impl CatchUp {
    pub fn new(nonce: u64) -> Self {
        Self {
            nonce,
            answers: BTreeMap::new(),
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
        uploads: Vec<Dated>,
    ) -> Result<(), Offence> {
        require(
            uploads.len() <= 2 * MAX_ENTRIES,
            Offence::TooManyCertificates(uploads.len()),
        )?;
        // An answer to an earlier run would lack whatever was stamped since.
        if nonce == self.nonce {
            let missing = uploads
                .into_iter()
                .filter(|upload| !held.has_stamped(*upload))
                .collect();
            let newest = newest.map_or(Period(0), |id| id.period);
            self.answers.insert(
                from,
                Answer {
                    newest,
                    missing,
                    stale: cx.after(cx.timing.view * 2),
                },
            );
        }
        Ok(())
    }

    /// Takes a descriptor in a certificate of this date. Returns whether a peer had named it.
    pub fn handle_upload(&mut self, got: Dated) -> bool {
        let is_met = |named: &Dated| got.date.outlasts(named.date);
        let answers = self.answers.values_mut();
        let met = answers.map(|answer| answer.missing.extract_if(got.and_older(), is_met).count());
        met.sum::<usize>() > 0
    }

    /// Returns whether it has caught up.
    ///
    /// A member that `is_joining` takes over its predecessor's stamps. Its peers answer only once
    /// their own clocks have seated it, so it gives the slowest clock time to get there.
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        fetcher: &mut Fetcher,
        is_joining: bool,
    ) -> bool {
        let began = *self.began.get_or_insert(cx.now.monotonic);
        let asking = effects.every(&mut self.ask_again, cx.timing.resend);
        let (mut complete, mut partial, mut silent) = (0, 0, 0);
        let peers = cx.peers();
        for (place, &peer) in peers.iter().enumerate() {
            match self.answers.get(&peer) {
                Some(answer)
                    if answer.missing.is_empty() && answer.newest <= cx.newest_period() =>
                {
                    complete += 1
                }
                Some(answer) => {
                    partial += 1;
                    // We fetch its certificates only once we have a document as new as its own.
                    // Before that, they may look too far ahead, or be of a committee that we don't
                    // know.
                    if answer.newest <= cx.newest_period() {
                        for upload in answer.next_missing(place, peers.len()) {
                            fetcher.want(cx, effects, Item::Descriptor(upload), peer);
                        }
                    }
                    if asking && answer.stale <= cx.now.monotonic {
                        self.ask(effects, peer);
                    }
                }
                None => {
                    silent += 1;
                    if asking {
                        self.ask(effects, peer);
                    }
                }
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
