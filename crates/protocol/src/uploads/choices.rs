//! When each relay chose what is listed of it, or may yet be.
//!
//! The merge lists the highest revision. But two machines with one key number theirs apart, and a descriptor that got
//! no receipt can be posted again or [renewed](super::reposter). So it is refused once we know of a lower revision that
//! was signed after it. Four honest authorities accepted whatever has a receipt, and they leave no quorum.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Height, SignedDescriptor, Timestamp, admission::MAX_DATE_ERROR};
use lanternway_merge::is_expired;
use serde::{Deserialize, Serialize};

use super::revisions::{self, Key};
use crate::{
    Stored,
    context::Context,
    effects::Effects,
    records::{self, CHOICE, Record, StartError},
};

/// The digest in each key is that of the profile, which a relay may sign under any number of dates.
pub(super) struct Choices(BTreeMap<Key, Choice>);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Choice {
    /// The latest of those dates.
    published: Timestamp,
    /// When that first came, if it was earlier. A clock that was fast must not bar its relay's next upload.
    signed_by: Timestamp,
    /// No batch of it that we know of has a greater height.
    height: Height,
    /// Whether the entry of its revision was found to have this very profile.
    #[serde(skip)]
    is_listed: bool,
}

impl Choices {
    pub fn restore(stored: &Stored) -> Result<Self, StartError> {
        let all = records::read_all::<(Key, Choice)>(stored, CHOICE)?;
        Ok(Self(all.into_iter().map(|(_, it)| it).collect()))
    }

    /// Takes a descriptor that its relay is known to have signed, from a batch of this height.
    pub fn note(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        height: Height,
    ) {
        let (profile, published) = (descriptor.profile(), descriptor.descriptor().published);
        // Liars could renew one for ever and never have it listed, to bar a late upload.
        if cx.now.wall.since(published) > MAX_DATE_ERROR {
            return;
        }
        let key = (
            profile.identity.id(),
            profile.revision,
            Digest::of_value(profile),
        );
        let choice = self.0.entry(key).or_default();
        let before = *choice;
        choice.height = choice.height.max(height);
        if published > choice.published {
            (choice.published, choice.signed_by) = (published, published.min(cx.now.wall));
        } else if published < choice.published && published <= cx.now.wall {
            // The later date was from a fast clock.
            choice.signed_by = choice.signed_by.max(published);
        }
        if *choice != before {
            effects.store(record(&key), &(key, *choice));
        }
    }

    /// The highest revision below this descriptor's that was signed after it.
    pub fn made_after(&self, cx: &Context, descriptor: &SignedDescriptor) -> Option<u32> {
        let (relay, revision, _) = revisions::key(descriptor);
        let mut lower = (self.0).range(revisions::span(relay, 0, revision.checked_sub(1)?));
        let published = descriptor.descriptor().published;
        let (key, _) =
            lower.rfind(|(_, it)| published < it.signed_by && it.signed_by <= cx.now.wall)?;
        Some(key.1)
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
        for (key, choice) in (self.0.iter_mut()).filter(|(_, it)| was_fast(it.signed_by)) {
            (choice.published, choice.signed_by) = (cx.now.wall, cx.now.wall);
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
        for (key, _) in self.0.extract_if(.., is_over) {
            effects.forget(record(&key));
        }
    }
}

fn record(key: &Key) -> Record {
    CHOICE.of(key.2)
}
