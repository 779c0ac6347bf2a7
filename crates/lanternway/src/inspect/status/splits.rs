//! Whether the authorities hold different lists for one period.

use std::collections::BTreeMap;

use futures_util::future::select_ok;
use lanternway_format::{
    Digest, DocumentId, LeanDocument, MAX_DOCUMENT_BYTES, Network, Period, UnverifiedLean,
};
use lanternway_monitor::{Alert, Level, Status};
use lanternway_net::{Endpoint, wire};

use crate::inspect::accounts::Accounts;
use crate::inspect::table::joined;
use crate::inspect::{Split, source};

/// Accounts are unsigned, so only the lists themselves make a split.
pub async fn alerts(accounts: &Accounts, network: &Network) -> Vec<Alert> {
    let mut claims: BTreeMap<Period, BTreeMap<Digest, Vec<&Endpoint>>> = BTreeMap::new();
    for (server, account) in accounts.answered() {
        for round in account.status.rounds.iter().take(Status::ROUNDS) {
            let of_period = claims.entry(round.period).or_default();
            if let Some(digest) = round.digest {
                of_period.entry(digest).or_default().push(server);
            }
        }
    }
    let (mut alerts, mut doubted) = (Vec::new(), Vec::new());
    let mut raise = |level, text| {
        alerts.push(Alert {
            level,
            own: false,
            text,
        })
    };
    for (period, mut holders) in claims {
        // Or a liar could have us download a list for each round.
        holders.retain(|_, servers| servers.iter().any(|it| !doubted.contains(it)));
        if holders.len() < 2 {
            continue;
        }
        let mut lists = Vec::new();
        for (digest, servers) in holders {
            let ask = |server| Box::pin(fetch(server, DocumentId { period, digest }, network));
            match select_ok(servers.iter().copied().map(ask)).await {
                Ok((list, _)) => lists.push(list),
                Err(_) => {
                    let who = joined(&servers);
                    raise(
                        Level::Warning,
                        format!(
                            "accounts differ on the list of period {period}, and {who} didn't serve the one named"
                        ),
                    );
                    doubted.extend(servers);
                }
            }
        }
        // Later periods only repeat the news.
        if let [one, other, ..] = &lists[..]
            && let Ok(split) = Split::of(network, [one, other])
        {
            raise(
                Level::Critical,
                format!("{split}; see \"Two chains\" in the manual"),
            );
            break;
        }
    }
    alerts
}

async fn fetch(
    server: &Endpoint,
    id: DocumentId,
    network: &Network,
) -> anyhow::Result<LeanDocument> {
    let text = source::get(
        server,
        &wire::document_path(id.period.0),
        MAX_DOCUMENT_BYTES,
    )
    .await?;
    let list = UnverifiedLean::parse(&text.unwrap_or_default())?;
    anyhow::ensure!(list.id() == id, "it is another list");
    Split::verify(network, list)
}
