//! The votes behind a chain: which of them an archive's folder has, and saving them.

use anyhow::bail;
use lanternway_archive::WAITING_LISTS;
use lanternway_files::config::FileError;
use lanternway_format::{Document, Period};
use lanternway_monitor::{Check, NoPass};
use lanternway_protocol::check_votes;

use crate::inspect::source::Source;

#[derive(Default)]
pub struct Votes {
    pub saved: u64,
    /// Whether an archive's folder has the votes of each list that it should, the newest first.
    held: Vec<(Period, bool)>,
}

impl Votes {
    /// Call it for each list, from the newest back.
    pub fn look_for(&mut self, source: &Source<'_>, list: &Document) -> anyhow::Result<()> {
        let (Some(archive), id) = (&source.archive, list.id()) else {
            return Ok(());
        };
        if archive.has_damaged_votes(id) {
            bail!(NoPass::Failed(format!(
                "the archive's votes of period {} are damaged; `lanternway archive` makes them again if it can",
                id.period
            )));
        }
        let catalog = archive.catalog();
        let is_held = catalog.has_votes(id);
        // The newest list's votes have until the next list, and none are kept behind a list whose parent is missing.
        if is_held || Some(id) != catalog.newest() && !catalog.lacks_parent(id) {
            self.held.push((id.period, is_held));
        }
        Ok(())
    }

    /// The period from which all votes are held, if any are. None may be missing from the `asked` period on.
    ///
    /// By default the oldest lists may lack theirs, which an archive that began late never got. But not the latest:
    /// no parity names those yet, so nothing else would show that they were removed.
    pub fn held_from(&self, asked: Option<Period>) -> Check<Option<Period>> {
        let expected = match asked {
            Some(asked) => self.held.partition_point(|(period, _)| *period >= asked),
            None => (self.held.iter().rposition(|(_, is_held)| *is_held))
                .map_or(WAITING_LISTS, |oldest| WAITING_LISTS.max(oldest)),
        };
        let lacking = self.held.iter().take(expected).filter(|it| !it.1);
        match Vec::from_iter(lacking.map(|(period, _)| period))[..] {
            [] => Ok((self.held.iter().take_while(|it| it.1).last()).map(|(period, _)| *period)),
            ref all @ [latest, ..] => Err(NoPass::NotChecked(format!(
                "the archive lacks the votes of {} of these lists, the latest of period {latest}; `--votes-from {}` checks the rest",
                all.len(),
                latest.next()
            ))),
        }
    }

    /// Saves them, if that was asked for and they are to be had.
    pub async fn save(
        &mut self,
        source: &Source<'_>,
        document: &Document,
        parent: Option<&Document>,
    ) -> anyhow::Result<()> {
        if source.save.is_none() {
            return Ok(());
        }
        let check = |votes: &[u8]| Ok(check_votes(&source.network, votes, document, parent)?);
        match source.evidence(document.id(), check).await {
            // The chain holds without them.
            Err(error) if !error.is::<FileError>() => {
                let period = document.period();
                tracing::warn!("no votes of period {period} are saved: {error:#}");
            }
            found => self.saved += u64::from(found?.is_some()),
        }
        Ok(())
    }
}
