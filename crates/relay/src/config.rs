//! A relay's configuration, and the agent that it opens.

use std::{path::PathBuf, sync::Arc};

use lanternway_format::{Capabilities, Network, Word};

use crate::{Relay, RelayError, Settings};

/// All that a command line, or a section of a host's file, says of one relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelayConfig {
    /// Its folder.
    pub dir: PathBuf,
    /// See [`Relay::open`].
    pub identity_key: Option<PathBuf>,
    /// See [`Relay::second_key`].
    pub second_key: Option<PathBuf>,
    /// See [`Relay::capabilities`].
    pub capabilities: Capabilities,
    /// See [`Relay::prefer`].
    pub authority: Option<Word>,
    /// The rest.
    pub settings: Settings,
}

impl RelayConfig {
    /// [`Relay::open`], with all of this but the settings.
    pub async fn open(&self, network: Network, may_create: bool) -> Result<Relay, RelayError> {
        self.apply(self.take_folder(network.into(), may_create)?)
            .await
    }

    pub(crate) fn take_folder(
        &self,
        network: Arc<Network>,
        may_create: bool,
    ) -> Result<Relay, RelayError> {
        Relay::open(network, &self.dir, self.identity_key.as_deref(), may_create)
    }

    /// This may need the list.
    pub(crate) async fn apply(&self, relay: Relay) -> Result<Relay, RelayError> {
        let mut relay = relay.capabilities(self.capabilities.clone());
        if let Some(file) = &self.second_key {
            relay = relay.second_key(file);
        }
        if let Some(name) = &self.authority {
            relay.prefer(name.clone()).await?;
        }
        Ok(relay)
    }
}
