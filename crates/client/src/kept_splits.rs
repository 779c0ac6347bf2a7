//! The lists that a client keeps as [evidence](crate::split).

use lanternway_format::{DocumentId, LeanDocument};

/// One list is proof enough, and each takes megabytes.
pub(crate) const MAX_SPLITS: usize = 4;

/// A list that this client held, while servers held another of the same period.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Split {
    /// The list, with its signatures. Beside its twin, it shows who signed both.
    pub document: LeanDocument,
    /// Whether a signed list or the authorities' sealed answers showed that there is a twin. If not,
    /// that is only the word of servers that may lie.
    pub is_confirmed: bool,
}

#[derive(Default)]
pub(crate) struct Splits {
    /// The least worth keeping comes first, so that no liar's claims displace what is confirmed.
    pub kept: Vec<Split>,
    /// The list that servers claim another in place of, during one refresh. It is kept only once it is
    /// replaced, and not if its successor shows that they lied.
    pub disputed: Option<LeanDocument>,
}

impl Splits {
    pub fn keep(&mut self, document: LeanDocument, is_confirmed: bool) {
        let period = document.period();
        let is_outranked = |it: &Split| it.document.period() == period && !it.is_confirmed;
        self.kept.retain(|it| !is_outranked(it));
        if self.kept.iter().all(|it| it.document.period() != period) {
            self.kept.push(Split {
                document,
                is_confirmed,
            });
        }
        (self.kept).sort_by_key(|it| (it.is_confirmed, it.document.period()));
        (self.kept).drain(..self.kept.len().saturating_sub(MAX_SPLITS));
    }

    pub(crate) fn find(&self, id: DocumentId) -> Option<&Split> {
        self.kept.iter().find(|it| it.document.id() == id)
    }

    /// Whether no delta is to be asked for from this list.
    pub fn bars(&self, id: DocumentId) -> bool {
        self.disputed.as_ref().is_some_and(|it| it.id() == id)
            || self.find(id).is_some_and(|it| it.is_confirmed)
    }
}

impl std::fmt::Display for Split {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        if !self.is_confirmed {
            f.write_str("unless the servers lie, ")?;
        }
        let DocumentId { period, digest } = self.document.id();
        write!(
            f,
            "two lists were signed for period {period}, and this client held the one with digest {digest}"
        )
    }
}
