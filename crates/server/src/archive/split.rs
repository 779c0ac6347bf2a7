//! A held document that the chain shows to be a second one of its period.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use lanternway_files::config;
use lanternway_format::{Document, Period};
use lanternway_net::wire::MAX_UPDATE_BYTES;

use super::waiter::STALL;
use super::{Archive, Form, Item};

/// The text of the last such document. A chain is mended backwards, so that is where the two parted.
const FILE: &str = "split";
/// The same with its annex, as a snapshot. It is served, for an archive that was off while the twin was.
const WHOLE_FILE: &str = "split.whole";

/// The snapshot of the last twin that was replaced in this folder. Whoever fetches it checks it.
pub(super) fn replaced_in(folder: &Path) -> Option<Bytes> {
    let snapshot = config::read_bytes(&folder.join(WHOLE_FILE), MAX_UPDATE_BYTES as u64);
    snapshot.ok().map(Bytes::from)
}

pub(super) fn is_in(folder: &Path) -> bool {
    folder.join(FILE).exists()
}

impl Archive {
    /// Whether it has replaced a twin, and still had that one's text at the last look. It never waits for the disk.
    pub fn has_seen_split(&self) -> bool {
        self.shared.has_split.load(Relaxed)
    }

    /// The period and the snapshot of the last twin that it has replaced. It never waits for the disk.
    pub(crate) fn replaced_twin(&self) -> Option<(Period, Bytes)> {
        let snapshot = self.shared.replaced_twin.borrow().clone()?;
        Some((lanternway_codec::peek(&snapshot).ok()?.period, snapshot))
    }

    /// Has the reader look for that text, unless it is busy. A look that doesn't end is also how an idle server
    /// learns that its disk hangs.
    pub(crate) fn look_for_split(&self, patience: Duration) {
        if self.shared.reader.behind().is_none() || !patience.is_zero() {
            let shared = self.shared.clone();
            let look = move || (shared.has_split).store(is_in(&shared.disk.folder), Relaxed);
            self.shared.reader.run(patience, look);
        }
    }

    /// Stops serving the document of the period of `child`'s parent, if it is not that parent. No client
    /// on the chain could use a delta from it. The true one is then missing, and is fetched as any is. Blocks.
    pub(crate) fn remove_twin_of_parent(&self, child: &Document) {
        let Some(parent) = child.body().parent else {
            return;
        };
        let held = self.shared.read(parent.period);
        let Some(twin) = held.filter(|it| it.digest() != parent.digest) else {
            return;
        };
        let (period, path) = (parent.period, self.shared.disk.folder.join(FILE));
        tracing::error!(
            "two documents were signed for period {period}; the one that was served here is kept as {}",
            path.display()
        );
        let disk = self.shared.disk.clone();
        let snapshot = Bytes::from(lanternway_codec::encode_from(None, &twin));
        (self.shared.replaced_twin).send_replace(Some(snapshot.clone()));
        let replace = move || {
            let written = config::write_atomically(&path, &twin.to_text())
                .and_then(|()| config::write_atomically(&disk.folder.join(WHOLE_FILE), &snapshot));
            match written {
                Ok(()) => disk.remove(period),
                Err(error) => {
                    tracing::error!("its file is set aside instead: {error}");
                    disk.set_aside(period);
                }
            }
        };
        self.shared.writer.run(STALL, replace);
        self.look_for_split(STALL);
        let mut index = self.shared.index();
        index.parents.remove(&period);
        index.recent.remove(&period);
        index.unwritten.remove(&period);
        index.maps.remove(period);
        index.bygone.clear();
        index.replies.retain(|Item { target, form }| {
            let base = match form {
                Form::DeltaFrom(base) | Form::MapDeltaFrom(base) => Some(base),
                Form::WholeFrom(base) | Form::AnnexFrom(base) => base,
                Form::FirstStep(base, _) => Some(base),
                // It may pass through the twin.
                Form::Steps(..) => return false,
                Form::Snapshot | Form::MapSnapshot | Form::Text | Form::AnnexText => None,
            };
            target != period && base != Some(period)
        });
    }
}
