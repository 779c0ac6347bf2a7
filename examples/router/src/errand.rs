//! The client's own requests: over a circuit while it has a list, and otherwise as an errand of its guard.

use std::io;

use anyhow::{Context, anyhow};
use lanternway_client::format::PublicKey;
use lanternway_client::{Client, Connecting, Endpoint, Errand, ErrandGuard, Router};
use tokio::time::timeout;

use crate::circuit::{hail, request};
use crate::tunnel::{PATIENCE, Tunnel};

/// Goes before the address in a request that is an errand.
pub(crate) const ERRAND: &str = "errand ";

/// Keeps every directory server from seeing the client.
pub struct Unseen;

impl Router for Unseen {
    fn by_path<'a>(&'a self, client: &'a Client, server: &'a Endpoint) -> Connecting<'a> {
        connecting(async move {
            let address = server
                .socket_addr()
                .context("this example resolves no names")?;
            Ok(crate::connect(client, address, |_| {}).await?.1)
        })
    }

    fn by_guard(&self, errand: Errand) -> Connecting<'_> {
        connecting(async move {
            let mut failure = anyhow!("it is silent");
            for guard in errand.guards()? {
                match timeout(PATIENCE, enter(&errand, &guard)).await {
                    // From here on a failure may be the server's, which must not drive the client from its guard.
                    Ok(Ok((tunnel, server))) => {
                        return request(tunnel, &format!("{ERRAND}{server}")).await;
                    }
                    Ok(Err(cause)) => failure = cause,
                    Err(_) => {}
                }
            }
            Err(failure.context("no guard was reached"))
        })
    }
}

/// The handshake is that of any circuit. Only the next list could check the proof.
async fn enter(errand: &Errand, guard: &ErrandGuard) -> anyhow::Result<(Tunnel, Endpoint)> {
    let address = guard.addresses()[0];
    let (handshake, _) = hail(Box::new(crate::dial(address).await?), guard.period()).await?;
    let key = handshake
        .noise
        .get_remote_static()
        .context("it has no key")?;
    let server = errand.accept(address, &PublicKey(key.try_into()?))?;
    Ok((handshake.finish()?, server))
}

fn connecting<'a>(
    work: impl Future<Output = anyhow::Result<Tunnel>> + Send + 'a,
) -> Connecting<'a> {
    Box::pin(async { work.await.map_err(|it| io::Error::other(format!("{it:#}"))) })
}
