//! A held document that the chain shows to be a second one of its period.

use lanternway_files::config;
use lanternway_format::Document;

use super::waiter::STALL;
use super::{Archive, Form, Item};

/// The text of the last such document. A chain is mended backwards, so that is where the two parted.
const FILE: &str = "split";

impl Archive {
    /// Whether it has replaced a twin, and still has that one's text.
    pub fn has_seen_split(&self) -> bool {
        // The thread that serves asks this, and must not wait for the disk.
        !self.has_stalled() && self.shared.disk.folder.join(FILE).exists()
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
        let replace = move || match config::write_atomically(&path, &twin.to_text()) {
            Ok(()) => disk.remove(period),
            Err(error) => {
                tracing::error!("its file is set aside instead: {error}");
                disk.set_aside(period);
            }
        };
        self.shared.writer.run(STALL, replace);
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
