//! An example of a router that carries key proofs. `README.md` has its protocol, and says why it hides nobody.

#![warn(missing_docs)]

mod allowance;
mod circuit;
mod errand;
mod measure;
mod relay;
mod tunnel;

use std::net::SocketAddr;

use tokio::net::TcpStream;

pub use circuit::{BrokenHop, build, connect};
pub use errand::Unseen;
pub use measure::Measurement;
pub use relay::{Relay, serve};
pub use tunnel::Tunnel;

/// Every connection is made here. An example must be no open proxy, and a list may name anyone.
async fn dial(address: SocketAddr) -> anyhow::Result<TcpStream> {
    anyhow::ensure!(
        address.ip().is_loopback(),
        "{address} is not a loopback address, and this example connects to no other"
    );
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}
