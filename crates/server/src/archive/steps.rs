//! Updates in two steps, for clients that have been away for over a week.
//!
//! A delta from each of a month's documents would take most of a cache's memory, and all would be built anew in each
//! period. So the first step leads to the next *milestone*, which is at most a day away, and never changes. The second
//! leads on from there, and is shared by all the bases of that day.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use lanternway_codec::{TWO_STEPS, encode_map, encode_with_lean, join_signatures};
use lanternway_format::parts::Map;
use lanternway_format::{
    Digest, Form as Asked, LeanBody, Period, UnverifiedDocument, UnverifiedLean,
};

use super::padded::split_signatures;
use super::replies::AHEAD_BYTES;
use super::shared::Shared;
use super::{Archive, Finished, Form, Item, Padded};

/// First steps grow with this, and there are fewer second ones. At a day, a month of each takes about as much memory.
pub(super) const MILESTONE_PERIODS: u64 = 24;

/// A document that has left memory, in the forms that replies to it are built from.
pub(super) struct OldTarget {
    document: UnverifiedDocument,
    lean: Arc<LeanBody>,
    map: OnceLock<Option<UnverifiedLean>>,
}

/// Where the first step from `base` leads, if both are held. Every server with that chain chooses the same.
pub(super) fn milestone(held: &BTreeMap<Period, Period>, base: Period) -> Option<Period> {
    held.get(&base)?;
    let due = Period(base.next().0.next_multiple_of(MILESTONE_PERIODS));
    held.range(due..).next().map(|(period, _)| *period)
}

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
    ) -> Option<Arc<Finished>> {
        let via = milestone(&self.index().parents, base).filter(|it| *it < target);
        let first = match via {
            Some(via) => Some(self.obtain(via, Form::FirstStep(base, asked))?),
            None => None,
        };
        let first = first.filter(|it| !it.bytes.is_empty());
        let last = match (via, &first) {
            (Some(via), Some(_)) => Form::DeltaFrom(via),
            (Some(_), None) => Form::Snapshot,
            (None, _) => Form::DeltaFrom(base),
        };
        let last = match asked {
            Asked::List => self.obtain(target, last)?,
            Asked::Map => self.obtain(target, last.of_map())?,
        };
        let (end, signatures) = split_signatures(&last.bytes, 0);
        let Some((start, earlier)) = first.map(|it| split_signatures(&it.bytes, 1)) else {
            return Some(Finished::steps(target, end.into(), signatures));
        };
        let signatures = join_signatures(&earlier, &signatures).into();
        Some(Finished::steps(
            target,
            Padded::joined([start, end]),
            signatures,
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

    fn old_target(self: &Arc<Self>, period: Period) -> Option<Arc<OldTarget>> {
        let known = self.index().old_target.clone();
        known.filter(|it| it.period() == period).or_else(|| {
            let target = Arc::new(OldTarget {
                document: self.read(period)?,
                lean: self.read_lean(period)?.0,
                map: OnceLock::new(),
            });
            self.index().old_target = Some(target.clone());
            Some(target)
        })
    }

    /// Builds a reply, unless that has been done.
    fn obtain(self: &Arc<Self>, target: Period, form: Form) -> Option<Arc<Finished>> {
        let item = Item { target, form };
        if !self.index().replies.is_built(item) {
            self.index().replies.reserve(item);
            self.build(item);
        }
        self.index().replies.get(item)
    }
}

impl OldTarget {
    pub(super) fn period(&self) -> Period {
        self.document.period()
    }

    /// `None` if its map is asked for, and it has none.
    fn delta_from(&self, base: Option<(&LeanBody, Digest)>, asked: Asked) -> Option<Vec<u8>> {
        if asked == Asked::List {
            return Some(encode_with_lean(base, &self.lean, &self.document));
        }
        let map = (self.map.get_or_init(|| self.document.to_lean().to_map())).as_ref()?;
        let base = base.map(|(list, digest)| (Map::of(list), digest));
        Some(encode_map(base.as_ref().map(|it| (&it.0, it.1)), map))
    }
}
