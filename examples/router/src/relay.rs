//! A relay: it proves its key, and then joins its client to the address that the client names.

use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use curve25519_dalek::MontgomeryPoint;
use lanternway_client::{Client, Period};
use lanternway_files::config;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::allowance::{Allowances, CONNECTION_BYTES};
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
    let allowances = Arc::new(Allowances::default());
    loop {
        let (stream, client) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                eprintln!("a connection has to wait: {error}");
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            }
        };
        let (relay, lists, allowances) = (relay.clone(), lists.clone(), allowances.clone());
        tokio::spawn(async move {
            if let Err(error) = relay.carry(stream, client.ip(), lists, &allowances).await {
                eprintln!("a circuit has ended: {error:#}");
            }
        });
    }
}

impl Relay {
    async fn carry(
        &self,
        stream: TcpStream,
        client: IpAddr,
        lists: Option<Client>,
        allowances: &Allowances,
    ) -> anyhow::Result<()> {
        stream.set_nodelay(true)?;
        let mut tunnel = timeout(PATIENCE, self.prove(Box::new(stream), lists.as_ref())).await??;
        let next = String::from_utf8(timeout(PATIENCE, read_frame(&mut tunnel)).await??)?;
        let is_errand = next.starts_with(ERRAND);
        let next = async {
            if is_errand {
                allowances.charge(client, CONNECTION_BYTES, Instant::now())?;
            }
            crate::dial(destination(&next, lists)?).await
        }
        .await;
        let cause = next.as_ref().err().map(ToString::to_string);
        write_frame(&mut tunnel, cause.unwrap_or_default().as_bytes()).await?;
        let mut next = next?;
        if is_errand {
            let (near, far) = (tokio::io::split(tunnel), next.split());
            tokio::try_join!(
                allowances.copy(client, near.0, far.1),
                allowances.copy(client, far.0, near.1),
            )?;
        } else {
            tokio::io::copy_bidirectional(&mut tunnel, &mut next).await?;
        }
        Ok(())
    }

    async fn prove(&self, mut stream: Tunnel, lists: Option<&Client>) -> anyhow::Result<Tunnel> {
        // The period decides the key. It can be read without one, since the first message isn't encrypted.
        let greeting = read_frame(&mut stream).await?;
        let period = u64::from_be_bytes(*greeting.last_chunk().context("it names no period")?);
        let proof = tokio::fs::read(self.proofs.join(period.to_string())).await;
        let proof = proof.unwrap_or_default();
        let secret = self.secret_for(&proof, lists, Period(period))?;
        let mut noise = noise().local_private_key(&secret)?.build_responder()?;
        noise.read_message(&greeting, &mut [0; 8])?;
        let mut handshake = Handshake { stream, noise };
        handshake.send(&proof).await?;
        handshake.finish()
    }

    /// The lists that were signed before a change of key have the old one. Without key proofs, only they say so.
    fn secret_for(
        &self,
        proof: &[u8],
        lists: Option<&Client>,
        period: Period,
    ) -> anyhow::Result<[u8; 32]> {
        let read = |path: &Path| config::read_key(path).map(|key| key.expose_seed());
        let is_listed = |secret| {
            let key = MontgomeryPoint::mul_base_clamped(secret).0;
            // The oldest that is held stands for any before it.
            let lists = lists.filter(|_| proof.is_empty()).map(Client::lists);
            let list = lists.iter().flatten().find(|it| it.period() >= period);
            proof.get(16..48) == Some(&key)
                || list.is_some_and(|it| it.body().relays().any(|it| it.onion_key.0 == key))
        };
        match read(&self.onion_key.with_added_extension("old")) {
            Ok(old) if is_listed(old) => Ok(old),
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
    use lanternway_format::Timestamp;
    use lanternway_format::testing::{self, TestNetwork};

    use super::*;

    #[test]
    fn without_key_proofs_the_old_key_answers_while_the_list_has_it() {
        let (folder, now) = (tempfile::tempdir().unwrap(), Timestamp::from_secs(60));
        let [new, old] = [("onion.key", 1), ("onion.key.old", 2)].map(|(name, number)| {
            let key = testing::key("onion", number);
            config::create_key(&folder.path().join(name), &key).unwrap();
            key.expose_seed()
        });
        let relay = Relay {
            onion_key: folder.path().join("onion.key"),
            proofs: PathBuf::new(),
        };
        let test = TestNetwork::new(now, Duration::from_secs(60));
        for listed in [old, new] {
            let mut entry = testing::entry(0);
            entry.profile.onion_key.0 = MontgomeryPoint::mul_base_clamped(listed).0;
            let list = test.sign(test.body(Period(1), None, vec![entry]));
            let client = Client::builder(test.network.clone()).in_memory();
            let lists = client.clock(move || now).holding(list).build().ok();
            let secret = relay.secret_for(&[], lists.as_ref(), Period(1));
            assert_eq!(secret.unwrap(), listed);
        }
    }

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
