//! A client's circuit: three Noise sessions, each inside the one before.

use std::net::SocketAddr;

use anyhow::{Context, bail, ensure};
use lanternway_client::{Client, Period, Target};
use tokio::time::timeout;

use crate::tunnel::{Handshake, PATIENCE, Tunnel, noise, read_frame, write_frame};

/// Enough for all of a client's guards, and as many other failures.
const MAX_PATHS: usize = 32;

/// The hop at which a circuit could not be built.
#[derive(Debug)]
pub struct BrokenHop {
    /// 0 for the guard, and 2 for the exit. 3 is the destination.
    pub index: usize,
    /// Where it was sought.
    pub address: SocketAddr,
    /// What went wrong.
    pub cause: anyhow::Error,
}

/// Tries paths until one reaches `destination`, and tells `report` of each that fails.
pub async fn connect(
    client: &Client,
    destination: SocketAddr,
    mut report: impl FnMut(&BrokenHop),
) -> anyhow::Result<([Target; 3], Tunnel)> {
    // One list throughout, since a map's stand-in ids hold for no other.
    let (directory, mut unreachable) = (client.directory()?, Vec::new());
    for _ in 0..MAX_PATHS {
        let path = directory.path_avoiding(&unreachable, destination.port())?;
        let hops = directory.targets(path);
        match build(client, &hops, destination).await {
            Ok(tunnel) => return Ok((hops, tunnel)),
            Err(broken) => {
                report(&broken);
                // Otherwise a middle relay could drive the client from its guard.
                if broken.index == 0 {
                    unreachable.push(path.guard.id);
                }
            }
        }
    }
    bail!("none of {MAX_PATHS} paths reached {destination}")
}

/// Builds one circuit. Nothing but the period is sent to a hop until it has proved its key.
pub async fn build(
    client: &Client,
    hops: &[Target; 3],
    destination: SocketAddr,
) -> Result<Tunnel, BrokenHop> {
    let mut tunnel = None;
    for (index, hop) in hops.iter().enumerate() {
        let address = hop.addresses()[0];
        let extend = async { greet(client, hop, reach(tunnel, address).await?).await };
        tunnel = Some(step(index, address, extend).await?);
    }
    step(hops.len(), destination, reach(tunnel, destination)).await
}

async fn step(
    index: usize,
    address: SocketAddr,
    work: impl Future<Output = anyhow::Result<Tunnel>>,
) -> Result<Tunnel, BrokenHop> {
    let outcome = timeout(PATIENCE, work).await.context("it is silent");
    (outcome.flatten()).map_err(|cause| BrokenHop {
        index,
        address,
        cause,
    })
}

/// A stream to `address`, through the circuit so far.
pub(crate) async fn reach(tunnel: Option<Tunnel>, address: SocketAddr) -> anyhow::Result<Tunnel> {
    match tunnel {
        Some(tunnel) => request(tunnel, &address.to_string()).await,
        None => Ok(Box::new(crate::dial(address).await?)),
    }
}

/// Tells the last hop where to connect to.
pub(crate) async fn request(mut tunnel: Tunnel, next: &str) -> anyhow::Result<Tunnel> {
    write_frame(&mut tunnel, next.as_bytes()).await?;
    let cause = read_frame(&mut tunnel).await?;
    ensure!(
        cause.is_empty(),
        "the hop before it says: {}",
        cause.escape_ascii()
    );
    Ok(tunnel)
}

async fn greet(client: &Client, hop: &Target, stream: Tunnel) -> anyhow::Result<Tunnel> {
    let (handshake, proof) = hail(stream, hop.period()).await?;
    let keys = client.keys_of(hop, &proof)?;
    // Anyone can copy a proof. Only the relay can finish a handshake under the key in it.
    ensure!(
        handshake.noise.get_remote_static() == Some(&keys.onion_key.0),
        "it has another key than the list has for relay {}",
        keys.id
    );
    handshake.finish()
}

/// Names the period to a relay, and takes its key and its proof.
pub(crate) async fn hail(stream: Tunnel, period: Period) -> anyhow::Result<(Handshake, Vec<u8>)> {
    let noise = noise().build_initiator()?;
    let mut handshake = Handshake { stream, noise };
    handshake.send(&period.0.to_be_bytes()).await?;
    let proof = handshake.receive().await?;
    Ok((handshake, proof))
}
