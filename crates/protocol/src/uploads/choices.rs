//! When each relay chose what is listed of it, or may yet be.
//!
//! The merge lists the highest revision. But two machines with one key number theirs apart, and a descriptor that got
//! no receipt can be posted again or [renewed](super::reposter). So it is refused once we know of a lower revision that
//! was signed after it. Four honest authorities accepted whatever has a receipt, and they leave no quorum.
//! A seat that has lost its disk or changed hands [gets its choices back](recollection) from its peers.

mod pages;
mod recollection;

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{
    Digest, Height, MAX_BATCH_LEAD, SignedDescriptor, Timestamp, admission::MAX_DATE_ERROR,
};
use lanternway_merge::is_expired;
use serde::{Deserialize, Serialize};

use super::revisions::{self, Key};
use crate::{
    Stored, UploadError,
    context::Context,
    effects::Effects,
    records::{self, CHOICE, RECOLLECTION, Record, StartError},
};
use recollection::Recollection;

pub(crate) struct Choices {
    /// The digest in each key is that of the profile, which a relay may sign under any number of dates.
    all: BTreeMap<Key, Choice>,
    recollection: Option<Recollection>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Choice {
    /// The latest of those dates.
    published: Timestamp,
    /// When that first came, if it was earlier. A clock that was fast must not bar its relay's next upload.
    signed_by: Timestamp,
    /// No batch of it that we know of has a greater height.
    height: Height,
    /// The latest of those dates that we have the relay's signature for, and that upload. A certificate has none.
    signed: Option<(Timestamp, Bytes)>,
    /// Whether the entry of its revision was found to have this very profile.
    #[serde(skip)]
    is_listed: bool,
}

impl Choice {
    fn proof(&self) -> Option<Bytes> {
        Some(self.signed.as_ref()?.1.clone())
    }
}

impl Choices {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let all = records::read_all::<(Key, Choice)>(stored, CHOICE)?;
        Ok(Self {
            all: all.into_iter().map(|(_, it)| it).collect(),
            recollection: records::read(stored, RECOLLECTION)?,
        })
    }

    /// Takes a descriptor that its relay is known to have signed, from a batch of this height.
    pub fn note(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        height: Height,
    ) {
        let published = descriptor.descriptor().published;
        // Liars could renew one for ever and never have it listed, to bar a late upload.
        if cx.now.wall.since(published) > MAX_DATE_ERROR {
            return;
        }
        self.update(effects, descriptor, height, |choice| {
            if published > choice.published {
                (choice.published, choice.signed_by) = (published, published.min(cx.now.wall));
            } else if published < choice.published && published <= cx.now.wall {
                // The later date was from a fast clock.
                choice.signed_by = choice.signed_by.max(published);
            }
        });
    }

    fn update(
        &mut self,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        height: Height,
        date: impl FnOnce(&mut Choice),
    ) {
        let (key, published) = (key(descriptor), descriptor.descriptor().published);
        let choice = self.all.entry(key).or_default();
        let before = choice.clone();
        choice.height = choice.height.max(height);
        date(choice);
        if descriptor.has_signature() && choice.signed.as_ref().is_none_or(|it| it.0 < published) {
            choice.signed = Some((published, Bytes::copy_from_slice(descriptor.bytes())));
        }
        if *choice != before {
            effects.store(record(&key), &(key, &*choice));
        }
    }

    /// Refuses a descriptor if a lower revision was signed after it.
    pub fn check(&self, cx: &Context, descriptor: &SignedDescriptor) -> Result<(), UploadError> {
        let published = descriptor.descriptor().published;
        let later = (self.below(descriptor))
            .filter(|(_, it)| published < it.signed_by && it.signed_by <= cx.now.wall);
        match later.max_by_key(|(_, it)| it.signed_by) {
            Some((key, choice)) => Err(UploadError::Predates {
                known: key.1,
                signed_by: choice.signed_by,
                proof: choice.proof(),
            }),
            None => Ok(()),
        }
    }

    /// Whether a lower revision came well after a batch of this descriptor, and is dated no earlier. [`Self::check`] lets
    /// such a descriptor pass, since a clock that was fast, or is behind the last upload, may have signed it just now.
    pub fn came_after(&self, descriptor: &SignedDescriptor, batch: Height) -> bool {
        self.below(descriptor).any(|(_, it)| {
            descriptor.descriptor().published <= it.published
                && batch.after(MAX_BATCH_LEAD) < it.height
        })
    }

    fn below(&self, descriptor: &SignedDescriptor) -> impl Iterator<Item = (&Key, &Choice)> {
        let (relay, revision, _) = revisions::key(descriptor);
        (self.all.range(revisions::span(relay, 0, revision)))
            .filter(move |(key, _)| key.1 < revision)
    }

    /// Forgets what can't be listed any more, and dates anew what our own clock dated while it was fast.
    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects) {
        // We accept only while peers agree with our clock. So unless that period is void, the clock is slow now.
        let was_fast = |at| {
            let round = cx.network().schedule().round_at(at);
            at > cx.now.wall
                && [round, round.next()]
                    .iter()
                    .any(|it| cx.network().is_void(*it))
        };
        for (key, choice) in (self.all.iter_mut()).filter(|(_, it)| was_fast(it.signed_by)) {
            (choice.published, choice.signed_by) = (cx.now.wall, cx.now.wall);
            choice.signed = None;
            effects.store(record(key), &(key, choice));
        }
        let Some(body) = cx.newest_body() else { return };
        let is_over = |&(relay, revision, profile): &Key, choice: &mut Choice| {
            let entry = body
                .find(relay)
                .filter(|it| it.profile.revision == revision);
            choice.is_listed = entry
                .is_some_and(|it| choice.is_listed || Digest::of_value(&it.profile) == profile);
            !choice.is_listed && is_expired(choice.height, body.height)
        };
        for (key, _) in self.all.extract_if(.., is_over) {
            effects.forget(record(&key));
        }
    }
}

fn key(descriptor: &SignedDescriptor) -> Key {
    let (relay, revision, _) = revisions::key(descriptor);
    (relay, revision, Digest::of_value(descriptor.profile()))
}

fn record(key: &Key) -> Record {
    CHOICE.of(key.2)
}
