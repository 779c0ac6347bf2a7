//! The hook of `lanternway scan`: a circuit through one relay and back to this process.
//!
//! No other volunteer is on the way, so none can make the relay seem slow.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, ensure};
use lanternway_client::{Period, format::PublicKey};
use tokio::io::{self, AsyncReadExt};
use tokio::net::TcpListener;
use tokio::time::{Instant, timeout, timeout_at};

use crate::circuit::{hail, reach};
use crate::tunnel::{Handshake, PATIENCE, Tunnel, noise};

/// What comes at first isn't counted: TCP is gathering speed, and a limited relay is spending its burst.
const WARM_UP: Duration = Duration::from_secs(2);

/// What the scanner says of a relay.
#[derive(Clone, Debug, clap::Args)]
pub struct Measurement {
    /// The relay's addresses, of which the first is used
    #[arg(
        long,
        env = "LANTERNWAY_ADDRESSES",
        value_delimiter = ' ',
        required = true
    )]
    pub addresses: Vec<SocketAddr>,
    /// The key that it must authenticate with
    #[arg(long, env = "LANTERNWAY_ONION_KEY")]
    pub onion_key: PublicKey,
    /// The period of the list that says so
    #[arg(long, env = "LANTERNWAY_PERIOD")]
    pub period: u64,
    /// How long to count
    #[arg(long, env = "LANTERNWAY_SECONDS")]
    pub seconds: u16,
}

impl Measurement {
    /// How many bytes came through the relay in the time.
    pub async fn run(&self) -> anyhow::Result<usize> {
        let built = timeout(2 * PATIENCE, self.build()).await;
        let mut tunnel = built.context("the relay is silent")??;
        count(&mut tunnel, WARM_UP).await;
        Ok(count(&mut tunnel, Duration::from_secs(self.seconds.into())).await)
    }

    /// The far end has a session of its own, so the relay can neither make up the bytes nor compress them.
    async fn build(&self) -> anyhow::Result<Tunnel> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let (far_end, keys) = (listener.local_addr()?, noise().generate_keypair()?);
        tokio::spawn(pour(listener, keys.private));
        let address = *self.addresses.first().context("the relay has no address")?;
        let relay = self
            .greet(reach(None, address).await?, &self.onion_key.0)
            .await?;
        self.greet(reach(Some(relay), far_end).await?, &keys.public)
            .await
    }

    async fn greet(&self, stream: Tunnel, key: &[u8]) -> anyhow::Result<Tunnel> {
        let (handshake, _proof) = hail(stream, Period(self.period)).await?;
        let shown = handshake.noise.get_remote_static();
        ensure!(shown == Some(key), "a hop has another key than it should");
        handshake.finish()
    }
}

async fn pour(listener: TcpListener, secret: Vec<u8>) -> anyhow::Result<u64> {
    let stream = Box::new(listener.accept().await?.0);
    let noise = noise().local_private_key(&secret)?.build_responder()?;
    let mut handshake = Handshake { stream, noise };
    handshake.receive().await?;
    handshake.send(&[]).await?;
    Ok(io::copy(&mut io::repeat(0), &mut handshake.finish()?).await?)
}

async fn count(tunnel: &mut Tunnel, length: Duration) -> usize {
    let (end, mut buffer, mut bytes) = (Instant::now() + length, vec![0; 1 << 16], 0);
    while let Ok(Ok(read @ 1..)) = timeout_at(end, tunnel.read(&mut buffer)).await
        && Instant::now() < end
    {
        bytes += read;
    }
    bytes
}
