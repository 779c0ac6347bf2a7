//! Finished reply bodies, each built once, and the order in which they are built.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, Write as _};
use std::sync::{Arc, Mutex, OnceLock};

use bytes::Bytes;
use http::HeaderValue;
use lanternway_format::{Digest, Form as Asked, Period};
use lanternway_net::seal::Outline;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::sync::oneshot;

use super::{Content, Padded, Text};

/// Once a document's replies take this much, no more are built unasked. A usual week of 80,000 relays needs
/// half of it, and one in which most relays change would otherwise fill a cache's memory.
pub(super) const AHEAD_BYTES: usize = 200 << 20;

/// Names a reply's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Item {
    pub(crate) target: Period,
    pub(crate) form: Form,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Form {
    /// This and the next are for clients, and leave out the annex.
    Snapshot,
    DeltaFrom(Period),
    /// The same two, of the map.
    MapSnapshot,
    MapDeltaFrom(Period),
    /// For clients that are too far behind for one delta: [two](super::steps), of the list or the map.
    Steps(Period, Asked),
    /// The first of those, after the byte that marks them. It is sent only as their start.
    FirstStep(Period, Asked),
    /// For servers: a delta with its annex, or from no base a snapshot.
    WholeFrom(Option<Period>),
    AnnexFrom(Option<Period>),
    Text,
    AnnexText,
}

/// A body, with the headers that depend on it alone.
pub(crate) struct Finished {
    /// Empty for a text. Of two steps, it has only the signatures.
    pub(crate) bytes: Bytes,
    pub(crate) content: Content,
    pub(crate) etag: HeaderValue,
    pub(crate) period: HeaderValue,
    /// The digest of the document that a client's delta starts from.
    pub(crate) base: Option<Digest>,
    file: OnceLock<File>,
    outline: OnceLock<Outline>,
    /// A client's delta, parted where its signatures begin. Each question needs those of its whole bucket.
    pub(super) split: OnceLock<(Bytes, Bytes)>,
    /// The last outline of a padded delta, for each length of blocks.
    pub(super) padded_outlines: Mutex<Vec<Arc<Outline>>>,
}

#[derive(Default)]
pub(super) struct Replies {
    slots: HashMap<Item, Slot>,
    to_build: BTreeSet<(Urgency, u64, Item)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Requested,
    Expected,
}

/// The `etag` header of a reply with this body.
pub fn etag(body: &[u8]) -> String {
    let tag = Digest::of(body)
        .0
        .first_chunk()
        .copied()
        .map(u64::from_be_bytes);
    format!("\"{:016x}\"", tag.unwrap_or_default())
}

impl Finished {
    pub(crate) fn new(period: Period, bytes: Bytes) -> Arc<Self> {
        Arc::new(Self::hashed(period, bytes))
    }

    /// An update for clients.
    pub(super) fn update(period: Period, bytes: Bytes, base: Option<Digest>) -> Arc<Self> {
        Arc::new(Self {
            base,
            ..Self::hashed(period, bytes)
        })
    }

    /// `text` has the same bytes, and is what is sent.
    pub(super) fn text(period: Period, bytes: Bytes, text: Text) -> Arc<Self> {
        Arc::new(Self {
            content: Content::Text(text.into(), 0..bytes.len()),
            bytes: Bytes::new(),
            ..Self::hashed(period, bytes)
        })
    }

    /// Two steps, which share their `unsigned` bytes with other replies.
    pub(super) fn steps(
        period: Period,
        unsigned: Padded,
        signatures: Bytes,
        base: Option<Digest>,
    ) -> Arc<Self> {
        Arc::new(Self {
            base,
            content: Content::Memory(unsigned),
            ..Self::hashed(period, signatures)
        })
    }

    fn hashed(period: Period, bytes: Bytes) -> Self {
        let etag = etag(&bytes);
        Self {
            content: bytes.clone().into(),
            bytes,
            etag: etag.try_into().expect("hex digits"),
            period: period.0.into(),
            base: None,
            file: OnceLock::new(),
            outline: OnceLock::new(),
            split: OnceLock::new(),
            padded_outlines: Mutex::default(),
        }
    }

    /// The outline of this body, which is the snapshot of `period`.
    pub(crate) fn outline(&self, period: Period) -> &Outline {
        self.outline
            .get_or_init(|| Outline::of(period.0, &self.bytes))
    }

