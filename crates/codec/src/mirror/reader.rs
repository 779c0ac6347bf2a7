//! Getting a list, or its annex, from a mirror.
//!
//! Every request follows from the period wanted, the bucket of the client's lag, and what the mirror has said. So a
//! mirror that claims one newest list after another learns no more than that bucket. And each client of a bucket applies
//! all of its deltas, so a false one is refused by all. See `journal/design/deltas-both-ways.md`.

use lanternway_format::{
    AnyDocument as _, Document, Form, LeanDocument, Period, STALE_PERIODS, Trust, UnverifiedLean,
};

use super::files::{INDEX_PATH, Index, REACHES, Recipe, annex_path, recipe_path};
use super::transfer::Visit;
use super::{Error, Flaw, Folder, MAX_TEXT_BYTES};

/// What a client asks of a mirror.
#[derive(Clone, Copy)]
pub struct Want<'a> {
    /// What the list is verified by.
    pub trust: &'a Trust,
    /// Where deltas may start from.
    pub base: Option<Base<'a>>,
    /// One who asks for the map gets the whole list, unless relays prove their keys.
    pub form: Form,
    /// The period to reach.
    pub wanted: Period,
    /// Whether an earlier list is of use, if it hasn't expired by the wanted period.
    pub takes_stale: bool,
    /// A random number, which gets a request past a proxy if the mirror doesn't tell the time.
    pub nonce: u32,
}

/// A list that a client holds, and how much of that a mirror may learn.
#[derive(Clone, Copy)]
pub struct Base<'a> {
    /// The list.
    pub list: &'a LeanDocument,
    /// The [`floor`] of its first request. A new one for each period would show when it crosses a bucket's edge.
    pub floor: Period,
}

/// The oldest period of the bucket that `held` is in, unless it is too old for any.
pub fn floor(held: Period, wanted: Period) -> Option<Period> {
    reach(held, wanted).map(|reach| Period(wanted.0.saturating_sub(reach)))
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
    let base = want
        .base
        .filter(|it| reach(it.floor, want.wanted).is_some());
    // For a stale list a shorter reach would do, but that of 1 can't be checked from both its ends.
    let reach_to = |target: Period| reach(base?.floor, target.max(want.wanted));
    let path_to = |target| recipe_path(target, want.form, reach_to(target));

    let (target, bytes) = match visit.look_for(&path_to(want.wanted)).await? {
        Some(bytes) => (want.wanted, bytes),
        None => {
            let index = Index::read(&visit.get(INDEX_PATH).await?, want.trust.network().id());
            let periods = index.map_err(|flaw| flaw.at(INDEX_PATH))?.periods;
            let present = visit
                .time
                .map(|it| want.trust.network().schedule().period_at(it));
            let Some(target) = want.choose(&periods, base.map(|it| it.floor), present) else {
                let newest = periods.into_iter().max();
                return Ok(Update::Nothing { newest });
            };
            (target, visit.get(&path_to(target)).await?)
        }
    };
    let path = path_to(target);
    let recipe = want.read(&bytes, &path)?;
    let Some(base) = base.filter(|_| recipe.snapshot.is_none()) else {
        return want.start(&mut visit, recipe, target, &path).await;
    };
    visit.folder.hang_up();
    let is_alone = reach_to(target) == Some(1);
    let reached = match is_alone {
        true => want.rebuild(Some(base.list.clone()), &recipe.steps, target),
        false => want.walk(base, &recipe.steps, target),
    };
    let flaw = match reached {
        Ok(document) => {
            return Ok(Update::List {
                document,
                is_from_snapshot: false,
            });
        }
        Err(flaw) => flaw,
    };
    visit.folder.note_misfit();
    // The time until another request would tell how many deltas lie between the base and the false one.
    if !is_alone {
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

fn require(is_as_named: bool) -> Result<(), Flaw> {
    is_as_named.then_some(()).ok_or(Flaw::OtherList)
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
            list = Some(self.advance(list.as_deref(), step, target)?);
        }
        list.filter(|list| list.period() == target)
            .ok_or(Flaw::OtherList)
    }

    /// Goes from the base back to the floor, and then on to the target, and takes each step in both directions.
    ///
    /// So neither the verdict nor the work depends on where the base is.
    fn walk(&self, base: Base<'_>, steps: &[&[u8]], target: Period) -> Result<LeanDocument, Flaw> {
        let (pairs, []) = steps.as_chunks() else {
            return Err(Flaw::OtherList);
        };
        let is_held = |step| crate::peek(step).is_ok_and(|it| it.period <= base.list.period());
        let (behind, ahead) = pairs.split_at(pairs.partition_point(|[on, _]| is_held(on)));
        let mut oldest = UnverifiedLean::clone(base.list);
        for [on, back] in behind.iter().rev() {
            let parent = self.parent_of(&oldest, back)?;
            require(self.child_of(&parent, on, target)?.id() == oldest.id())?;
            oldest = parent;
        }
        require(oldest.period() <= base.floor || oldest.unverified_body().parent.is_none())?;
        let mut newest = base.list.clone();
        for [on, back] in ahead {
            newest = self.child_of(&newest, on, target)?;
            self.parent_of(&newest, back)?;
        }
        require(newest.period() == target).map(|()| newest)
    }

    /// It needs no signatures, since its child has its digest.
    fn parent_of(&self, child: &UnverifiedLean, step: &[u8]) -> Result<UnverifiedLean, Flaw> {
        let parent = crate::decode_held_within(Some(child), step, MAX_TEXT_BYTES)?;
        self.check_link(&parent, child).map(|()| parent)
    }

    fn child_of(
        &self,
        parent: &UnverifiedLean,
        step: &[u8],
        target: Period,
    ) -> Result<LeanDocument, Flaw> {
        let child = self.advance(Some(parent), step, target)?;
        self.check_link(parent, &child).map(|()| child)
    }

    /// Each must also be in the form that a client holds it in, since a delta may fit a list and not its map.
    fn check_link(&self, parent: &UnverifiedLean, child: &UnverifiedLean) -> Result<(), Flaw> {
        let is_as_held = |list: &UnverifiedLean| match list.unverified_body().proves_keys() {
            true => list.form() == self.form,
            false => list.form() == Form::List,
        };
        let is_linked = child.unverified_body().parent == Some(parent.id());
        require(is_linked && is_as_held(parent) && is_as_held(child))
    }

    /// Each list on the way must be signed and later than the last, so a mirror can cause no more work than a true one.
    fn advance(
        &self,
        base: Option<&UnverifiedLean>,
        step: &[u8],
        target: Period,
    ) -> Result<LeanDocument, Flaw> {
        let period = crate::peek(step)?.period;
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
        require(base.is_none_or(|last| period > last.period()))?;
        Ok(trust.verify(crate::decode_held_within(base, step, MAX_TEXT_BYTES)?)?)
    }
}
