//! The client of the Lanternway directory.

#![warn(missing_docs)]

mod endpoint;
pub mod http;
mod transport;
pub mod wire;

pub use endpoint::{Endpoint, EndpointError, Host};
pub use transport::{Connecting, Socks5, Stream, Tcp, Transport};
