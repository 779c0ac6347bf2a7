//! What an operator says of a relay.

use std::path::PathBuf;

use lanternway_format::{Contact, ExitPolicy, Nickname, Word};
use lanternway_net::Endpoint;

/// What to announce, and where to answer probes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Settings {
    /// `HOST:PORT`, where port 0 is any free one.
    pub listen: String,
    /// Where clients reach the relay, if that isn't `listen`.
    pub addresses: Vec<Endpoint>,
    /// The port at those addresses that leads to `listen`, if the announced one is another
    /// program's. Zero stands for the port of `listen`.
    pub probe_port: Option<u16>,
    /// For people.
    pub nickname: Nickname,
    /// In kB/s.
    pub bandwidth: u32,
    /// The ports that it connects to for clients.
    pub exit_policy: ExitPolicy,
    /// The version of the relay's own software. By default the agent's.
    pub version: Option<Word>,
    /// How to reach the operator.
    pub contact: Option<Contact>,
    /// A file with the public onion key, which is read again when it changes. By default the
    /// agent keeps a key in its folder.
    pub onion_key: Option<PathBuf>,
    /// The secret that all relays of one operator share. It is made if it is missing.
    pub family_key: Option<PathBuf>,
}

impl Settings {
    /// In kB/s, for an operator who gives none.
    pub const DEFAULT_BANDWIDTH: u32 = 1000;

    /// Checks the form of [`listen`](Self::listen).
    pub fn parse_listen(text: &str) -> Result<String, &'static str> {
        match text.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => {
                Ok(text.into())
            }
            _ => Err("expected HOST:PORT, such as 127.0.0.1:9001 or [::1]:9001"),
        }
    }
}
