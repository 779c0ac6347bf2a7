//! Getting a list, or its annex, from a mirror.
//!
//! Every request follows from the period wanted, the bucket of the client's lag, and what the mirror has said. So a
//! mirror that claims one newest list after another learns no more than that bucket.

use lanternway_format::{
    AnyDocument as _, Document, Form, LeanDocument, Period, STALE_PERIODS, Trust,
};

use super::files::{INDEX_PATH, Index, REACHES, Recipe, annex_path, recipe_path};
use super::transfer::Visit;
use super::{Error, Flaw, Folder, MAX_TEXT_BYTES};

/// What a client asks of a mirror.
#[derive(Clone, Copy)]
pub struct Want<'a> {
    /// What the list is verified by.
    pub trust: &'a Trust,
    /// The list that deltas may start from.
    pub base: Option<&'a LeanDocument>,
    /// One who asks for the map gets the whole list, unless relays prove their keys.
    pub form: Form,
    /// The period to reach.
    pub wanted: Period,
    /// Whether an earlier list is of use, if it hasn't expired by the wanted period.
    pub takes_stale: bool,
    /// A random number, which gets a request past a proxy if the mirror doesn't tell the time.
    pub nonce: u32,
}

/// What a mirror had.
#[derive(Debug)]
pub enum Update {
    /// A verified list. Its age isn't judged, and it may be no newer than the base.
    List {
        /// The list.
        document: LeanDocument,
        /// Whether it took a snapshot.
        is_from_snapshot: bool,
    },
    /// No list of use.
    Nothing {
        /// The latest period that the mirror claims.
        newest: Option<Period>,
    },
}

/// Gets the wanted list, or else the nearest that the mirror has.
pub async fn update<F: Folder>(folder: &mut F, want: Want<'_>) -> Result<Update, Error<F::Error>> {
    let mut visit = Visit::new(folder, want.nonce);
    let bucket = want.base.and_then(|base| reach(base.period(), want.wanted));
    let floor = bucket.map(|reach| Period(want.wanted.0.saturating_sub(reach)));
    let path_to = |target| recipe_path(target, want.form, floor.and_then(|it| reach(it, target)));

    let (target, bytes) = match visit.look_for(&path_to(want.wanted)).await? {
        Some(bytes) => (want.wanted, bytes),
        None => {
            let index = Index::read(&visit.get(INDEX_PATH).await?, want.trust.network().id());
            let periods = index.map_err(|flaw| flaw.at(INDEX_PATH))?.periods;
            let present = visit
                .time
                .map(|it| want.trust.network().schedule().period_at(it));
            let Some(target) = want.choose(&periods, floor, present) else {
                let newest = periods.into_iter().max();
                return Ok(Update::Nothing { newest });
            };
            (target, visit.get(&path_to(target)).await?)
        }
    };
    let path = path_to(target);
    let recipe = want.read(&bytes, &path)?;
    let Some(base) = want.base.filter(|_| recipe.snapshot.is_none()) else {
        return want.start(&mut visit, recipe, target, &path).await;
    };
    visit.folder.hang_up();
    if base.period() >= target {
        return Ok(Update::Nothing {
            newest: Some(target),
        });
    }
    let is_held = |step: &&[u8]| crate::peek(step).is_ok_and(|it| it.period <= base.period());
    let steps = &recipe.steps[recipe.steps.partition_point(is_held)..];
    let first = steps.first().ok_or(Flaw::OtherList);
    let child = first.and_then(|step| want.advance(Some(base), step, target));
    let fits = child.is_ok();
    let flaw = match child.and_then(|child| want.rebuild(Some(child), &steps[1..], target)) {
        Ok(document) => {
            return Ok(Update::List {
                document,
                is_from_snapshot: false,
            });
        }
        // A stale list leaves the base as it is, so a mirror that saw a failure could try each delta in turn.
        Err(flaw) if target < want.wanted => return Err(flaw.at(&path)),
        Err(flaw) => flaw,
    };
    visit.folder.note_misfit();
    // Only a liar's deltas go wrong later, and the time until another request would tell it how many were applied.
    if fits {
        return Err(flaw.at(&path));
    }
    // The client may hold another list of that period than the mirror does.
    let path = recipe_path(target, want.form, None);
    let bytes = visit.get(&path).await?;
    want.start(&mut visit, want.read(&bytes, &path)?, target, &path)
        .await
}