    /// Keeps a file with the same bytes, from which the kernel can send without copying. It is in
    /// memory, since nothing checks what is sent from it.
    pub(super) fn keep_copy(&self) -> io::Result<()> {
        let mut file = File::from(memfd_create("snapshot", MemfdFlags::CLOEXEC)?);
        file.write_all(&self.bytes)?;
        self.file.get_or_init(|| file);
        Ok(())
    }

    /// If `part` is a slice of the body, and there is such a file: it, and where `part` is in it.
    pub(crate) fn locate(&self, part: &[u8]) -> Option<(&File, u64)> {
        let offset = self.bytes.element_offset(part.first()?)?;
        Some((self.file.get()?, offset as u64))
    }
}

impl Form {
    /// Whether it is a client's snapshot.
    pub(crate) fn is_snapshot(self) -> bool {
        matches!(self, Self::Snapshot | Self::MapSnapshot)
    }

    /// Its base, if it is a client's delta.
    pub(super) fn clients_base(self) -> Option<Period> {
        match self {
            Self::DeltaFrom(base)
            | Self::MapDeltaFrom(base)
            | Self::Steps(base, _)
            | Self::FirstStep(base, _) => Some(base),
            _ => None,
        }
    }
}

impl Item {
    /// Smaller for the items that more clients want.
    fn rarity(self) -> u64 {
        match self.form {
            Form::DeltaFrom(base)
            | Form::MapDeltaFrom(base)
            | Form::Steps(base, _)
            | Form::WholeFrom(Some(base))
            | Form::AnnexFrom(Some(base)) => self.target.0.checked_sub(base.0).unwrap_or(u64::MAX),
            _ => 1,
        }
    }
}

impl Replies {
    /// Forgets a text that has been found damaged, so that it is built again.
    pub(super) fn get(&mut self, item: Item) -> Option<Arc<Finished>> {
        let finished = self.slots.get(&item)?.finished.clone()?;
        if matches!(&finished.content, Content::Text(text, _) if text.is_discarded()) {
            self.slots.remove(&item);
            return None;
        }
        Some(finished)
    }

    pub(super) fn is_built(&self, item: Item) -> bool {
        (self.slots.get(&item)).is_some_and(|slot| slot.finished.is_some())
    }

    /// Has `item` built when nothing is requested, unless it is known already.
    pub(super) fn expect(&mut self, item: Item) {
        self.slots.entry(item).or_insert_with(|| {
            self.to_build
                .insert((Urgency::Expected, item.rarity(), item));
            Slot::default()
        });
    }

    /// Has `item` built soon. The channel closes if it can't be.
    pub(super) fn request(&mut self, item: Item) -> oneshot::Receiver<Arc<Finished>> {
        self.expect(item);
        self.hasten(item);
        self.slots.entry(item).or_default().wait()
    }

    /// The same, if it is expected.
    pub(super) fn hasten(&mut self, item: Item) {
        if self
            .to_build
            .remove(&(Urgency::Expected, item.rarity(), item))
        {
            self.to_build
                .insert((Urgency::Requested, item.rarity(), item));
        }
    }

    /// Notes that the caller builds `item`, so that requests only wait for it.
    pub(super) fn reserve(&mut self, item: Item) {
        self.slots.entry(item).or_default();
    }

    pub(super) fn has_request(&self) -> bool {
        matches!(self.to_build.first(), Some((Urgency::Requested, ..)))
    }

    pub(super) fn unbuilt(&self) -> usize {
        self.to_build.len()
    }

    pub(super) fn next_to_build(&mut self) -> Option<Item> {
        loop {
            let (urgency, _, item) = self.to_build.pop_first()?;
            let built_bytes = || self.bytes_of(|other| other.target == item.target);
            if urgency == Urgency::Requested || built_bytes() < AHEAD_BYTES {
                return Some(item);
            }
            self.slots.remove(&item);
        }
    }

    pub(super) fn finish(&mut self, item: Item, finished: Option<Arc<Finished>>) {
        if finished.is_none() {
            self.slots.remove(&item);
        } else if let Some(slot) = self.slots.get_mut(&item) {
            slot.finished = finished;
            slot.tell();
        }
    }

    /// Drops the items that aren't `wanted`. Any that is awaited, or being built, goes at a later call.
    pub(super) fn retain(&mut self, wanted: impl Fn(Item) -> bool) {
        self.to_build.retain(|&(_, _, item)| {
            let is_awaited = (self.slots.get(&item)).is_some_and(Slot::is_awaited);
            let keep = is_awaited || wanted(item);
            if !keep {
                self.slots.remove(&item);
            }
            keep
        });
        self.slots
            .retain(|&item, slot| wanted(item) || slot.finished.is_none());
    }

