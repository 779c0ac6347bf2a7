//! A relay: it proves its key, and then joins its client to the address that the client names.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;

use lanternway_files::config;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::tunnel::{Handshake, PATIENCE, Tunnel, noise, read_frame, write_frame};

/// What a router takes from its agent's folder.
#[derive(Clone, Debug, clap::Args)]
pub struct Relay {
    /// The agent's onion.key
    #[arg(long, value_name = "FILE")]
    pub onion_key: PathBuf,
    /// The agent's folder of proofs
    #[arg(long, value_name = "DIR")]
    pub proofs: PathBuf,
}

/// Carries the circuits that come to `listener`.
pub async fn serve(listener: TcpListener, relay: Relay) -> io::Result<Infallible> {
    loop {
        let ((stream, _), relay) = (listener.accept().await?, relay.clone());
        tokio::spawn(async move {
            if let Err(error) = relay.carry(stream).await {
                eprintln!("a circuit has ended: {error:#}");
            }
        });
    }
}

impl Relay {
    async fn carry(&self, stream: TcpStream) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let mut tunnel = timeout(PATIENCE, self.prove(Box::new(stream))).await??;
        let next = String::from_utf8(timeout(PATIENCE, read_frame(&mut tunnel)).await??)?;
        let next = crate::dial(next.parse()?).await;
        let cause = next.as_ref().err().map(ToString::to_string);
        write_frame(&mut tunnel, cause.unwrap_or_default().as_bytes()).await?;
        tokio::io::copy_bidirectional(&mut tunnel, &mut next?).await?;
        Ok(())
    }

    async fn prove(&self, stream: Tunnel) -> anyhow::Result<Tunnel> {
        let secret = config::read_key(&self.onion_key)?.expose_seed();
        let noise = noise().local_private_key(&secret)?.build_responder()?;
        let mut handshake = Handshake { stream, noise };
        let period = u64::from_be_bytes(handshake.receive().await?[..].try_into()?);
        let proof = tokio::fs::read(self.proofs.join(period.to_string())).await;
        handshake.send(&proof.unwrap_or_default()).await?;
        handshake.finish()
    }
}
