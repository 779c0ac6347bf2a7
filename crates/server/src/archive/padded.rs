//! Deltas padded to a length that doesn't show which period they start from.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use lanternway_format::Period;
use lanternway_net::seal::Outline;

use super::{Archive, Asker, Content, Finished, Form, Item, bygone_bodies::Reuse};
use super::{MILESTONE_PERIODS, content::Padded};

/// How many of a bucket's deltas are measured, oldest first. That is all of them up to a lag of 12.
/// Beyond that each would be a build of its own, and the oldest are all but always the longest.
const MEASURED_BASES: usize = 6;

impl Archive {
    /// The delta `item` before its signatures, padded to the longest of those from `bases`, if they can be built.
    pub(crate) async fn padded(
        &self,
        item: Item,
        delta: &Finished,
        bases: RangeInclusive<u64>,
        asker: Asker,
    ) -> Option<(Padded, Arc<Outline>)> {
        let (mut length, alike) = (0, self.alike(item, bases));
        // Asked for one by one, each would wait behind a build that nobody awaits.
        self.hasten(&alike);
        for other in alike {
            let finished = self.finished_with(other, Reuse::Allowed, asker).await?;
            length = length.max(split(other, &finished).0.len());
        }
        Some(pad(item, delta, length))
    }

    /// Whether a reply like `item` can start from each document of these periods, up to the newest held.
    pub(crate) fn serves_all(&self, item: Item, periods: RangeInclusive<Period>) -> bool {
        let is_any_base = matches!(item.form, Form::Steps(..)) || self.is_bygone(item);
        let index = self.shared.index();
        if !index.has_first_steps(item, *periods.start()) {
            return false;
        }
        let first = match is_any_base {
            true => *periods.start(),
            false => index.week_start().max(*periods.start()),
        };
        let mut previous = Period(0);
        for (&period, &parent) in index.parents.range(first..) {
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
        let from = |base| match item.form {
            Form::DeltaFrom(_) => Some(Form::DeltaFrom(base)),
            Form::MapDeltaFrom(_) => Some(Form::MapDeltaFrom(base)),
            Form::Steps(_, asked) => Some(Form::Steps(base, asked)),
            Form::AnnexFrom(Some(_)) => Some(Form::AnnexFrom(Some(base))),
            _ => None,
        };
        // The length of two steps rises and falls with the distance to the milestone.
        let measured = match item.form {
            Form::Steps(..) => MILESTONE_PERIODS as usize,
            _ => MEASURED_BASES,
        };
        let index = self.shared.index();
        let held = index
            .parents
            .range(Period(*bases.start())..=Period(*bases.end()));
        held.map(|(&base, _)| base)
            .take_while(|base| *base < item.target)
            .take(measured)
            .filter_map(from)
            .map(|form| Item { form, ..item })
            .collect()
    }
}

/// The delta `item` before its signatures, with zeros up to `length`.
fn pad(item: Item, delta: &Finished, length: usize) -> (Padded, Arc<Outline>) {
    let (shared, tail) = split(item, delta);
    let zeros = length.saturating_sub(shared.len());
    let block_bytes = Outline::block_bytes_for(shared.len() + zeros);
    let mut known = (delta.padded_outlines.lock()).expect("no panic under the lock");
    let padded = Padded { zeros, ..shared };
    let place = (known.iter()).position(|it| it.block_bytes as usize == block_bytes);
    let place = place.unwrap_or_else(|| {
        let bytes = padded.read(0..padded.len());
        known.push(Outline::of_parts(item.target.0, &bytes, zeros, &tail).into());
        known.len() - 1
    });
    let outline = &mut known[place];
    if outline.padding as usize != zeros {
        *outline = Arc::new(outline.with_padding(|part| padded.read(part), zeros));
    }
    (padded, outline.clone())
}

/// What every server sends alike, and then this server's signatures. An annex has none.
fn split(item: Item, delta: &Finished) -> (Padded, Bytes) {
    match (item.form, &delta.content) {
        (Form::Steps(..), Content::Memory(unsigned)) => (unsigned.clone(), delta.bytes.clone()),
        (Form::DeltaFrom(_) | Form::MapDeltaFrom(_), _) => {
            let (unsigned, signatures) =
                (delta.split).get_or_init(|| split_signatures(&delta.bytes, 0));
            (unsigned.clone().into(), signatures.clone())
        }
        _ => (delta.bytes.clone().into(), Bytes::new()),
    }
}

/// Parts `bytes` where the signatures of the delta at `start` begin.
pub(super) fn split_signatures(bytes: &Bytes, start: usize) -> (Bytes, Bytes) {
    let offset = lanternway_codec::signatures_offset(&bytes[start..]);
    let at = offset.map_or(bytes.len(), |it| start + it);
    (bytes.slice(..at), bytes.slice(at..))
}
