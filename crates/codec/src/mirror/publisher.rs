//! Making a mirror's files from a history of documents.

use std::collections::BTreeMap;

use lanternway_format::{Digest, Document, DocumentId, Form, LeanDocument, Period};

use super::files::{REACHES, Recipe, Snapshot, annex_path, recipe_path};
use crate::{encode_annex, encode_lean};

/// New clients start from one snapshot for this many periods, so that proxies keep it and a download can resume.
/// At hourly periods that is a day, after which the delta that follows it is a twentieth of its length.
pub const SNAPSHOT_PERIODS: u64 = 24;

const FORMS: [Form; 2] = [Form::List, Form::Map];
const LONGEST_REACH: u64 = REACHES[REACHES.len() - 1];

/// One of a mirror's files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct File {
    /// Its path in the folder.
    pub path: String,
    /// Its content.
    pub bytes: Vec<u8>,
}

/// Makes the files for one list after another. It keeps the deltas between them, so each is encoded once.
#[derive(Default)]
pub struct Publisher {
    steps: BTreeMap<Period, Step>,
}

/// The deltas to a document from its parent, in each of the [`FORMS`].
struct Step {
    to: DocumentId,
    from: DocumentId,
    /// The parent's own parent.
    before: Option<DocumentId>,
    deltas: [Vec<u8>; 2],
}

impl Publisher {
    /// The files that lead to `target`, each after those that it points to.
    ///
    /// New clients start from the snapshot of `start`, which is no later. `load` gives the earlier documents, as far as they
    /// are held. A bucket that lacks any is sent to the snapshot as a whole, since otherwise it would fall in two.
    pub fn files(
        &mut self,
        target: &Document,
        start: &Document,
        load: impl Fn(Period) -> Option<Document>,
    ) -> Vec<File> {
        let load = |id: DocumentId| load(id.period).filter(|it| it.id() == id);
        let (period, network) = (target.period(), target.body().network);
        let (steps, oldest) = self.steps_to(target, load);
        let mut files = Vec::new();
        let mut add = |path, bytes| files.push(File { path, bytes });
        let (starts, targets) = (forms_of(start), forms_of(target));
        for (index, form) in FORMS.into_iter().enumerate() {
            let bytes = encode_lean(None, &starts[index]);
            let snapshot = Snapshot {
                period: start.period(),
                digest: Digest::of(&bytes),
                length: bytes.len(),
            };
            add(snapshot.path(), bytes);
            let rest = (start.period() < period)
                .then(|| encode_lean(Some(&starts[index]), &targets[index]));
            let new = Recipe {
                network,
                snapshot: Some(snapshot),
                steps: Vec::from_iter(rest.as_deref()),
            }
            .to_bytes();
            for reach in REACHES {
                let floor = Period(period.0.saturating_sub(reach));
                let steps = steps.iter().rev().filter(|step| step.to.period > floor);
                let steps = steps.map(|step| &step.deltas[index][..]).collect();
                let bytes = Recipe {
                    network,
                    snapshot: None,
                    steps,
                }
                .to_bytes();
                // Each delta costs the client a pass over the whole list, so they must save much.
                let is_of_use = oldest <= floor && 2 * bytes.len() < snapshot.length + new.len();
                add(
                    recipe_path(period, form, Some(reach)),
                    if is_of_use { bytes } else { new.clone() },
                );
            }
            add(recipe_path(period, form, None), new);
        }
        let parent = target.body().parent.and_then(load);
        add(
            annex_path(period, true),
            encode_annex(parent.as_ref().map(|it| &**it.body()), target),
        );
        add(annex_path(period, false), encode_annex(None, target));
        files
    }

    /// Whether the chain that leads to `target` is known to have no list of `period`. Such a list may be void.
    pub fn leaves_out(
        &mut self,
        target: &Document,
        period: Period,
        load: impl Fn(Period) -> Option<Document>,
    ) -> bool {
        let (steps, _) = self.steps_to(target, |id| load(id.period).filter(|it| it.id() == id));
        let links = steps.iter().map(|it| (it.from, it.before));
        (links.chain([(target.id(), target.body().parent)])).any(|(child, parent)| {
            parent.map(|it| it.period) < Some(period) && period < child.period
        })
    }

    /// The steps, the latest first, and the period from which on they leave out no document.
    fn steps_to(
        &mut self,
        target: &Document,
        load: impl Fn(DocumentId) -> Option<Document>,
    ) -> (Vec<&Step>, Period) {
        let floor = Period(target.period().0.saturating_sub(LONGEST_REACH));
        // The list before this one may be published again.
        self.steps.retain(|period, _| *period >= floor);
        let (mut to, mut parent) = (target.id(), target.body().parent);
        let (mut periods, mut loaded) = (Vec::new(), None);
        while let Some(from) = parent.filter(|_| to.period > floor) {
            let child = loaded.take();
            if self.steps.get(&to.period).is_none_or(|step| step.to != to) {
                let child = child.or_else(|| load(to).as_ref().map(forms_of));
                let Some((child, base)) = child.zip(load(from)) else {
                    break;
                };
                let bases = loaded.insert(forms_of(&base));
                let deltas = [0, 1].map(|form| encode_lean(Some(&bases[form]), &child[form]));
                let before = base.body().parent;
                self.steps.insert(
                    to.period,
                    Step {
                        to,
                        from,
                        before,
                        deltas,
                    },
                );
            }
            periods.push(to.period);
            let step = &self.steps[&to.period];
            (to, parent) = (step.from, step.before);
        }
        let oldest = parent.map_or(Period(0), |_| to.period);
        (
            periods.iter().map(|period| &self.steps[period]).collect(),
            oldest,
        )
    }
}

/// What a client that asks in each of the [`FORMS`] holds of a document.
fn forms_of(document: &Document) -> [LeanDocument; 2] {
    let list = document.lean();
    let map = list.body().proves_keys().then(|| list.to_map()).flatten();
    [list.clone(), map.unwrap_or(list)]
}
