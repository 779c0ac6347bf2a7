//! The real [`Receiver`]: rebuilds documents from updates and verifies them.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use lanternway_codec::{DecodeError, decode_held_within, decode_map_head, split_steps};
use lanternway_format::{
    AnyDocument, DocumentId, LeanDocument, Period, Trust, Verified, VerifyError,
};
use lanternway_net::time::Instant;
use lanternway_net::wire::MAX_PROMISE;
use serde::Serialize;

use crate::holding::OnlyMap;
use crate::{Client, lease::Lease};
use lanternway_download::{Outsized, Prefix, Receiver, Rejection};

/// A document that a cache already has in use is waited for, if it is valid as soon as this.
pub(crate) const MAX_WAIT_FOR_VALIDITY: Duration = Duration::from_secs(5);

/// How a document reached the client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Via {
    /// Nothing new came.
    #[default]
    Unchanged,
    /// As changes to a document that was held.
    Delta,
    /// Whole.
    Snapshot,
}

/// Which of an update's deltas one is. Most updates have only the last.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    First,
    Last,
}

pub(crate) struct Assembler<'a> {
    /// Gets each newer document as soon as it is verified, since the download may go on for long.
    pub client: &'a Client,
    pub lease: &'a Lease,
    pub trust: Trust,
    pub base: Option<LeanDocument>,
    pub may_ask_for_map: bool,
    /// Whether that brought a map to a client of whole lists, which must then ask again.
    pub needs_whole: bool,
    pub newest: Option<Period>,
    /// The list in use, if that is what a client that holds the next one is after.
    pub parent: Option<DocumentId>,
    pub wanted: Period,
    /// When the download began, by a clock that stands still while the machine sleeps.
    pub began: Instant,
    /// The period of a long update that was begun when it was the wanted one. However late that ends, its list
    /// is no server's choice, and is a base.
    pub resumed: Option<Period>,
    /// How the newest document came.
    pub via: Via,
    /// The documents that are set aside until the download ends, and how each came.
    pub premature: Vec<(LeanDocument, Via)>,
    /// The latest document that was left because we [doubt](Trust::doubts) it.
    pub doubted: Option<Period>,
    pub was_misfit: bool,
}

impl<'a> Assembler<'a> {
    /// For a download that starts from what the client holds now.
    pub fn new(client: &'a Client, wanted: Period, lease: &'a Lease) -> Self {
        let (held, holding) = (&mut *client.held(), &client.0.settings.holding);
        if held.lists.newest_period() >= Some(client.schedule().period_at(client.now())) {
            held.name_newest();
        }
        let parent = client.wanted_parent(held);
        let (base, newest) = match parent {
            Some(_) => (None, held.lists.current_period()),
            None => (held.base().cloned(), held.lists.newest_period()),
        };
        Self {
            began: Instant::now(),
            resumed: None,
            client,
            lease,
            trust: held.trust.clone(),
            base,
            may_ask_for_map: holding.starts_with_map(),
            needs_whole: false,
            newest: newest.max(holding.passed()),
            parent,
            wanted,
            via: Via::Unchanged,
            premature: Vec::new(),
            doubted: None,
            was_misfit: false,
        }
    }

    /// Holds a verified document, sets it aside or leaves it. Returns its period.
    pub fn take(&mut self, document: LeanDocument, via: Via) -> Period {
        let period = document.period();
        if via == Via::Delta {
            // Whoever made this delta holds the same base.
            self.client.held().take_mirrors_dispute();
        }
        if Some(period) <= self.newest || self.is_premature(period) {
            return period;
        }
        // Its server isn't to blame: after an outage that outlasts the keys, the true list looks the same.
        if self.trust.doubts(&document, self.client.now()) {
            self.doubted = self.doubted.max(Some(period));
            return period;
        }
        let Some(document) = self.client.0.settings.holding.keep(document) else {
            self.needs_whole = true;
            self.lease.handle_update();
            return period;
        };
        if self.must_wait(&document) {
            self.premature.push((document, via));
            return period;
        }
        self.trust.learn(&document);
        self.lease.handle_update();
        (self.newest, self.via) = (Some(period), via);
        let is_stale = period < self.wanted
            || self
                .client
                .is_overtaken(period, self.wanted, self.began.elapsed());
        if is_stale && self.parent.is_none() && Some(period) != self.resumed {
            self.client.held().keep_base();
        }
        // A start that outlived its purpose would only be a mark for whoever sent it.
        let is_done = |it: &mut Prefix| period >= it.goal.map_or(self.wanted, |it| it.period);
        self.client.held().prefix.take_if(is_done);
        self.client.adopt(document);
        // The save at the end of the download reports any failure.
        self.client.start_save();
        period
    }

