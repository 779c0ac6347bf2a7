//! Gets a list that is new enough to judge a receipt by.
//!
//! Only a list tells of revoked keys and of authorities that have left. The honest stampers never see the
//! receipt, so a lying origin can make up its quorum with a stamp that an older list still counts.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternway_format::{MAX_BATCH_LEAD, Period, Receipt, Trust};
use lanternway_net::{Transport, system_time};
use tokio::time::{Instant, sleep};

use crate::{PATIENCE, published};

/// The owner's list can't be awaited, and a command's exit waits for it.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Brings `trust` up to a list that can vouch for this receipt's stamps, and says whether it could.
///
/// `learn_from_owner` gives it what the owner's client has, which normally comes first. But after a gap, or
/// before the first list, there is no recent one to be had, and only the authorities can say so.
pub(crate) async fn catch_up(
    transport: &dyn Transport,
    trust: &mut Trust,
    receipt: &Receipt,
    learn_from_owner: impl Fn(&mut Trust),
) -> bool {
    let known = trust.clone();
    let committee = known.committee();
    let ask = |it| async move { Some((it, published::newest_period(transport, it).await?)) };
    let mut asking = FuturesUnordered::from_iter(committee.members().iter().map(ask));
    let (mut named, mut holders) = (Vec::new(), Vec::new());
    let (mut fetching, mut next_fetch) = (FuturesUnordered::new(), Instant::now() + PATIENCE);
    loop {
        learn_from_owner(trust);
        if is_recent(trust, receipt) || is_last(trust, receipt, &named) {
            return true;
        }
        holders.retain(|(_, period)| *period > trust.newest_period());
        if asking.is_empty() && holders.is_empty() && fetching.is_empty() {
            return false;
        }
        // Liars can stall no more than their own downloads, and each further one would take from the link.
        if Instant::now() >= next_fetch
            && fetching.len() <= committee.liars()
            && let Some((holder, period)) = holders.pop()
        {
            fetching.push(published::lean(transport, &known, holder, period));
            next_fetch = Instant::now() + PATIENCE;
        }
        tokio::select! {
            Some(answer) = asking.next() => {
                named.extend(answer.map(|(_, period)| period));
                holders.extend(answer);
            }
            Some(fetched) = fetching.next() => {
                match fetched {
                    Ok(document) => trust.learn_at(&document, system_time()),
                    Err(error) => tracing::debug!(%error, "no document"),
                }
                next_fetch = Instant::now();
            }
            () = sleep(LOOK_INTERVAL) => {}
        }
    }
}

/// Whether the list has every revocation that was final when the stamps were made. An honest stamp is for a
/// period after the newest document, and only that one's ancestors are final. No clock has a say in this.
fn is_recent(trust: &Trust, receipt: &Receipt) -> bool {
    trust.newest_period().next().next() >= receipt.listed_from()
}

/// Whether a quorum has `named` no later list. Any quorum has an honest holder of each final document.
fn is_last(trust: &Trust, receipt: &Receipt, named: &[Period]) -> bool {
    let agreeing = named.iter().filter(|it| **it <= trust.newest_period());
    // Those answers aren't signed. The stamps are, and show how long the chain is at least.
    agreeing.count() >= trust.committee().quorum()
        && receipt.batch.height <= trust.newest_height().after(MAX_BATCH_LEAD)
}
