//! The log, by which a document commits to its ancestors.
//!
//! The annex holds the tree's frontier. So the next log follows from the parent alone, and an authority that
//! has lost its disk merges as the others do.

use std::collections::BTreeMap;

use crate::{
    Body, DocumentId, Height, Log, PublicKey, Seat, UnverifiedDocument,
    merkle::{self, Frontier},
};

/// Starts each line of the frontier. With a line for each node, an annex's delta carries only the new one.
const NODE: &str = "log-node ";

const CHECKPOINT_KEY: &str = "checkpoint-key";

impl Log {
    /// A document's leaf, before it is hashed.
    pub fn leaf(document: DocumentId) -> String {
        format!("{} {}\n", document.period, document.digest)
    }

    /// The log that a child of this document has, if it has any.
    pub fn after(parent: Option<&UnverifiedDocument>) -> Self {
        Self::of(&frontier_after(parent))
    }

    fn of(frontier: &Frontier) -> Self {
        Self {
            size: frontier.size(),
            root: frontier.root(),
        }
    }
}

/// Why a document's `log` line is false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum LogError {
    #[error("its annex's `log-node` lines don't lead to its `log` line")]
    Frontier,
    #[error("its `log` line is not its parent's log with that parent added")]
    Parent,
}

impl<E> Body<E> {
    /// The height of its log's first leaf, which is the same in all documents of one log.
    pub fn log_start(&self) -> Option<Height> {
        Some(self.height.before(self.log?.size))
    }

    /// How many of its log's leaves it shows to be final. Any others may yet be passed over.
    pub fn final_leaves(&self) -> u64 {
        (self.log_start()).map_or(0, |first| self.final_height().next().since(first))
    }
}

impl Body {
    /// The key that each seat's authority signs checkpoints with, by the annex.
    pub fn checkpoint_keys(&self) -> BTreeMap<Seat, PublicKey> {
        self.seat_lines(CHECKPOINT_KEY)
    }

    /// Records those keys in an annex that has none.
    pub fn add_checkpoint_keys(&mut self, keys: &BTreeMap<Seat, PublicKey>) {
        self.add_seat_lines(CHECKPOINT_KEY, keys);
    }

    /// Gives a body that has no log its parent's, with the parent added. The annex's other lines must be there already.
    pub fn continue_log(&mut self, parent: Option<&UnverifiedDocument>) {
        let frontier = frontier_after(parent);
        let lines = frontier.nodes().iter().map(|node| format!("{NODE}{node}"));
        // Not at the end, since `sanctioned` lines are found by bisection.
        self.unknown_annex_lines.splice(..0, lines);
        self.log = Some(Log::of(&frontier));
    }

    /// Checks any `log` line against the annex and the parent.
    pub fn check_log(&self, parent: Option<&UnverifiedDocument>) -> Result<(), LogError> {
        match self.log {
            Some(_) if self.frontier().is_none() => Err(LogError::Frontier),
            Some(log) if log != Log::after(parent) => Err(LogError::Parent),
            _ => Ok(()),
        }
    }

    fn frontier(&self) -> Option<Frontier> {
        let lines = self.unknown_annex_lines.iter();
        let nodes = lines.filter_map(|line| line.strip_prefix(NODE));
        let nodes = nodes.map(str::parse).collect::<Result<_, _>>().ok()?;
        Frontier::new(self.log?.size, nodes).filter(|it| Some(Log::of(it)) == self.log)
    }
}

/// After a parent with no log, or a broken one, a new log begins. Nothing may stop a merge.
fn frontier_after(parent: Option<&UnverifiedDocument>) -> Frontier {
    let Some(parent) = parent else {
        return Frontier::default();
    };
    let mut frontier = parent.unverified_body().frontier().unwrap_or_default();
    frontier.push(merkle::leaf([Log::leaf(parent.id()).as_bytes()]));
    frontier
}
