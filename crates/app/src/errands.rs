//! What the app's proxy needs to carry the client's own requests while no list is usable.

use lanternway_client as client;

use crate::{App, ErrandGuard, Failure, Result};

impl App {
    /// The stored guards, in the order in which to try them, of which one may connect to `server` for the client.
    ///
    /// It fails unless the client has asked the proxy for that directory server, and still awaits its answer.
    pub fn errand_guards(&self, server: &str) -> Result<Vec<ErrandGuard>> {
        let describe = |guard: &client::ErrandGuard| ErrandGuard {
            addresses: guard.addresses().iter().map(ToString::to_string).collect(),
            period: guard.period().0,
            onion_key: guard.onion_key().map(|it| it.to_string()),
        };
        Ok(self
            .errand_to(server)?
            .guards()?
            .iter()
            .map(describe)
            .collect())
    }

    /// Checks the onion key that the guard at `address` has authenticated with. Name `server` to it only after that.
    pub fn accept_errand_guard(&self, server: &str, address: &str, onion_key: &str) -> Result<()> {
        let not_address = |_| Failure::Input(format!("{address:?} is not an address with a port"));
        let address = address.parse().map_err(not_address)?;
        let key = onion_key.parse().map_err(Failure::input)?;
        self.errand_to(server)?.accept(address, &key)?;
        Ok(())
    }

    fn errand_to(&self, server: &str) -> Result<client::Errand> {
        Ok((self.client).errand_to(&server.parse().map_err(Failure::input)?)?)
    }
}
