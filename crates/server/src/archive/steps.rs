//! Updates in two steps, for clients that have been away for over a week.
//!
//! A delta from each of a month's documents would take most of a cache's memory, and all would be built anew in each
//! period. So the first step leads to the next *milestone*, which is at most a day away, and never changes. The second
//! leads on from there, and is shared by all the bases of that day.

use std::sync::Arc;

use lanternway_codec::{TWO_STEPS, join_signatures};
use lanternway_format::{Form as Asked, Period};

use super::replies::AHEAD_BYTES;
use super::shared::Shared;
use super::{Archive, Finished, Form, Item, Padded};
use super::{milestone, padded::split_signatures};

impl Archive {
    /// What takes the place of the snapshot of `target` for a client that holds `held`, and reads two steps.
    pub(crate) fn in_steps(&self, target: Period, held: Period, asked: Asked) -> Item {
        let steps = Form::Steps(held, Asked::List);
        let form =
            (self.shared).delta_or(&self.shared.index(), target, held, steps, Form::Snapshot);
        self.in_form(Item { target, form }, asked)
    }
}

impl Shared {
    /// It is a single delta if no milestone lies between, and the snapshot if there is no first step.
    pub(super) fn build_steps(
        self: &Arc<Self>,
        base: Period,
        target: Period,
        asked: Asked,
        obtain_last: impl FnOnce(Item) -> Option<Arc<Finished>>,
    ) -> Option<Arc<Finished>> {
        let via = milestone(&self.index().parents, base).filter(|it| *it < target);
        let first = match via {
            Some(via) => Some(self.obtain(Item {
                target: via,
                form: Form::FirstStep(base, asked),
            })?),
            None => None,
        };
        let first = first.filter(|it| !it.bytes.is_empty());
        let last = match (via, &first) {
            (Some(via), Some(_)) => Form::DeltaFrom(via),
            (Some(_), None) => Form::Snapshot,
            (None, _) => Form::DeltaFrom(base),
        };
        let form = match asked {
            Asked::List => last,
            Asked::Map => last.of_map(),
        };
        let last = obtain_last(Item { target, form })?;
        let (end, signatures) = split_signatures(&last.bytes, 0);
        let base = first.as_ref().unwrap_or(&last).base;
        let Some((start, earlier)) = first.map(|it| split_signatures(&it.bytes, 1)) else {
            return Some(Finished::steps(target, end.into(), signatures, base));
        };
        let signatures = join_signatures(&earlier, &signatures).into();
        Some(Finished::steps(
            target,
            Padded::joined([start, end]),
            signatures,
            base,
        ))
    }

    /// It is empty if the milestone has no map, or if a month of great changes has used up the room for these.
    pub(super) fn build_first_step(
        self: &Arc<Self>,
        base: Period,
        target: Period,
        asked: Asked,
    ) -> Option<Vec<u8>> {
        let is_first_step = |it: Item| matches!(it.form, Form::FirstStep(..));
        if self.index().replies.bytes_of(is_first_step) >= AHEAD_BYTES {
            return Some(Vec::new());
        }
        let target = self.old_target(target)?;
        let (base, digest) = self.read_lean(base)?;
        let delta = target.delta_from(Some((&base, digest)), asked);
        Some(delta.map_or(Vec::new(), |delta| [&[TWO_STEPS], &delta[..]].concat()))
    }

    /// Builds a reply, unless that has been done.
    pub(super) fn obtain(self: &Arc<Self>, item: Item) -> Option<Arc<Finished>> {
        if !self.index().replies.is_built(item) {
            self.index().replies.reserve(item);
            self.build(item);
        }
        self.index().replies.get(item)
    }
}
