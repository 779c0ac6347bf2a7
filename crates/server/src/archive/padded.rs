//! Deltas padded to a length that doesn't show which period they start from.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_net::seal::Outline;

use super::{Archive, Finished, Form, Item};

/// How many of a bucket's deltas are measured, oldest first. That is all of them up to a lag of 12.
/// Beyond that each would be a build of its own, and the oldest are all but always the longest.
const MEASURED_BASES: usize = 6;

/// Bytes and then zeros. The zeros are only counted: each asker chooses its own padding, and a
/// padded copy for each would let one address fill the memory.
#[derive(Clone)]
pub(crate) struct Padded {
    bytes: Bytes,
    zeros: usize,
}

impl Padded {
    pub(crate) fn len(&self) -> usize {
        self.bytes.len() + self.zeros
    }

    pub(crate) fn slice(&self, part: Range<usize>) -> Self {
        let end = self.bytes.len();
        let bytes = self.bytes.slice(part.start.min(end)..part.end.min(end));
        let zeros = part.len() - bytes.len();
        Self { bytes, zeros }
    }

    /// Spells out a part that is about to be sent.
    pub(crate) fn read(&self, part: Range<usize>) -> Bytes {
        match self.slice(part) {
            Self { bytes, zeros: 0 } => bytes,
            Self { bytes, zeros } => [&bytes[..], &vec![0; zeros]].concat().into(),
        }
    }
}

impl From<Bytes> for Padded {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, zeros: 0 }
    }
}

impl Archive {
    /// The delta `item` before its signatures, padded to the longest of those from `bases`.
    pub(crate) async fn padded(
        &self,
        item: Item,
        delta: &Finished,
        bases: RangeInclusive<u64>,
    ) -> (Padded, Arc<Outline>) {
        let (shared, tail) = split(item, delta);
        let mut length = shared.len();
        for other in self.alike(item, bases) {
            let finished = self.finished(other).await;
            length = length.max(finished.map_or(0, |finished| split(other, &finished).0.len()));
        }
        let zeros = length - shared.len();
        let mut last = delta.last_outline.lock().expect("no panic under the lock");
        let describe = || Arc::new(Outline::of_parts(item.target.0, &shared, 0, &tail));
        let outline = last.get_or_insert_with(describe);
        if outline.padding as usize != zeros {
            *outline = Arc::new(outline.with_padding(&shared, zeros));
        }
        (
            Padded {
                bytes: shared,
                zeros,
            },
            outline.clone(),
        )
    }

    /// Whether no document of these periods is missing, up to the newest held.
    pub(crate) fn holds_all(&self, periods: RangeInclusive<Period>) -> bool {
        let index = self.shared.index();
        let mut previous = Period(0);
        for (&period, &parent) in index.parents.range(periods.start()..) {
            if parent >= *periods.start() && parent > previous {
                return false;
            }
            if period >= *periods.end() {
                break;
            }
            previous = period;
        }
        true
    }

    /// The deltas that `item` must not be told from. They don't depend on which of `bases` it has.
    fn alike(&self, item: Item, bases: RangeInclusive<u64>) -> Vec<Item> {
        let form = match item.form {
            Form::DeltaFrom(_) => Form::DeltaFrom,
            Form::MapDeltaFrom(_) => Form::MapDeltaFrom,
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
        Form::DeltaFrom(_) | Form::MapDeltaFrom(_) => {
            lanternway_codec::signatures_offset(&delta.bytes).ok()
        }
        _ => None,
    };
    let at = signatures.unwrap_or(delta.bytes.len());
    (delta.bytes.slice(..at), delta.bytes.slice(at..))
}
