//! Where a server is: a host and a port.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;

use http::Uri;
use lanternway_format::MirrorUrl;
use serde::{Deserialize, Serialize};

/// A server's host and port, written `host:port` or `http://host:port`.
///
/// ```
/// use lanternway_net::Endpoint;
///
/// let endpoint: Endpoint = "http://[::1]:9030/".parse()?;
/// assert_eq!(endpoint.to_string(), "[::1]:9030");
/// # Ok::<(), lanternway_net::EndpointError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Endpoint {
    /// The address or name.
    pub host: Host,
    /// The TCP port.
    pub port: u16,
}

/// An address, or a name that the [`Transport`](crate::Transport) resolves.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Host {
    /// An IPv4 or IPv6 address.
    Ip(IpAddr),
    /// A host name.
    Name(Arc<str>),
}

/// Text that doesn't name a server.
#[derive(Debug, thiserror::Error)]
#[error("{text:?} is not a server's address: {reason}")]
pub struct EndpointError {
    text: String,
    reason: &'static str,
}

impl Endpoint {
    /// The socket address, unless the host is a name.
    pub fn socket_addr(&self) -> Option<SocketAddr> {
        match self.host {
            Host::Ip(ip) => Some(SocketAddr::new(ip, self.port)),
            Host::Name(_) => None,
        }
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self {
            host: Host::Ip(address.ip()),
            port: address.port(),
        }
    }
}

impl From<&MirrorUrl> for Endpoint {
    fn from(mirror: &MirrorUrl) -> Self {
        let host = mirror.host();
        Self {
            host: host
                .parse()
                .map_or_else(|_| Host::Name(host.into()), Host::Ip),
            port: mirror.port(),
        }
    }
}

impl FromStr for Endpoint {
    type Err = EndpointError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let error = |reason| EndpointError {
            text: text.to_owned(),
            reason,
        };
        let malformed = || error("expected host:port or http://host:port");
        let uri: Uri = text.parse().map_err(|_| malformed())?;
        let authority = uri.authority().ok_or_else(malformed)?;
        if authority.host().is_empty() || authority.as_str().contains('@') {
            return Err(malformed());
        }
        if !matches!(uri.scheme_str(), None | Some("http")) {
            return Err(error(
                "directory servers speak plain http, and mirrors http or https",
            ));
        }
        if !matches!(uri.path(), "" | "/") || uri.query().is_some() {
            return Err(error("give the server alone, without a path"));
        }
        let port = match authority.port_u16() {
            Some(port) if port != 0 => port,
            None if uri.scheme().is_some() && authority.as_str() == authority.host() => 80,
            _ => return Err(error("it needs a port from 1 to 65535")),
        };
        let host = match authority.host().trim_matches(['[', ']']).parse() {
            Ok(ip) => Host::Ip(ip),
            Err(_) if authority.host().contains(['[', ']']) => return Err(malformed()),
            Err(_) => Host::Name(authority.host().into()),
        };
        Ok(Self { host, port })
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.host {
            Host::Ip(ip) => SocketAddr::new(*ip, self.port).fmt(f),
            Host::Name(name) => write!(f, "{name}:{}", self.port),
        }
    }
}

impl TryFrom<String> for Endpoint {
    type Error = EndpointError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Endpoint> for String {
    fn from(endpoint: Endpoint) -> Self {
        endpoint.to_string()
    }
}
