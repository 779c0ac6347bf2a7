//! The lists that clients may hold, in memory: the newest whole, and each other as its changes from a later one.
//!
//! A delta needs its base, and decoding that from the disk takes several times as long as the delta
//! does. So each is decoded once. Whatever is missing here is only read again.

use std::collections::BTreeMap;
use std::sync::Arc;

use lanternway_format::{Digest, Flags, LeanBody, LeanEntry, Period};

/// A usual week of 80,000 relays keeps a seventh of this. It is about 100 MB.
const MAX_KEPT_ENTRIES: usize = 500_000;

/// Bodies by period, each with its document's digest.
#[derive(Default)]
pub(super) struct Past {
    newest: Option<(Arc<LeanBody>, Digest)>,
    steps: BTreeMap<Period, Step>,
    /// The old body that was last added or made. Both mostly go latest first, so the next is one step from it.
    at_hand: Option<Arc<LeanBody>>,
    /// The period whose file is being read, unless it was forgotten meanwhile.
    reading: Option<Period>,
}

/// How to make a body from that of a later period.
struct Step {
    from: Period,
    header: LeanBody,
    digest: Digest,
    splices: Vec<Splice>,
    /// They apply after the splices.
    tweaks: Vec<Tweak>,
}

/// So many entries stay, the next is then removed or not, and one may be put in.
struct Splice {
    kept: u32,
    removes: bool,
    added: Option<LeanEntry>,
}

/// Nine of ten changes are only to these two fields.
struct Tweak {
    index: u32,
    weight: u32,
    flags: Flags,
}

impl Past {
    pub(super) fn get(&mut self, period: Period) -> Option<(Arc<LeanBody>, Digest)> {
        let newest @ (body, _) = self.newest.as_ref()?;
        if body.period == period {
            return Some(newest.clone());
        }
        let last = self.steps.get(&period)?;
        let mut way = Vec::from_iter(std::iter::successors(Some(last), |it| {
            self.steps.get(&it.from)
        }));
        // The list in use is asked for before each base, and must not make the next base start from the top.
        let is_near = way.len() == 1;
        let on_the_way = self.at_hand.take_if(|_| !is_near).and_then(|near| {
            way.truncate(way.iter().position(|it| it.header.period == near.period)?);
            Some(near)
        });
        let mut body = on_the_way.unwrap_or_else(|| body.clone());
        if !way.is_empty() {
            let (mut entries, mut spare) = (Arc::unwrap_or_clone(body).entries, Vec::new());
            for step in way.into_iter().rev() {
                step.apply(&mut entries, &mut spare);
                std::mem::swap(&mut entries, &mut spare);
            }
            body = last.header.with_entries(entries).into();
        }
        self.at_hand.get_or_insert_with(|| body.clone());
        Some((body, last.digest))
    }

    pub(super) fn digest(&self, period: Period) -> Option<Digest> {
        let newest = self.newest.as_ref().filter(|it| it.0.period == period);
        (newest.map(|it| it.1)).or_else(|| Some(self.steps.get(&period)?.digest))
    }

    pub(super) fn begin_read(&mut self, period: Period) {
        self.reading = Some(period);
    }

    /// Adds what was read, unless its period may have another document by now.
    pub(super) fn end_read(&mut self, body: Arc<LeanBody>, digest: Digest) {
        if self.reading.take().is_some() {
            self.add(body, digest);
        }
    }