/// Joins a list with its annex. `base` is of use only if it is the list's parent. `nonce` is as in [`Want`].
pub async fn annex<F: Folder>(
    folder: &mut F,
    trust: &Trust,
    list: &LeanDocument,
    base: Option<&Document>,
    nonce: u32,
) -> Result<Document, Error<F::Error>> {
    let base = base.filter(|base| Some(base.id()) == list.body().parent);
    let (mut visit, path) = (
        Visit::new(folder, nonce),
        annex_path(list.period(), base.is_some()),
    );
    let bytes = match visit.look_for(&path).await? {
        Some(bytes) => bytes,
        None => visit.get(&path).await?,
    };
    let join = || {
        let base = base.map(|base| &**base.body());
        Ok(trust.verify(crate::decode_annex_within(
            list,
            base,
            &bytes,
            MAX_TEXT_BYTES,
        )?)?)
    };
    join().map_err(|flaw: Flaw| flaw.at(&path))
}

/// The shortest reach that gets from `target` back to `held`.
fn reach(held: Period, target: Period) -> Option<u64> {
    let lag = target.0.saturating_sub(held.0);
    REACHES.into_iter().find(|reach| lag <= *reach)
}

impl Want<'_> {
    /// The list in use by the later of the two clocks, or else the next.
    fn choose(
        &self,
        periods: &[Period],
        floor: Option<Period>,
        present: Option<Period>,
    ) -> Option<Period> {
        let slack = u64::from(STALE_PERIODS) * u64::from(self.takes_stale);
        let is_of_use = |it: &Period| Some(*it) > floor && it.0 + slack >= self.wanted.0;
        let periods = periods.iter().copied().filter(is_of_use);
        let begun = periods
            .clone()
            .filter(|it| Some(*it) <= present.max(Some(self.wanted)));
        begun.max().or(periods.min())
    }

    fn read<'a, E>(&self, bytes: &'a [u8], path: &str) -> Result<Recipe<'a>, Error<E>> {
        Recipe::read(bytes, self.trust.network().id()).map_err(|flaw| flaw.at(path))
    }

    /// Follows the recipe at `path` from its snapshot.
    async fn start<F: Folder>(
        &self,
        visit: &mut Visit<'_, F>,
        recipe: Recipe<'_>,
        target: Period,
        path: &str,
    ) -> Result<Update, Error<F::Error>> {
        let snapshot = recipe.snapshot.ok_or_else(|| Flaw::OtherList.at(path))?;
        let snapshot = visit.snapshot(snapshot).await?;
        let steps = [&[&snapshot[..]], &recipe.steps[..]].concat();
        let document = self
            .rebuild(None, &steps, target)
            .map_err(|flaw| flaw.at(path))?;
        Ok(Update::List {
            document,
            is_from_snapshot: true,
        })
    }

    fn rebuild(
        &self,
        mut list: Option<LeanDocument>,
        steps: &[&[u8]],
        target: Period,
    ) -> Result<LeanDocument, Flaw> {
        for step in steps {
            list = Some(self.advance(list.as_ref(), step, target)?);
        }
        list.filter(|list| list.period() == target)
            .ok_or(Flaw::OtherList)
    }

    /// Each list on the way must be signed and later than the last, so a mirror can cause no more work than a true one.
    fn advance(
        &self,
        list: Option<&LeanDocument>,
        step: &[u8],
        target: Period,
    ) -> Result<LeanDocument, Flaw> {
        let (period, base) = (crate::peek(step)?.period, list.map(|it| &**it));
        let trust = match period == target {
            true => self.trust,
            // The client learns nothing from such a list, so it needn't hold against its signers what it knows.
            false => &Trust::new(self.trust.network().clone()),
        };
        if let Some(head) = crate::decode_map_head(base, step)? {
            let proves_keys = trust.verify(head)?.unverified_body().proves_keys();
            if !(proves_keys && self.form == Form::Map) {
                return Err(crate::DecodeError::OnlyMap.into());
            }
        }
        if list.is_some_and(|last| period <= last.period()) {
            return Err(Flaw::OtherList);
        }
        Ok(trust.verify(crate::decode_held_within(base, step, MAX_TEXT_BYTES)?)?)
    }
}