    /// Leaves out clients' deltas, since which of those are built shows what periods clients hold.
    pub(super) fn bytes(&self) -> usize {
        self.bytes_of(|Item { form, .. }| {
            form.clients_base().is_none() && !matches!(form, Form::AnnexFrom(Some(_)))
        })
    }

    pub(super) fn bytes_of(&self, counts: impl Fn(Item) -> bool) -> usize {
        let length = |slot: &Slot| {
            slot.finished
                .as_ref()
                .map_or(0, |finished| match &finished.content {
                    Content::Memory(_) => finished.bytes.len(),
                    Content::Text(text, _) => text.memory_bytes(),
                    Content::Feed(..) => 0,
                })
        };
        let counted = self.slots.iter().filter(|(item, _)| counts(**item));
        counted.map(|(_, slot)| length(slot)).sum()
    }
}

/// One reply, and who waits for it. They are woken in the order of asking, where a `watch` would draw lots.
#[derive(Default)]
struct Slot {
    finished: Option<Arc<Finished>>,
    waiting: Vec<oneshot::Sender<Arc<Finished>>>,
}

impl Slot {
    fn wait(&mut self) -> oneshot::Receiver<Arc<Finished>> {
        // Those that have left would otherwise pile up behind a slow build.
        if self.waiting.len() == self.waiting.capacity() {
            self.waiting.retain(|it| !it.is_closed());
        }
        let (sender, receiver) = oneshot::channel();
        self.waiting.push(sender);
        self.tell();
        receiver
    }

    fn tell(&mut self) {
        if let Some(finished) = &self.finished {
            for waiter in std::mem::take(&mut self.waiting) {
                let _has_left = waiter.send(finished.clone());
            }
        }
    }

    fn is_awaited(&self) -> bool {
        self.waiting.iter().any(|it| !it.is_closed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_that_is_out_of_use_is_dropped_once_nobody_waits_for_it() {
        let [left, awaited] = [1, 2].map(|base| Item {
            target: Period(3),
            form: Form::DeltaFrom(Period(base)),
        });
        let mut replies = Replies::default();
        drop(replies.request(left));
        let _waiting = replies.request(awaited);
        replies.retain(|_| false);
        assert_eq!(replies.next_to_build(), Some(awaited));
        assert_eq!(replies.next_to_build(), None);
    }

    #[test]
    fn a_build_that_is_hastened_goes_first_and_none_is_ordered_by_that() {
        let [usual, hastened, unexpected] = [8, 2, 1].map(|base| Item {
            target: Period(9),
            form: Form::DeltaFrom(Period(base)),
        });
        let mut replies = Replies::default();
        replies.expect(usual);
        replies.expect(hastened);
        replies.hasten(hastened);
        replies.hasten(unexpected);
        assert_eq!(replies.unbuilt(), 2);
        assert_eq!(replies.next_to_build(), Some(hastened));
    }

    #[test]
    #[should_panic(expected = "it keeps them all")]
    fn a_stranger_who_asks_for_every_delta_does_not_have_them_all_kept() {
        let (mut replies, target) = (Replies::default(), Period(170));
        let delta = Finished::new(target, vec![0; 3 << 20].into());
        for base in 2..170 {
            let form = Form::DeltaFrom(Period(base));
            let _waiting = replies.request(Item { target, form });
            if let Some(item) = replies.next_to_build() {
                replies.finish(item, Some(delta.clone()));
            }
        }
        let most = AHEAD_BYTES + delta.bytes.len();
        assert!(replies.bytes_of(|_| true) <= most, "it keeps them all");
    }

    #[test]
    fn once_a_documents_replies_are_large_only_those_asked_for_are_built() {
        let [large, unasked, asked, of_next] =
            [(9, 8), (9, 7), (9, 6), (10, 1)].map(|(target, base)| Item {
                target: Period(target),
                form: Form::DeltaFrom(Period(base)),
            });
        let mut replies = Replies::default();
        replies.reserve(large);
        let finished = Finished {
            bytes: vec![0; AHEAD_BYTES].into(),
            ..Finished::hashed(large.target, Bytes::new())
        };
        replies.finish(large, Some(finished.into()));
        replies.expect(unasked);
        replies.expect(of_next);
        let _waiting = replies.request(asked);
        let built = Vec::from_iter(std::iter::from_fn(|| replies.next_to_build()));
        assert_eq!(built, [asked, of_next]);
        let _waiting = replies.request(unasked);
        assert_eq!(replies.next_to_build(), Some(unasked));
    }
}
