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
        let (public, peers) = (&self.listen, &self.peer_listen);
        if public.port == peers.port
            && public.port != 0
            && (public == peers || covers(public, peers) || covers(peers, public))
        {
            return Err("`listen` and `peer_listen` each need a port");
        }
        Ok(())
    }
}

/// `[::]` takes its port at every address, and `0.0.0.0` only at those of IPv4.
fn covers(one: &Endpoint, other: &Endpoint) -> bool {
    let address = |it: &Endpoint| it.to_string().parse::<SocketAddr>();
    address(one).is_ok_and(|one| {
        one.ip().is_unspecified() && (one.is_ipv6() || address(other).is_ok_and(|it| it.is_ipv4()))
    })
}

#[cfg(test)]
#[test]
fn all_of_ipv4_leaves_a_port_free_on_ipv6() {
    let at = |host| format!("http://{host}:9000").parse::<Endpoint>().unwrap();
    assert!(!covers(&at("0.0.0.0"), &at("[::1]")));
    assert!(covers(&at("0.0.0.0"), &at("127.0.0.1")));
    assert!(covers(&at("[::]"), &at("127.0.0.1")));
}