    fn rebuild(
        &mut self,
        base: Option<&LeanDocument>,
        delta: &[u8],
        limit_bytes: usize,
        step: Step,
    ) -> Result<LeanDocument, Rejection> {
        let (from, base) = (lanternway_codec::peek(delta)?.base, base.map(|it| &**it));
        let head = decode_map_head(base, delta);
        if let Ok(Some(head)) = &head {
            let proves_keys = (self.verify(head.clone(), step)?.unverified_body()).proves_keys();
            if !(self.may_ask_for_map && (proves_keys || step == Step::First)) {
                return Err(OnlyMap.into());
            }
        }
        let decoded = head.and_then(|_| decode_held_within(base, delta, limit_bytes));
        // No base accounts for a broken frame.
        self.was_misfit = decoded.is_err()
            && (self.base.as_ref()).is_some_and(|base| Some(base.period()) == from)
            && base.map(|it| it.period()) == from
            && lanternway_codec::lean_part(delta).is_ok_and(|it| it.len() == delta.len());
        match decoded {
            Err(DecodeError::DocumentTooLarge) => Err(Outsized.into()),
            document => Ok(self.verify(document?, step)?),
        }
    }

    fn verify<D: AnyDocument>(&self, document: D, step: Step) -> Result<Verified<D>, VerifyError> {
        let (period, digest) = (document.unverified_body().period, document.digest());
        // The next list vouches for its parent, whatever it has since said of that one's signers. And
        // the client learns nothing from a list that it only passes through.
        match step == Step::First || Some(DocumentId { period, digest }) == self.parent {
            true => Trust::new(self.trust.network().clone()).verify(document),
            false => self.trust.verify(document),
        }
    }

    /// Holding a document shuts out all earlier ones. So one that isn't in use yet must wait, if it
    /// shows that the client has missed one, or if only wrong clocks can account for it.
    fn must_wait(&self, document: &LeanDocument) -> bool {
        let body = document.body();
        let missed = body.parent.map(|parent| parent.period) > self.newest;
        self.client.judge().is_far_ahead(body.period, self.wanted)
            || missed
                && self.newest < Some(self.wanted)
                && body.period > self.wanted
                && body.valid_after > self.client.now() + MAX_WAIT_FOR_VALIDITY
    }
}

impl Receiver for Assembler<'_> {
    fn check(&mut self, update: &Bytes, limit_bytes: usize) -> Result<Period, Rejection> {
        // The list is about to need that memory.
        let start = (self.client.held().prefix).take_if(|start| update.starts_with(&start.bytes));
        self.resumed = start.and_then(|it| Some(it.goal?.period)).or(self.resumed);
        self.was_misfit = false;
        let base = self.base.clone();
        let (via, document) = match split_steps(update)? {
            None => {
                let from = lanternway_codec::peek(update)?.base;
                let document = self.rebuild(base.as_ref(), update, limit_bytes, Step::Last)?;
                (from.map_or(Via::Snapshot, |_| Via::Delta), document)
            }
            Some([first, last]) => {
                let between = self.rebuild(base.as_ref(), &first, limit_bytes, Step::First)?;
                let document = self.rebuild(Some(&between), &last, limit_bytes, Step::Last)?;
                (Via::Delta, document)
            }
        };
        Ok(self.take(document, via))
    }

    /// A client that waits in a cache's line is getting through.
    fn note_answer(&mut self) {
        self.lease
            .renew_once(MAX_PROMISE + self.client.0.settings.policy.silence_limit);
        self.client.turns().handle_answer();
    }

    fn was_misfit(&self) -> bool {
        self.was_misfit
    }

    fn is_premature(&self, period: Period) -> bool {
        let mut aside = self.premature.iter();
        aside.any(|(document, _)| document.period() == period)
    }
}

impl fmt::Display for Via {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Unchanged => "unchanged",
            Self::Delta => "delta",
            Self::Snapshot => "snapshot",
        })
    }
}
