//! Void lists are properly signed, and stay in an archive's folder. With a network file from before their voiding, an
//! audit would take them for the true chain, or for a second one. So it stops at any sign of that, and blames nobody.

use anyhow::ensure;
use lanternway_format::{Document, Network};
use lanternway_net::system_time;

use super::Source;

impl Source<'_> {
    /// While void lists are the latest that an archive has, the true ones are beside their chain.
    pub(super) async fn check_network_file(&self, newest: &Document) -> anyhow::Result<()> {
        check_voidings(&self.network, newest)?;
        let beside = match self.off_chain().await?.last() {
            Some(period) => self.document_if_held(*period).await?,
            None => None,
        };
        beside.map_or(Ok(()), |it| check_voidings(&self.network, &it))
    }
}

/// Refuses a list that names void periods which the network file doesn't. Lists do from a voiding until past its end.
pub fn check_voidings(network: &Network, list: &Document) -> anyhow::Result<()> {
    for void in list.body().voidings.0.keys() {
        ensure!(
            network.is_void(void.first) && network.is_void(void.last),
            "the list of period {} says that periods {} to {} are void, and this network file doesn't. Get the new network file",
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
