//! A log's leaves, and what they say of a document.

use lanternway_format::{Body, DocumentId, Hash256, Height, Log, Period};
use serde::Serialize;
use tlog_tiles::{Hash, HashReader};

/// Documents of successive heights, and their Merkle tree.
#[derive(Clone, Debug)]
pub struct Leaves {
    first: Height,
    ids: Vec<DocumentId>,
    pub(crate) hashes: Hashes,
}

/// The root of each full subtree, in the library's order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Hashes(Vec<Hash>);

/// What a log says of a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "verdict", rename_all = "lowercase")]
pub enum Verdict {
    /// It is a leaf.
    Logged {
        /// Its number, from 0.
        index: u64,
    },
    /// The log has documents before and after its period, and none of it. So it was passed over.
    Gap,
    /// The log has another document for its period.
    Contradicted {
        /// That document.
        logged: DocumentId,
    },
    /// It is from before the first leaf.
    Earlier,
    /// It is from after the last.
    Later,
}

/// Why leaves are not a document's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum FalseLeaves {
    #[error("the document of period {0} has no log, which merge version 5 brought")]
    NoLog(Period),
    #[error("leaf {0} is missing, or is not a period and a digest")]
    Malformed(u64),
    #[error("the leaves don't lead to the `log` line of period {0}")]
    Root(Period),
}

impl Leaves {
    /// The log that begins with a document of height `first`.
    pub fn new(first: Height, ids: impl IntoIterator<Item = DocumentId>) -> Self {
        let mut leaves = Self {
            first,
            ids: Vec::new(),
            hashes: Hashes::default(),
        };
        leaves.extend(ids);
        leaves
    }

    /// Reads what [`text`](Self::text) wrote.
    pub fn parse(first: Height, text: &str) -> Result<Self, FalseLeaves> {
        let read = |(line, index)| read_leaf(line).ok_or(FalseLeaves::Malformed(index));
        let ids: Result<Vec<_>, _> = text.trim_end().lines().zip(0..).map(read).collect();
        Ok(Self::new(first, ids?))
    }

    /// The leaves, which are a line each.
    pub fn text(&self) -> String {
        self.ids.iter().copied().map(Log::leaf).collect()
    }

    /// The height of its first document, which tells a network's logs apart.
    pub fn first(&self) -> Height {
        self.first
    }

    /// Its documents, the oldest first.
    pub fn ids(&self) -> &[DocumentId] {
        &self.ids
    }

    /// How many those are.
    pub fn size(&self) -> u64 {
        self.ids.len() as u64
    }

    /// Keeps at most so many.
    pub fn truncate(&mut self, size: u64) {
        let size = size.min(self.size());
        self.ids.truncate(size as usize);
        (self.hashes.0).truncate(tlog_tiles::stored_hash_count(size) as usize);
    }

    /// Its size and root.
    pub fn head(&self) -> Log {
        self.head_at(self.size())
    }

    /// Whether it had this head, now or when it was smaller.
    pub fn extends(&self, head: Log) -> bool {
        head.size <= self.size() && self.head_at(head.size) == head
    }

    /// What precedes a checkpoint in a request to a [witness](https://c2sp.org/tlog-witness) that knows the first
    /// `old` leaves: the proof that the log has only grown since.
    pub fn proof_since(&self, old: u64) -> Option<String> {
        let proof = match old {
            0 => Vec::new(),
            _ => tlog_tiles::prove_tree(self.size(), old, &self.hashes).ok()?,
        };
        let lines = String::from_iter(proof.iter().map(|hash| format!("{hash}\n")));
        Some(format!("old {old}\n{lines}\n"))
    }

    /// Checks that it begins with this document's log. Nothing vouches for any further leaves.
    pub fn check<E>(&self, document: &Body<E>) -> Result<(), FalseLeaves> {
        let head = document.log.ok_or(FalseLeaves::NoLog(document.period))?;
        let holds = document.log_start() == Some(self.first) && self.extends(head);
        holds
            .then_some(())
            .ok_or(FalseLeaves::Root(document.period))
    }

    /// What it says of a document. Only [final](Body::final_leaves) leaves give a verdict that lasts.
    pub fn verdict(&self, document: DocumentId) -> Verdict {
        match (self.ids).binary_search_by_key(&document.period, |id| id.period) {
            Ok(index) if self.ids[index] == document => Verdict::Logged {
                index: index as u64,
            },
            Ok(index) => Verdict::Contradicted {
                logged: self.ids[index],
            },
            Err(index) if index == self.ids.len() => Verdict::Later,
            Err(0) => Verdict::Earlier,
            Err(_) => Verdict::Gap,
        }
    }

    fn head_at(&self, size: u64) -> Log {
        let root = tlog_tiles::tree_hash(size, &self.hashes).expect("all hashes are in memory");
        Log {
            size,
            root: Hash256(root.0),
        }
    }
}

impl Extend<DocumentId> for Leaves {
    fn extend<I: IntoIterator<Item = DocumentId>>(&mut self, ids: I) {
        for id in ids {
            let new =
                tlog_tiles::stored_hashes(self.size(), Log::leaf(id).as_bytes(), &self.hashes);
            (self.hashes.0).extend(new.expect("all hashes are in memory"));
            self.ids.push(id);
        }
    }
}

impl HashReader for Hashes {
    fn read_hashes(&self, indexes: &[u64]) -> Result<Vec<Hash>, tlog_tiles::Error> {
        Ok(indexes.iter().map(|at| self.0[*at as usize]).collect())
    }
}

/// Any spelling will do, since the leaf is spelled anew before it is hashed.
pub(crate) fn read_leaf(line: &str) -> Option<DocumentId> {
    let (period, digest) = line.trim().split_once(' ')?;
    Some(DocumentId {
        period: Period(period.parse().ok()?),
        digest: digest.parse().ok()?,
    })
}
