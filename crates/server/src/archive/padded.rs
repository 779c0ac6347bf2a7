//! Deltas padded to a length that doesn't show which period they start from.

use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_net::seal::Outline;

use super::{Archive, Finished, Form, Item};

/// How many of a bucket's deltas are measured, oldest first. That is all of them up to a lag of 12.
/// Beyond that each would be a build of its own, and the oldest are all but always the longest.
const MEASURED_BASES: usize = 6;

/// A delta before its signatures, and then zeros.
pub(crate) struct Padded {
    pub(crate) bytes: Bytes,
    pub(crate) outline: Arc<Outline>,
}

/// How a delta was last padded. The copy with the zeros is kept only while it is being sent.
#[derive(Default)]
pub(super) struct LastPadded {
    outline: Option<Arc<Outline>>,
    copy: Weak<Vec<u8>>,
}

impl Archive {
    /// The delta `item`, padded to the longest of those from `bases`.
    pub(crate) async fn padded(
        &self,
        item: Item,
        delta: &Finished,
        bases: RangeInclusive<u64>,
    ) -> Padded {
        let (shared, tail) = split(item, delta);
        let mut length = shared.len();
        for other in self.alike(item, bases) {
            let finished = self.finished(other).await;
            length = length.max(finished.map_or(0, |finished| split(other, &finished).0.len()));
        }
        let mut last = delta.padded.lock().expect("no panic under the lock");
        let LastPadded { outline, copy } = &mut *last;
        outline.take_if(|outline| outline.length as usize != length);
        let padding = length - shared.len();
        let bytes = if padding == 0 {
            shared
        } else {
            let pad = || Arc::new([&shared[..], &vec![0; padding]].concat());
            let known = copy.upgrade().filter(|known| known.len() == length);
            let padded = known.unwrap_or_else(pad);
            *copy = Arc::downgrade(&padded);
            Bytes::from_owner(Shared(padded))
        };
        let describe = || Arc::new(Outline::of_parts(item.target.0, &bytes, padding, &tail));
        let outline = outline.get_or_insert_with(describe).clone();
        Padded { bytes, outline }
    }

    /// The deltas that `item` must not be told from. They don't depend on which of `bases` it has.
    fn alike(&self, item: Item, bases: RangeInclusive<u64>) -> Vec<Item> {
        let form = match item.form {
            Form::DeltaFrom(_) => Form::DeltaFrom,
            Form::AnnexFrom(Some(_)) => |base| Form::AnnexFrom(Some(base)),
            _ => return Vec::new(),
        };
        let index = self.shared.index();
        let held = index
            .parents
            .range(Period(*bases.start())..=Period(*bases.end()));
        held.map(|(&base, _)| base)
            .take_while(|base| *base < item.target)
            .take(MEASURED_BASES)
            .map(|base| Item {
                form: form(base),
                ..item
            })
            .collect()
    }
}

/// What every server sends alike, and then this server's signatures. An annex has none.
fn split(item: Item, delta: &Finished) -> (Bytes, Bytes) {
    let signatures = match item.form {
        Form::DeltaFrom(_) => lanternway_codec::signatures_offset(&delta.bytes).ok(),
        _ => None,
    };
    let at = signatures.unwrap_or(delta.bytes.len());
    (delta.bytes.slice(..at), delta.bytes.slice(at..))
}

struct Shared(Arc<Vec<u8>>);

impl AsRef<[u8]> for Shared {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}
