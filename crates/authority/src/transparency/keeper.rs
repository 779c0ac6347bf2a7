//! Finds the leaves that lead to the newest document's `log` line.
//!
//! Neither the disk nor a peer is trusted. Nothing of the present log is published until that line vouches for it, so
//! an old, empty or damaged disk costs only time.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use bytes::Bytes;
use lanternway_files::config::FileError;
use lanternway_format::{Body, DocumentId, Height, Log, Network};
use lanternway_log::{Bundle, Leaves};
use lanternway_net::{Endpoint, wire};

use super::folder::Folder;

/// Where missing leaves are found.
pub trait Sources: Sync {
    /// The parent of a document that this authority holds.
    fn parent_of(&self, child: DocumentId) -> Option<DocumentId>;
    fn peers(&self) -> Vec<Endpoint>;
    fn get(&self, peer: &Endpoint, path: &str) -> impl Future<Output = Option<Bytes>> + Send;
}

pub struct Keeper {
    folder: Folder,
    logs: BTreeMap<Height, Arc<Leaves>>,
    /// The log whose leaves a document has shown to be true and final, since the start.
    checked: Option<Height>,
    /// The parents that were read for leaves that aren't kept yet, so that no retry reads a week of documents again.
    parents: BTreeMap<DocumentId, DocumentId>,
}

impl Keeper {
    pub fn open(data_dir: &Path, network: &Network) -> Self {
        let folder = Folder::open(data_dir);
        let mut logs = folder.stored().clone();
        for log in logs.values_mut() {
            let size = final_despite_voidings(log.ids(), network);
            Arc::make_mut(log).truncate(size as u64);
        }
        Self {
            folder,
            logs,
            checked: None,
            parents: BTreeMap::new(),
        }
    }

    /// Brings the document's log up to its last final leaf.
    pub async fn follow(&mut self, newest: &Body, sources: &impl Sources) -> Result<(), String> {
        let Some(first) = newest.log_start() else {
            return Ok(());
        };
        let kept =
            (self.logs.get(&first).cloned()).unwrap_or_else(|| Leaves::new(first, []).into());
        let mut found = self.find(&kept, newest, sources).await.ok_or(
            "neither its own disk nor any peer has the leaves that the newest list commits to, so it signs no new checkpoint. It keeps asking; if no peer has them, restore the data folder's `log` from any authority's backup, and restart",
        )?;
        // A document that passes over another may show less to be final than that one did.
        let stays_final = self.checked == Some(first) && found.extends(kept.head());
        found.truncate(
            newest
                .final_leaves()
                .max(if stays_final { kept.size() } else { 0 }),
        );
        (self.parents).retain(|child, _| Some(child) > found.ids().last());
        self.logs.insert(first, found.into());
        self.checked = Some(first);
        Ok(())
    }

    /// The present log once it is checked, and those that have ended.
    pub fn published(&self, newest: &Body) -> BTreeMap<Height, Arc<Leaves>> {
        let mut logs = self.logs.clone();
        logs.retain(|first, _| has_ended(*first, newest) || Some(*first) == self.checked);
        logs
    }

    /// Whether it has the leaves of this head.
    pub fn has(&self, first: Height, head: Log) -> bool {
        self.logs.get(&first).is_some_and(|it| it.extends(head))
    }

    /// Takes up a log that has ended, unless it has more of it.
    pub fn restore(&mut self, log: Leaves) {
        if !self.has(log.first(), log.head()) {
            self.logs.insert(log.first(), log.into());
        }
    }

    /// Writes what the disk lacks.
    pub fn save(&mut self) -> Result<(), FileError> {
        self.logs.values().try_for_each(|log| self.folder.save(log))
    }

    async fn find(
        &mut self,
        kept: &Leaves,
        newest: &Body,
        sources: &impl Sources,
    ) -> Option<Leaves> {
        let size = newest.log?.size;
        let join = |mut start: Leaves, latest: &[DocumentId]| {
            start.truncate(size - latest.len() as u64);
            start.extend(latest.iter().rev().copied());
            start.check(newest).is_ok().then_some(start)
        };
        // The disk has more if the last document was older than its leaves.
        let stored = self.folder.stored().get(&kept.first()).cloned();
        let kept = (stored.as_deref())
            .filter(|it| it.extends(kept.head()))
            .unwrap_or(kept);
        let mut latest = Vec::new();
        // As a rule only the parent is missing. But the last that were kept may have been passed over since a voiding.
        for wanted in [size.saturating_sub(kept.size()), size] {
            latest = self.ancestors(newest, wanted, sources);
            if let Some(found) = join(kept.clone(), &latest) {
                return Some(found);
            }
        }
        for peer in sources.peers() {
            let start = fetch(sources, &peer, kept.first(), size - latest.len() as u64).await;
            if let Some(found) = start.and_then(|start| join(start, &latest)) {
                tracing::info!(%peer, leaves = size, "recovered the log");
                return Some(found);
            }
        }
        None
    }

    /// Up to so many of a document's ancestors, the latest first.
    fn ancestors(&mut self, newest: &Body, wanted: u64, sources: &impl Sources) -> Vec<DocumentId> {
        let mut found = Vec::from_iter(newest.parent.filter(|_| wanted > 0));
        while let Some(&child) = found.last().filter(|_| (found.len() as u64) < wanted)
            && let Some(parent) =
                (self.parents.get(&child).copied()).or_else(|| sources.parent_of(child))
        {
            self.parents.insert(child, parent);
            found.push(parent);
        }
        found
    }
}

/// Whether the log that begins at this height is older than the document's own.
pub fn has_ended(first: Height, newest: &Body) -> bool {
    first < newest.log_start().unwrap_or(newest.height)
}

/// The leaves of a head, from the first peer whose leaves lead to it.
pub async fn recover(first: Height, head: Log, sources: &impl Sources) -> Option<Leaves> {
    for peer in sources.peers() {
        let fetched = fetch(sources, &peer, first, head.size).await;
        if let Some(log) = fetched.filter(|it| it.extends(head)) {
            tracing::info!(%peer, leaves = head.size, "recovered a log that has ended");
            return Some(log);
        }
    }
    None
}

/// How many of these stored leaves are still known to be final. A leaf is made so by a child in the very next period.
fn final_despite_voidings(ids: &[DocumentId], network: &Network) -> usize {
    let is_void = |id: &DocumentId| network.is_void(id.period);
    let whole = &ids[..ids.iter().position(is_void).unwrap_or(ids.len())];
    let has_lost_child = (ids.last()).is_some_and(|id| network.is_void(id.period.next()));
    if whole.len() == ids.len() && !has_lost_child {
        return ids.len();
    }
    let follows = |pair: &[DocumentId]| pair[0].period.next() == pair[1].period;
    whole.windows(2).rposition(follows).map_or(0, |at| at + 1)
}

/// What a peer gives as a log's first `size` leaves.
async fn fetch(
    sources: &impl Sources,
    peer: &Endpoint,
    first: Height,
    size: u64,
) -> Option<Leaves> {
    let mut leaves = Leaves::new(first, []);
    for bundle in Bundle::all(size) {
        let bytes = sources
            .get(peer, &wire::log_path(first, &bundle.path()))
            .await?;
        leaves.extend(bundle.read(&bytes).ok()?);
    }
    Some(leaves)
}
