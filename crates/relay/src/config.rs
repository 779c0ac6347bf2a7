//! A relay's configuration.

use std::path::PathBuf;

use lanternway_format::{Capabilities, Word};

use crate::Settings;

/// All that a command line, or a section of a host's file, says of one relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayConfig {
    /// Its folder.
    pub dir: PathBuf,
    /// See [`Relay::open`](crate::Relay::open).
    pub identity_key: Option<PathBuf>,
    /// See [`Relay::second_key`](crate::Relay::second_key).
    pub second_key: Option<PathBuf>,
    /// See [`Relay::capabilities`](crate::Relay::capabilities).
    pub capabilities: Capabilities,
    /// See [`Relay::prefer`](crate::Relay::prefer).
    pub authority: Option<Word>,
    /// The rest.
    pub settings: Settings,
}
