//! A relay: it proves its key, and then joins its client to the address that the client names.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use curve25519_dalek::MontgomeryPoint;
use lanternway_client::Client;
use lanternway_files::config;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::errand::ERRAND;
use crate::tunnel::{Handshake, PATIENCE, Tunnel, noise, read_frame, write_frame};

/// A relay that has run out of files fails again at once, until some circuit has ended.
const ACCEPT_PAUSE: Duration = Duration::from_millis(200);

/// What a router takes from its agent's folder.
#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Relay {
    /// The agent's onion.key. After a change of key, FILE.old must have the one before
    #[arg(long, value_name = "FILE")]
    pub onion_key: PathBuf,
    /// The agent's folder of proofs
    #[arg(long, value_name = "DIR")]
    pub proofs: PathBuf,
}

/// Carries the circuits that come to `listener`. With a client that follows the `lists`, it also runs errands.
pub async fn serve(
    listener: TcpListener,
    relay: Relay,
    lists: Option<Client>,
) -> io::Result<Infallible> {
    loop {
        let (stream, relay, lists) = match listener.accept().await {
            Ok((stream, _)) => (stream, relay.clone(), lists.clone()),
            Err(error) => {
                eprintln!("a connection has to wait: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        tokio::spawn(async move {
            if let Err(error) = relay.carry(stream, lists).await {
                eprintln!("a circuit has ended: {error:#}");
            }
        });
    }
}

impl Relay {
    async fn carry(&self, stream: TcpStream, lists: Option<Client>) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let mut tunnel = timeout(PATIENCE, self.prove(Box::new(stream))).await??;
        let next = String::from_utf8(timeout(PATIENCE, read_frame(&mut tunnel)).await??)?;
        let next = async { crate::dial(destination(&next, lists)?).await }.await;
        let cause = next.as_ref().err().map(ToString::to_string);
        write_frame(&mut tunnel, cause.unwrap_or_default().as_bytes()).await?;
        tokio::io::copy_bidirectional(&mut tunnel, &mut next?).await?;
        Ok(())
    }

    async fn prove(&self, mut stream: Tunnel) -> anyhow::Result<Tunnel> {
        // The period decides the key. It can be read without one, since the first message isn't encrypted.
        let greeting = read_frame(&mut stream).await?;
        let period = u64::from_be_bytes(*greeting.last_chunk().context("it names no period")?);
        let proof = tokio::fs::read(self.proofs.join(period.to_string())).await;
        let proof = proof.unwrap_or_default();
        let secret = self.secret_for(&proof)?;
        let mut noise = noise().local_private_key(&secret)?.build_responder()?;
        noise.read_message(&greeting, &mut [0; 8])?;
        let mut handshake = Handshake { stream, noise };
        handshake.send(&proof).await?;
        handshake.finish()
    }

    /// The lists that were signed before a change of key have the old one.
    fn secret_for(&self, proof: &[u8]) -> anyhow::Result<[u8; 32]> {
        let read = |path: &Path| config::read_key(path).map(|key| key.expose_seed());
        let is_proved =
            |secret| proof.get(16..48) == Some(&MontgomeryPoint::mul_base_clamped(secret).0);
        match read(&self.onion_key.with_added_extension("old")) {
            Ok(old) if is_proved(old) => Ok(old),
            _ => Ok(read(&self.onion_key)?),
        }
    }
}

/// A guard is no exit, so an errand may lead only to a directory server.
fn destination(request: &str, lists: Option<Client>) -> anyhow::Result<SocketAddr> {
    let Some(server) = request.strip_prefix(ERRAND) else {
        return Ok(request.parse()?);
    };
    let address: SocketAddr = server.parse()?;
    let list = lists.context("this relay runs no errands")?.directory()?;
    anyhow::ensure!(
        list.is_server(&address.into()),
        "{address} is not a directory server"
    );
    Ok(address)
}

#[cfg(test)]
mod tests {
    use lanternway_format::testing::TestNetwork;
    use lanternway_format::{Period, Timestamp};

    use super::*;

    #[test]
    fn an_errand_leads_only_to_a_directory_server() {
        let now = Timestamp::from_secs(60);
        let test = TestNetwork::with(now, Duration::from_secs(60), |file| {
            file.fallbacks = vec!["http://127.0.0.1:1".into()];
        });
        let list = test.sign(test.body(Period(1), None, Vec::new()));
        let client = Client::builder(test.network)
            .in_memory()
            .clock(move || now)
            .holding(list);
        let lists = client.build().ok();
        assert_eq!(
            destination("errand 127.0.0.1:1", lists.clone())
                .unwrap()
                .port(),
            1
        );
        let refusal = destination("errand 127.0.0.1:2", lists).unwrap_err();
        assert_eq!(refusal.to_string(), "127.0.0.1:2 is not a directory server");
    }
}