    pub(super) fn add(&mut self, body: Arc<LeanBody>, digest: Digest) {
        let Some((newest, _)) = self.newest.clone() else {
            self.newest = Some((body, digest));
            return;
        };
        if body.period > newest.period {
            let (_, old_digest) = self
                .newest
                .replace((body.clone(), digest))
                .expect("just seen");
            let step = Step::between(&body, &newest, old_digest);
            self.steps.insert(newest.period, step);
            // Bodies that are made from the newest share the most with it.
            self.at_hand = None;
        } else if body.period < newest.period {
            let nearest = self.steps.range(body.period.next()..).next();
            let later = (nearest.map(|(period, _)| *period)).and_then(|it| Some(self.get(it)?.0));
            let step = Step::between(&later.unwrap_or(newest), &body, digest);
            self.steps.insert(body.period, step);
            self.at_hand = Some(body);
        }
        while self.kept_entries() > MAX_KEPT_ENTRIES {
            self.steps.pop_first();
        }
    }

    /// Forgets this period, if it is known, and with it the earlier ones, which may be made from it.
    pub(super) fn forget(&mut self, period: Period) {
        self.reading.take_if(|it| *it == period);
        if (self.newest.as_ref()).is_some_and(|(newest, _)| newest.period == period) {
            *self = Self::default();
        } else if self.steps.contains_key(&period) {
            self.steps.retain(|other, _| *other > period);
            self.at_hand = None;
        }
    }

    fn kept_entries(&self) -> usize {
        self.steps.values().map(|step| step.splices.len()).sum()
    }
}

impl Step {
    fn between(from: &LeanBody, to: &LeanBody, digest: Digest) -> Self {
        let (mut splices, mut tweaks, mut kept) = (Vec::new(), Vec::new(), 0);
        let mut splice = |kept: &mut u32, removes, added: Option<&LeanEntry>| {
            splices.push(Splice {
                kept: std::mem::take(kept),
                removes,
                added: added.cloned(),
            });
        };
        let mut rest = from.entries.iter().peekable();
        for (entry, index) in to.entries.iter().zip(0..) {
            let shared = rest.next_if(|old| old.is_shared_with(entry));
            while shared.is_none() && rest.next_if(|old| old.id < entry.id).is_some() {
                splice(&mut kept, true, None);
            }
            match shared.or_else(|| rest.next_if(|old| old.id == entry.id)) {
                Some(old) if old.differs_only_by_votes(entry) => {
                    let (weight, flags) = (entry.weight, entry.flags);
                    if (old.weight, old.flags) != (weight, flags) {
                        tweaks.push(Tweak {
                            index,
                            weight,
                            flags,
                        });
                    }
                    kept += 1;
                }
                old => splice(&mut kept, old.is_some(), Some(entry)),
            }
        }
        // Whatever follows the last splice is left out.
        splice(&mut kept, false, None);
        splices.shrink_to_fit();
        tweaks.shrink_to_fit();
        Self {
            from: from.period,
            header: to.with_entries(Vec::new()),
            digest,
            splices,
            tweaks,
        }
    }

    /// It moves the entries, and so touches the fields of only those that come or go.
    fn apply(&self, from: &mut Vec<LeanEntry>, to: &mut Vec<LeanEntry>) {
        to.reserve(from.len() + self.splices.len());
        let mut from = from.drain(..);
        for splice in &self.splices {
            to.extend(from.by_ref().take(splice.kept as usize));
            to.extend(splice.added.clone());
            if splice.removes {
                from.next();
            }
        }
        for tweak in &self.tweaks {
            let entry = &mut to[tweak.index as usize];
            (entry.flags, entry.weight) = (tweak.flags, tweak.weight);
        }
    }
}

#[test]
fn a_list_that_was_replaced_while_it_was_read_is_not_kept() {
    use lanternway_format::{Timestamp, testing::TestNetwork};
    let test = TestNetwork::new(Timestamp::from_secs(60), std::time::Duration::from_secs(60));
    let list = test.sign(test.body(Period(1), None, Vec::new()));
    for (forgotten, is_kept) in [(1, false), (2, true)] {
        let mut past = Past::default();
        past.begin_read(Period(1));
        past.forget(Period(forgotten));
        past.end_read(list.lean_body(), list.digest());
        assert_eq!(past.get(Period(1)).is_some(), is_kept);
    }
}
