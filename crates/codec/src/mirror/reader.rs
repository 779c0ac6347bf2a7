//! Getting a list, or its annex, from a mirror.
//!
//! Every request follows from the period wanted, the bucket of the client's lag, and what the mirror has said. So a
//! mirror that claims one newest list after another learns no more than that bucket.
//!
//! A visit fails only when no usable list can be had. Whatever a host, a proxy or a copy does to one file, the
//! client asks past the proxies, and then for the lists before.

use lanternway_format::{
    AnyDocument as _, Document, Form, LeanDocument, Period, STALE_PERIODS, Trust,
};

use super::files::{INDEX_PATH, Index, REACHES, Recipe, annex_path, recipe_path};
use super::transfer::{Route, Visit};
use super::{Error, Flaw, Folder};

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
    /// The period by the machine's own clock.
    pub present: Period,
    /// The latest list that this mirror has given from a snapshot. Only a later one is of use, or each poll in an
    /// outage would bring that snapshot again.
    pub given: Option<Period>,
    /// A random number, which gets a request past a proxy.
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

/// The latest period of that bucket, or of those that are too old for any.
pub fn ceiling(held: Period, wanted: Period) -> Period {
    let lag = wanted.0.saturating_sub(held.0);
    let shorter = REACHES.into_iter().rfind(|reach| *reach < lag);
    Period(wanted.0.saturating_sub(shorter.unwrap_or(0) + 1))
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
pub async fn update<F: Folder>(
    folder: &mut F,
    mut want: Want<'_>,
) -> Result<Update, Error<F::Error>> {
    let visit = &mut Visit::new(folder, want.nonce);
    let mut guess = (visit.get(&want.path_to(want.wanted), Route::AnyCopy)).await;
    // Old files are served for long, so a slow clock would always find the list that it names.
    if want.present_at(visit).is_some_and(|it| it <= want.present)
        && let Ok(recipe) = &guess
    {
        match want.follow(visit, recipe, want.wanted).await {
            Ok(update) => return Ok(update),
            Err(error) => guess = Err(error),
        }
    }
    match guess {
        Err(error) if !error.is_in_transit() => Err(error),
        guess => want.search(visit, guess.ok()).await,
    }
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
    let join = |bytes: Vec<u8>| {
        let base = base.map(|base| &**base.body());
        let whole = crate::decode_annex(list, base, &bytes);
        let whole = whole.map_err(|error| Flaw::from(error).at(&path))?;
        (trust.verify(whole)).map_err(|error| Flaw::from(error).at(&path))
    };
    match visit.get(&path, Route::AnyCopy).await.and_then(join) {
        Err(Error::File(..)) => visit.get(&path, Route::PastProxies).await.and_then(join),
        joined => joined,
    }
}

/// The shortest reach that gets from `target` back to `held`.
fn reach(held: Period, target: Period) -> Option<u64> {
    let lag = target.0.saturating_sub(held.0);
    REACHES.into_iter().find(|reach| lag <= *reach)
}

impl Want<'_> {
    /// Reads the index, and takes the best list that can be had. `guess` is the wanted list's recipe, if that came.
    async fn search<F: Folder>(
        &mut self,
        visit: &mut Visit<'_, F>,
        guess: Option<Vec<u8>>,
    ) -> Result<Update, Error<F::Error>> {
        let read = |bytes: Vec<u8>| {
            Index::read(&bytes, self.trust.network().id()).map_err(|flaw| flaw.at(INDEX_PATH))
        };
        let index = visit.get(INDEX_PATH, Route::PastProxies).await;
        let (named, mut failure) = match (index.and_then(read), &guess) {
            (Ok(index), _) => (index.periods, None),
            (Err(_), Some(guess)) => return self.follow(visit, guess, self.wanted).await,
            (Err(error), None) if error.is_in_transit() => (Vec::new(), Some(error)),
            (Err(error), None) => return Err(error),
        };
        let newest = named.iter().copied().max();
        visit.folder.note_newest(newest);
        let mut targets = self.targets(&named, visit);
        targets.extend(guess.is_some().then_some(self.wanted));
        targets.sort_unstable();
        targets.dedup();
        // One that may not have begun comes last, since a client that holds it takes no earlier one.
        let is_ahead = |it: &Period| *it > self.wanted && !targets.contains(it);
        let ahead = newest.filter(|it| is_ahead(it) && self.is_of_use(*it));
        for target in targets.into_iter().rev().chain(ahead) {
            let at_hand = guess.clone().filter(|_| target == self.wanted);
            for recipe in at_hand.map(Some).into_iter().chain([None]) {
                match self.fetch(visit, recipe, target).await {
                    Err(error) if error.is_in_transit() => {
                        failure = failure.or(named.contains(&target).then_some(error));
                    }
                    result => return result,
                }
            }
        }
        failure.map_or(Ok(Update::Nothing { newest }), Err)
    }

    /// The list in use, and those that could stand in for it.
    ///
    /// The mirror's clock may be the wrong one. So it counts only as far as the index bears it out: no list is signed
    /// until the period before has begun.
    fn targets<F>(&self, named: &[Period], visit: &Visit<'_, F>) -> Vec<Period> {
        let begun = named.iter().max().map(|it| Period(it.0.saturating_sub(1)));
        let begun = begun.min(self.present_at(visit).or(begun));
        let present = begun.unwrap_or_default().max(self.wanted);
        let of_use = named.iter().copied().filter(|it| self.is_of_use(*it));
        let is_usable = |it: &Period| *it <= present && present.0 - it.0 <= STALE_PERIODS.into();
        let in_use = of_use.clone().filter(is_usable).max();
        // The index is an old one if it comes from a proxy that ignores queries.
        let is_in_doubt = named.is_empty() || visit.head.is_some_and(|it| it.is_copy);
        let latest = in_use.or(of_use.max().map(|_| present)).into_iter();
        let latest = latest.chain(is_in_doubt.then_some(self.wanted));
        let usable = latest.flat_map(|it| it.0.saturating_sub(STALE_PERIODS.into())..=it.0);
        usable
            .map(Period)
            .filter(|it| self.is_of_use(*it))
            .collect()
    }

    fn is_of_use(&self, period: Period) -> bool {
        Some(period) > self.floor().max(self.given)
            && period.0.saturating_add(STALE_PERIODS.into()) >= self.wanted.0
            && !self.trust.network().is_void(period)
    }

    /// The period by the mirror's clock, as its last reply had it.
    fn present_at<F>(&self, visit: &Visit<'_, F>) -> Option<Period> {
        Some(self.trust.network().schedule().period_at(visit.head?.time?))
    }

    fn floor(&self) -> Option<Period> {
        self.base.map(|it| it.floor)
    }

    fn path_to(&self, target: Period) -> String {
        let reach = self.floor().and_then(|floor| reach(floor, target));
        recipe_path(target, self.form, reach)
    }

    async fn fetch<F: Folder>(
        &mut self,
        visit: &mut Visit<'_, F>,
        recipe: Option<Vec<u8>>,
        target: Period,
    ) -> Result<Update, Error<F::Error>> {
        let recipe = match recipe {
            Some(recipe) => recipe,
            None => visit.get(&self.path_to(target), Route::PastProxies).await?,
        };
        self.follow(visit, &recipe, target).await
    }

    /// Makes the list of `target` by its recipe.
    async fn follow<F: Folder>(
        &mut self,
        visit: &mut Visit<'_, F>,
        recipe: &[u8],
        target: Period,
    ) -> Result<Update, Error<F::Error>> {
        let path = self.path_to(target);
        let recipe = self.read(recipe, &path)?;
        let Some(Base { list: base, .. }) = self.base.filter(|_| recipe.snapshot.is_none()) else {
            return self.start(visit, recipe, target, &path).await;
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
        let child = first.and_then(|step| self.advance(Some(base), step, target));
        let fits = child.is_ok();
        let flaw = match child.and_then(|child| self.rebuild(Some(child), &steps[1..], target)) {
            Ok(document) => {
                return Ok(Update::List {
                    document,
                    is_from_snapshot: false,
                });
            }
            Err(flaw) => flaw,
        };
        let is_from_base =
            |step: &&[u8]| crate::peek(step).is_ok_and(|it| it.base == Some(base.period()));
        let disputes =
            !fits && matches!(flaw, Flaw::Decode(_)) && steps.first().is_some_and(is_from_base);
        visit.folder.note_misfit(disputes);
        self.base = None;
        // Only a liar's deltas go wrong later, and the time until another request would tell it how many were applied.
        if fits {
            return Err(flaw.at(&path));
        }
        // The client may hold another list of that period than the mirror does.
        let path = recipe_path(target, self.form, None);
        let bytes = visit.get(&path, Route::PastProxies).await?;
        self.start(visit, self.read(&bytes, &path)?, target, &path)
            .await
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
        Ok(trust.verify(crate::decode_held_within(base, step, usize::MAX)?)?)
    }
}
