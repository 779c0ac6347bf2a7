//! The votes behind a chain: which of them an archive's folder has, and saving them.

use std::collections::BTreeMap;

use anyhow::bail;
use lanternway_files::config::FileError;
use lanternway_format::{Document, Period};
use lanternway_monitor::{Check, NoPass};
use lanternway_protocol::check_votes;

use crate::inspect::source::Source;

pub struct Votes {
    pub saved: u64,
    /// No votes may be lacking from this period on. An archive that began late never had its oldest lists', but only
    /// its keeper can tell that from a loss.
    expected_from: Period,
    /// Whether an archive's folder has the votes of each list that it should.
    held: BTreeMap<Period, bool>,
}

impl Votes {
    pub fn expected_from(period: Option<u64>) -> Self {
        Self {
            saved: 0,
            expected_from: Period(period.unwrap_or(0)),
            held: BTreeMap::new(),
        }
    }

    /// Call it for each list, with its `parent` if that is at hand.
    pub fn look_for(
        &mut self,
        source: &Source<'_>,
        list: &Document,
        parent: Option<&Document>,
    ) -> anyhow::Result<()> {
        let (Some(archive), id) = (&source.archive, list.id()) else {
            return Ok(());
        };
        let (period, catalog) = (id.period, archive.catalog());
        let votes = catalog.has_votes(id).then(|| archive.votes(id)).flatten();
        if votes.is_none() && archive.has_damaged_votes(id) {
            source.ensure_readable()?;
            bail!(NoPass::Failed(format!(
                "the archive's votes of period {period} are damaged; `lanternway archive` makes them again if it can"
            )));
        }
        // Votes are differences from the parent, so none are kept, and none can be checked, without it.
        let parent = (parent.cloned()).or_else(|| archive.list(catalog.parent(id)?));
        if parent.is_none() && list.body().parent.is_some() {
            return Ok(());
        }
        let checked = votes.map(|it| check_votes(&source.network, &it, list, parent.as_ref()));
        match checked {
            Some(Err(cause)) if period >= self.expected_from => bail!(NoPass::Failed(format!(
                "the archive's votes of period {period} are not whole: {cause}; `lanternway archive` fetches them again if it can"
            ))),
            // The newest list's votes have until the next list.
            None if Some(id) == catalog.newest() => {}
            checked => drop((self.held).insert(period, checked.is_some_and(|it| it.is_ok()))),
        }
        Ok(())
    }

    /// The period from which all votes are held, if any are.
    pub fn held_from(&self) -> Check<Option<Period>> {
        let newest_first = || self.held.iter().rev().map(|(period, it)| (*period, *it));
        let lacking =
            newest_first().filter(|(period, is_held)| !is_held && *period >= self.expected_from);
        match Vec::from_iter(lacking.map(|(period, _)| period))[..] {
            [] => Ok((newest_first().take_while(|it| it.1).last()).map(|(period, _)| period)),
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
