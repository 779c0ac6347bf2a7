//! The way by which a running client's [`Watches`] leave.

use std::io;
use std::sync::Arc;

use lanternway_download::Watches;
use lanternway_format::PublicKey;
use lanternway_net::seal::{Agreement, SealError};
use lanternway_net::{Connecting, Endpoint, Opening, Transport};

use crate::Client;

impl Client {
    pub(crate) fn watches(&self) -> Watches {
        let clock = self.0.settings.clock.clone();
        Watches::new(Arc::new(NoErrands(self.clone())), move || {
            clock.machine_time()
        })
    }
}

/// The client's transport, without the connections that could be errands. A first hop would hold those, and so learn
/// for how long the client lacks a list.
struct NoErrands(Client);

impl NoErrands {
    fn transport(&self) -> &dyn Transport {
        &*self.0.0.settings.transport
    }
}

impl Transport for NoErrands {
    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async {
            match self.carries_datagrams() || self.0.in_use().is_ok() {
                true => self.transport().connect_to_wait(server).await,
                false => Err(io::ErrorKind::NotConnected.into()),
            }
        })
    }

    fn carries_datagrams(&self) -> bool {
        self.transport().carries_datagrams()
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        self.transport().datagrams(server)
    }

    fn agree(&self, server: &PublicKey) -> Result<Agreement, SealError> {
        self.transport().agree(server)
    }
}
