//! Copies the lists that another archive has beside its chain.

use lanternway_format::{DocumentId, Period};
use lanternway_net::Endpoint;
use tokio::time::sleep;

use super::reports::{Account, Listed, Summary};
use super::{gaps::fetch_list, shared::Shared};

/// Ends if the server turns out to be no archive.
pub async fn copy(shared: &Shared, server: &Endpoint) {
    loop {
        let pause = match Summary::ask(server).await {
            Ok(None) => return,
            Ok(Some(summary)) if copy_all(shared, server, &summary).await => {
                shared.store.network().schedule().length
            }
            _ => shared.tick(),
        };
        sleep(pause).await;
    }
}

/// Returns whether the store has them all now.
async fn copy_all(shared: &Shared, server: &Endpoint, summary: &Summary) -> bool {
    // Just before a hole its chain is a guess, and may have the twin of a list that we hold.
    let guessed = summary.missing.iter().map(|(first, _)| first.previous());
    let mut has_all = true;
    for period in guessed.chain(summary.off_chain.iter().copied()) {
        // A later list would become the newest, without the checks that a client makes of that.
        let is_behind = (shared.store.catalog().newest()).is_some_and(|it| period <= it.period);
        let copied = async {
            copy_period(shared, server, period)
                .await
                .unwrap_or_else(|error| {
                    tracing::debug!("{server}, asked for its lists of period {period}: {error:#}");
                    false
                })
        };
        has_all &= is_behind && copied.await;
    }
    has_all
}

async fn copy_period(shared: &Shared, server: &Endpoint, period: Period) -> anyhow::Result<bool> {
    let (account, mut has_all) = (Account::ask(server, period).await?, true);
    for Listed { digest } in account.map_or_else(Vec::new, |it| it.lists) {
        if !shared.store.catalog().holds(DocumentId { period, digest }) {
            let suffix = format!("/{digest}");
            has_all &= fetch_list(shared, server, period, &suffix, |_| true).await? == Some(true);
        }
    }
    Ok(has_all)
}
