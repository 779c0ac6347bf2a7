//! Fetches a list that came and went while the agent was stopped or cut off. Stale clients may still ask for its proof.

use std::error::Error;

use lanternway_client::Client;
use lanternway_download::{Caches, Guards, SizeLimit, random};
use lanternway_format::{AnyDocument, LeanDocument, Period, Trust};
use lanternway_net::{Tcp, http, wire};

/// Asks one cache of the `held` list, drawn anew each time.
pub(crate) async fn fetch(
    client: &Client,
    held: &LeanDocument,
    period: Period,
) -> Result<LeanDocument, Box<dyn Error + Send + Sync>> {
    let network = client.trust().network().clone();
    let caches = Caches::new(&network, Some(held.body()));
    let servers = Guards::default().servers(&caches, held.period(), &mut random::rng());
    let server = &servers.first().ok_or("there is no server to ask")?.endpoint;
    let (limit, request) = (
        SizeLimit::new(&caches, held.text_bytes()),
        http::get(&wire::snapshot_path(period.0)),
    );
    let patience = client.network().schedule().length / 8;
    let reply = http::exchange(&Tcp, server, request, limit.wire_bytes(), patience).await?;
    if reply.status() != http::StatusCode::OK {
        return Err(format!("{server} answered {}", reply.status()).into());
    }
    let list = lanternway_codec::decode_lean_within(None, reply.body(), limit.text_bytes())?;
    // Clients that hold it haven't heard what later lists say of its signers.
    let list = Trust::new(network).verify(list)?;
    match list.period() == period {
        true => Ok(list),
        false => Err(format!("{server} sent the list of period {}", list.period()).into()),
    }
}
