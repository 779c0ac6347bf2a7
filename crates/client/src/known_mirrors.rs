//! Which mirrors a client knows, in what order it asks them, and what it has told them.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{Digest, DocumentId, Period};
use serde::{Deserialize, Serialize};

use crate::{Mirror, precedence::Precedence};

#[derive(Default)]
pub(crate) struct Mirrors {
    /// The program's, which are asked before any server.
    pub named: Vec<Mirror>,
    /// Those of them that were named as servers, and turned out to be mirrors.
    pub guessed: Vec<Mirror>,
    /// The network file's and the newest list's, which are asked when no server is reached.
    spare: Vec<Mirror>,
    /// Whether no server has answered since a mirror last had to stand in.
    pub are_servers_blocked: bool,
    pub precedence: Precedence,
    /// Orders the spare ones, once there are several.
    seed: Option<u64>,
    pub bucket: Option<Bucket>,
    /// The last list that came from a mirror to a request that named no base.
    pub first_list: Option<DocumentId>,
    /// The last stale list that the only source gave, if it was new to the whole bucket, and the period in which it came.
    pub stale_news: Option<(DocumentId, Period)>,
    /// The last list that each has given from a snapshot.
    pub given: BTreeMap<Mirror, Period>,
    /// How far a slow clock is still behind their `Date`. The next list is fetched so much sooner.
    pub lag: Duration,
}

impl Mirrors {
    pub fn new(named: Vec<Mirror>, precedence: Precedence) -> Self {
        Self {
            seed: precedence.seed,
            precedence,
            named: distinct(named),
            ..Self::default()
        }
    }

    /// Takes these as the spare ones. Those that it has keep their order, so it stays with one that works.
    pub fn set_spare(&mut self, mut spare: Vec<Mirror>) {
        self.spare.retain(|it| spare.contains(it));
        if spare.len() > 1 {
            self.seed.get_or_insert_with(crate::random::random);
        }
        spare.sort_by_cached_key(|it| Digest::of_value(&(self.seed, it.to_string())));
        self.spare = distinct([std::mem::take(&mut self.spare), spare].concat());
    }

    /// Has later starts take the spare ones in the same order.
    pub fn keep_order(&mut self) {
        self.precedence.seed = self.seed;
    }

    pub fn spare(&self) -> Vec<Mirror> {
        Vec::from_iter(
            self.spare
                .iter()
                .filter(|it| !self.named.contains(it))
                .cloned(),
        )
    }

    /// Those to ask for an annex before the servers, and those to ask only if no server gives it.
    pub fn for_annex(&self) -> [Vec<Mirror>; 2] {
        match self.are_servers_blocked {
            true => [[self.named.clone(), self.spare()].concat(), Vec::new()],
            false => [self.named.clone(), self.spare()],
        }
    }

    pub fn bucket_of(&mut self, base: DocumentId) -> Option<&mut Bucket> {
        self.bucket.as_mut().filter(|it| it.base == base)
    }

    /// Has the client ask as a new one does, for as long as this is its base.
    pub fn hide(&mut self, base: DocumentId) -> &mut History {
        let history = self
            .bucket_of(base)
            .map(|it| it.history)
            .unwrap_or_default();
        &mut self
            .bucket
            .insert(Bucket {
                base,
                floor: None,
                history,
            })
            .history
    }

    /// The client keeps to a mirror that works, so that few see it.
    pub(crate) fn prefer(&mut self, mirror: &Mirror) {
        for mirrors in [&mut self.named, &mut self.spare] {
            mirrors.sort_by_key(|it| it != mirror);
        }
    }
}

/// A mirror that is named twice must not be its own second source.
pub(crate) fn distinct(mut mirrors: Vec<Mirror>) -> Vec<Mirror> {
    let mut seen = std::collections::BTreeSet::new();
    mirrors.retain(|it| seen.insert(it.clone()));
    mirrors
}

/// A base stays in the bucket of its first request. Otherwise a mirror that withheld lists would see in which period
/// the client crossed a bucket's edge, and so learn the period held.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bucket {
    pub base: DocumentId,
    /// `None` once a mirror's deltas have failed. The client then asks as a new one does.
    pub floor: Option<Period>,
    /// It has a file of its own.
    #[serde(skip)]
    pub history: History,
}

/// What has happened at mirrors since a base was first named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    /// The period of the first request. Everyone in the bucket held an earlier one.
    pub first_wanted: Option<Period>,
    /// Whether a mirror claims another list of the base's period. The snapshot may come much later, and from elsewhere.
    pub is_disputed: bool,
}
