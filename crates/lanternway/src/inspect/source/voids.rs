//! Void lists are properly signed, and stay in an archive's folder. With a network file from before their voiding, an
//! audit would take them for the true chain, or for a second one. So it stops at any sign of that, and blames nobody.

use anyhow::ensure;
use lanternway_format::{Document, Network, VoidPeriods};
use lanternway_net::system_time;

use super::Source;

impl Source<'_> {
    /// While void lists are the latest that an archive has, the true ones are beside their chain.
    pub(super) async fn check_network_file(&self, newest: &Document) -> anyhow::Result<()> {
        check_voidings(&self.network, newest)?;
        let off_chain = self.off_chain().await?;
        let beside = match off_chain.last() {
            Some(period) => self.document_if_held(*period).await?,
            None => None,
        };
        let Some(beside) = beside.filter(|it| check_voidings(&self.network, it).is_err()) else {
            return Ok(());
        };
        let parent = beside.body().parent.map(|it| it.period);
        let mut around = Vec::new();
        for period in parent.into_iter().chain([beside.period().next()]) {
            if !off_chain.contains(&period) {
                around.extend(self.document_if_held(period).await?);
            }
        }
        check_beside(&self.network, &beside, &around)
    }

    /// The [parent](Self::parent), for a walk back from the newest list.
    pub async fn step_back(&self, child: &Document) -> anyhow::Result<Option<Document>> {
        let parent = self.parent(child).await?;
        if let Some(list) = &parent {
            check_past_voidings(&self.network, list)?;
        }
        Ok(parent)
    }
}

/// Refuses a newest list that names void periods which the network file doesn't.
pub fn check_voidings(network: &Network, newest: &Document) -> anyhow::Result<()> {
    check_runs(network, newest, |_| true)
}

/// The same for one of its ancestors. A voiding that stands is named until past its end, so a walk back has met it by
/// the time that it lies ahead. One that only earlier lists name was undone.
pub fn check_past_voidings(network: &Network, list: &Document) -> anyhow::Result<()> {
    check_runs(network, list, |void| void.last < list.period())
}

/// The same for a list beside the chain. Void lists are older than their voiding, so a run tells nothing against the
/// chain if that names it too, in its lists `around` this one.
pub fn check_beside(network: &Network, list: &Document, around: &[Document]) -> anyhow::Result<()> {
    check_runs(network, list, |void| {
        !(around.iter()).any(|it| it.body().voidings.0.contains_key(void))
    })
}

fn check_runs(
    network: &Network,
    list: &Document,
    counts: impl Fn(&VoidPeriods) -> bool,
) -> anyhow::Result<()> {
    for void in list.body().voidings.0.keys().filter(|it| counts(it)) {
        ensure!(
            network.is_void(void.first) && network.is_void(void.last),
            "the list of period {} says that periods {} to {} are void, and this network file doesn't. Get the new network file. If that voiding has been undone since, add its `[[void]]` table to a copy of the file",
            list.period(),
            void.first,
            void.last
        );
    }
    Ok(())
}

/// Refuses a list with which the chain leaps past the present, as it does when the authorities' clocks jump. Its
/// source may have none of the lists that came after the voiding.
pub fn check_clock(network: &Network, list: &Document) -> anyhow::Result<()> {
    let latest = network.schedule().round_at(system_time()).next();
    let leaps = |parent| parent < latest && latest < list.period();
    ensure!(
        !list.body().parent.is_some_and(|it| leaps(it.period)),
        "the list of period {} is ahead of this machine's clock. If that is right, the list is void or soon will be. Get the new network file",
        list.period()
    );
    Ok(())
}
