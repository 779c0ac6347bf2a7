//! Proof that a client reads what is sent to its address. The server stores nothing for it.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use lanternway_format::Hash256;

use crate::token::Token;

/// A token is good in the minute in which it was made, and in the next.
const EPOCH_S: u64 = 60;

/// Makes and checks one server's tokens. Times are since any fixed moment.
pub struct Tokens {
    secret: [u8; 32],
}

impl Tokens {
    /// With a new secret, so that no earlier token is good.
    pub fn generate() -> Self {
        let secret = crate::seal::random_bytes();
        Self { secret }
    }

    /// The token to send to `client`, and nowhere else.
    pub fn issue(&self, client: SocketAddr, now: Duration) -> Token {
        self.of(client, now.as_secs() / EPOCH_S)
    }

    /// Whether `token` was lately issued to `client`.
    #[must_use]
    pub fn proves(&self, token: Token, client: SocketAddr, now: Duration) -> bool {
        let epoch = now.as_secs() / EPOCH_S;
        // Compared as numbers, so that the time taken doesn't tell how many bytes were right.
        let is_of = |epoch| u64::from_ne_bytes(self.of(client, epoch)) == u64::from_ne_bytes(token);
        is_of(epoch) || is_of(epoch.wrapping_sub(1))
    }

    fn of(&self, client: SocketAddr, epoch: u64) -> Token {
        let address = match client.ip() {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        // Every offer needs one, and these 54 bytes are a single block of the hash.
        let (epoch, port) = ((epoch as u32).to_be_bytes(), client.port().to_be_bytes());
        let hash = Hash256::of_pieces([&self.secret[..], &epoch, &address.octets(), &port]);
        hash.0.as_chunks().0[0]
    }
}
