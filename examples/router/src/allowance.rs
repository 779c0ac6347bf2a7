//! How much each address may have carried on errands.
//!
//! Anyone can ask for an errand, and a directory server counts its bytes against the relay. Without a limit, one stranger
//! could use up the relay's share there, which all of its sleepers need.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio::io::{AsyncRead, AsyncReadExt as _, AsyncWrite, AsyncWriteExt as _};

/// Several whole lists of a large network.
const BURST_BYTES: u32 = 32 << 20;
/// A client needs errands only until it has a list.
const BYTES_PER_S: u32 = 10_000;
/// What a connection counts as, so that empty ones are limited too.
pub(crate) const CONNECTION_BYTES: u32 = 64 << 10;

/// When each address will have paid off what it has used.
#[derive(Default)]
pub(crate) struct Allowances(Mutex<HashMap<IpAddr, Instant>>);

impl Allowances {
    pub fn charge(&self, client: IpAddr, bytes: u32, now: Instant) -> anyhow::Result<()> {
        let time_for = |bytes: u32| Duration::from_secs(bytes.into()) / BYTES_PER_S;
        let (mut debts, client) = (
            self.0.lock().unwrap_or_else(PoisonError::into_inner),
            subscriber(client),
        );
        if !debts.contains_key(&client) {
            debts.retain(|_, paid_off| *paid_off > now);
        }
        let paid_off = debts.entry(client).or_insert(now);
        let later = now.max(*paid_off) + time_for(bytes);
        ensure!(
            later <= now + time_for(BURST_BYTES),
            "this address has used up its allowance for errands"
        );
        *paid_off = later;
        Ok(())
    }

    /// Copies until `from` or the allowance ends.
    pub async fn copy(
        &self,
        client: IpAddr,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
    ) -> anyhow::Result<()> {
        let mut buffer = vec![0; 16 << 10];
        while let length @ 1.. = from.read(&mut buffer).await? {
            self.charge(client, length.try_into()?, Instant::now())?;
            to.write_all(&buffer[..length]).await?;
            to.flush().await?;
        }
        Ok(to.shutdown().await?)
    }
}

/// One subscriber has a whole /48 of IPv6.
fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => IpAddr::V6((address.to_bits() >> 80 << 80).into()),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stranger_uses_up_only_its_own_allowance_and_only_for_a_while() {
        let (allowances, now) = (Allowances::default(), Instant::now());
        let connect = |client: &str, now| {
            (allowances.charge(client.parse().unwrap(), CONNECTION_BYTES, now)).is_ok()
        };
        let stranger = |it| format!("2001:db8:1:{it:x}::1");
        let made = (0..1000).filter(|it| connect(&stranger(*it), now));
        assert_eq!(made.count(), 512);
        assert!(connect("2001:db8:2::1", now));
        assert!(connect(&stranger(0), now + Duration::from_secs(7)));
    }

    #[tokio::test]
    async fn an_endless_errand_is_ended() {
        let (from, to) = (tokio::io::repeat(0), tokio::io::sink());
        let copied = (Allowances::default().copy([127, 0, 0, 1].into(), from, to)).await;
        assert!(copied.unwrap_err().to_string().contains("allowance"));
    }
}
