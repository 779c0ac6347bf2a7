//! The challenge by which an authority learns that a key answers at an address.

use std::net::SocketAddr;

use http::HeaderName;
use lanternway_format::{Digest, Network, Period, PublicKey, Purpose, Statement};

use crate::wire::PROBE_PREFIX;

/// In an answer: the certificate of the key that signed it, if that isn't the identity key.
pub const CERTIFICATE: HeaderName = HeaderName::from_static("lanternway-certificate");

/// The path to ask for. The reply's body is the 64 bytes of a signature over [`statement`].
pub fn path(identity: &PublicKey, nonce: &Digest) -> String {
    format!("{PROBE_PREFIX}{}/{nonce}", Digest(identity.0))
}

/// The identity and nonce in a [`path`].
pub fn parse_path(path: &str) -> Option<(PublicKey, Digest)> {
    let (identity, nonce) = path.strip_prefix(PROBE_PREFIX)?.split_once('/')?;
    Some((
        PublicKey(identity.parse::<Digest>().ok()?.0),
        nonce.parse().ok()?,
    ))
}

/// What the relay signs. `address` is its [`Profile::address`](lanternway_format::Profile::address).
pub fn statement(network: &Network, address: SocketAddr, nonce: &Digest) -> Statement {
    network.statement(
        Purpose::Probe,
        Period(0),
        Digest::of_value(&(address, nonce)),
    )
}

/// What the relay signs in its place, with the status 409, if the probe names an onion key that isn't its own.
/// That shows as well that the identity is at the address.
pub fn disowning(
    network: &Network,
    address: SocketAddr,
    nonce: &Digest,
    onion_key: &PublicKey,
) -> Statement {
    let content = Digest::of_value(&(address, nonce, onion_key));
    network.statement(Purpose::Probe, Period(0), content)
}
