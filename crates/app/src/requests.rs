//! The records that an app passes in. An unknown field is refused, since a misspelt `proxy` would expose its user.

use std::str::FromStr;

use lanternway_client as client;
use serde::Deserialize;
#[cfg(target_family = "wasm")]
use tsify::Tsify;

use crate::{Failure, Result};

/// How to set a client up.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Options {
    /// The text of the network file.
    pub network: String,
    /// A folder for the guards and the newest lists. Null keeps them in memory, so that each start draws new guards.
    pub state_dir: Option<String>,
    /// `socks5h://USER:PASSWORD@HOST:PORT`. Without one the client connects directly.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub proxy: Option<String>,
    /// The URL of a server to ask, and no other.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub only: Option<String>,
    /// The URLs of servers and mirrors to ask, and none that the network file or a list names.
    /// If it is empty, only the app's mirrors are asked.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub only_from: Option<Vec<String>>,
    /// The URLs of mirrors to ask first.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub mirrors: Vec<String>,
    /// The certificates, in PEM, by which to recognise mirrors instead of the system's.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub tls_roots: Option<String>,
    /// The URL of a cache to ask first, whether or not the list names it. It can't be used with `only` or `only_from`.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub first_choice: Option<String>,
    /// What the app can connect to. By default, everything.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub reach: Option<Reach>,
    /// Whether to start dormant, and so fetch nothing unless told to.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub dormant: bool,
    /// Whether to hold whole lists where relays prove their keys, at about seven times the bytes of a first download.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub whole_lists: bool,
    /// Whether to let the authorities settle if the clock is fast, which shows such a client to them.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub checks_clock: bool,
    /// Whether to name responsible relays also by a random value that wasn't drawn, and that a lying authority may have steered.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub accepts_undrawn_random: bool,
}

/// A kind of address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "the names say it all")]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[cfg_attr(target_family = "wasm", derive(Tsify))]
pub enum Family {
    Ipv4,
    Ipv6,
}

/// The addresses that an app can connect to, and so start a path at.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Reach {
    /// Without one, both.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub family: Option<Family>,
    /// Without any, all.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub ports: Vec<u16>,
}

/// What a path is wanted for.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Route {
    /// The destination's port.
    pub port: u16,
    /// Whether to use only relays that stay up for long, as a long-lived connection should.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub stable: bool,
    /// The destination's kind of address, if it has only one.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub exit_family: Option<Family>,
    /// The capabilities that every hop must announce.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub requiring: Vec<String>,
    /// Those that the exit must.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub exit_requiring: Vec<String>,
    /// The ids or addresses of guards that the app has failed to reach.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub avoiding: Vec<String>,
    /// The id or first address of a guard that the app keeps by itself, in place of the client's.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub from_guard: Option<String>,
    /// What the user asks of its relays.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub wishes: Option<Wishes>,
}

/// What a user asks of a path's relays. No new guard is drawn for that.
///
/// Relays are excluded by id, `192.0.2.1:9001`, `192.0.2.0/24`, a country such as `de`, or `AS64500`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Wishes {
    /// Those that may be no hop.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub excluding: Vec<String>,
    /// Those that may not be the first.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub guard_excluding: Vec<String>,
    /// Those that may not be the second.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub middle_excluding: Vec<String>,
    /// Those that may not be the last.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub exit_excluding: Vec<String>,
    /// The exit's country.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub exit_country: Option<String>,
    /// Whether no two hops may be in one autonomous system.
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub distinct_as: bool,
}

/// A place in a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "the names say it all")]
#[cfg_attr(feature = "uniffi", derive(uniffi::Enum))]
#[cfg_attr(target_family = "wasm", derive(Tsify))]
pub enum Position {
    Guard,
    Middle,
    Exit,
}

/// What one hop is wanted for.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Record))]
#[cfg_attr(target_family = "wasm", derive(Tsify), serde(rename_all = "camelCase"))]
pub struct Choice {
    /// Its place in the path.
    pub position: Position,
    /// The destination's port, which an exit needs.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub port: u16,
    /// The ids or first addresses of the path's other relays.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub apart_from: Vec<String>,
    /// What the user asks of the path's relays.
    #[serde(default)]
    #[cfg_attr(feature = "uniffi", uniffi(default))]
    pub wishes: Option<Wishes>,
}

impl From<Family> for client::Family {
    fn from(family: Family) -> Self {
        match family {
            Family::Ipv4 => Self::Ipv4,
            Family::Ipv6 => Self::Ipv6,
        }
    }
}

impl Reach {
    pub(crate) fn checked(self) -> Result<client::Reach> {
        let mut reach = client::Reach::default();
        if let Some(family) = self.family {
            reach = reach.family(family.into());
        }
        if !self.ports.is_empty() {
            let ports: Result<Vec<_>> = self.ports.into_iter().map(checked_port).collect();
            reach = reach.ports(ports?);
        }
        Ok(reach)
    }
}

pub(crate) fn checked_port(port: u16) -> Result<u16> {
    match port {
        0 => Err(Failure::input("a port from 1 to 65535 is needed")),
        port => Ok(port),
    }
}

pub(crate) fn parse_each<T: FromStr<Err: ToString>>(texts: &[String]) -> Result<Vec<T>> {
    texts
        .iter()
        .map(|text| text.parse().map_err(Failure::input))
        .collect()
}
