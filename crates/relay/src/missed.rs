//! Fetches a list that came and went while the agent was stopped or cut off. Stale clients may still ask for its proof.

use lanternway_client::Client;
use lanternway_download::{Caches, Guards, SizeLimit, random};
use lanternway_fetch::{Search, SourceError, get};
use lanternway_format::{AnyDocument, LeanDocument, Period, Trust};
use lanternway_net::wire;

/// Asks one cache of the `held` list, drawn anew each time, since every agent may be asking. Only if that is slow is
/// another asked.
pub(crate) async fn fetch(
    client: &Client,
    held: &LeanDocument,
    period: Period,
) -> Option<LeanDocument> {
    let network = client.trust().network().clone();
    let caches = Caches::new(&network, Some(held.body()));
    let servers = Guards::default().servers(&caches, held.period(), &mut random::rng());
    let limit = &SizeLimit::new(&caches, held.text_bytes());
    // Clients that hold it haven't heard what later lists say of its signers.
    let trust = &Trust::new(network);
    let mut search = Search::new(|server| async move {
        let path = wire::snapshot_path(period.0);
        let Some(bytes) = get(&server, &path, limit.wire_bytes()).await? else {
            return Ok(None);
        };
        let list = lanternway_codec::decode_lean_within(None, &bytes, limit.text_bytes())?;
        match trust.verify(list)? {
            list if list.period() == period => Ok(Some(list)),
            other => Err(SourceError::Unwanted(other.period())),
        }
    });
    let step = client.network().schedule().length / 8;
    for server in servers {
        if let Some((_, list)) = search.ask(server.endpoint, step, true).await {
            return Some(list);
        }
        if search.open.is_empty() {
            break;
        }
    }
    tracing::debug!(failures = ?search.failures, "no key proof for period {period} yet");
    None
}
