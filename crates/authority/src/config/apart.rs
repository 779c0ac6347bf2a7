//! Settings that must differ. A start and the advice on reboots both go by this.

use std::net::SocketAddr;

use lanternway_net::Endpoint;

use super::Config;

impl Config {
    pub(crate) fn check_apart(&self) -> Result<(), &'static str> {
        let others = [&self.keys, &self.data_dir].map(Some);
        if others.contains(&self.runtime_dir.as_ref()) {
            return Err("`runtime_dir` needs a folder of its own");
        }
        let is_any = |it: &Endpoint| {
            it.to_string()
                .parse::<SocketAddr>()
                .is_ok_and(|it| it.ip().is_unspecified())
        };
        let (public, peers) = (&self.listen, &self.peer_listen);
        if public.port == peers.port
            && public.port != 0
            && (public == peers || is_any(public) || is_any(peers))
        {
            return Err("`listen` and `peer_listen` each need a port");
        }
        Ok(())
    }
}
