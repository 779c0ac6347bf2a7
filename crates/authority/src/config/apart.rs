//! Settings that must differ. A start and the advice on reboots both go by this.

use std::{os::unix::fs::MetadataExt as _, path::Path};

use lanternway_net::Endpoint;

use lanternway_files::{Lease, config::FileError};

use super::Config;

impl Config {
    /// Refuses folders whose locks a start could not take, even once their holder has stopped.
    pub(crate) fn check_leases(&self) -> Result<(), FileError> {
        Lease::check(&self.keys).and_then(|()| Lease::check(&self.data_dir))
    }

    pub(crate) fn has_data_in(&self, folder: &Path) -> bool {
        is_same(folder, &self.data_dir)
    }

    pub(crate) fn check_apart(&self) -> Result<(), &'static str> {
        if let Some(folder) = &self.runtime_dir
            && (is_same(folder, &self.keys) || self.has_data_in(folder))
        {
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

fn is_same(one: &Path, other: &Path) -> bool {
    let id = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    one == other || id(one).is_some_and(|it| Some(it) == id(other))
}

/// `[::]` takes its port at every address, and `0.0.0.0` only at those of IPv4.
fn covers(one: &Endpoint, other: &Endpoint) -> bool {
    let [one, other] = [one, other].map(|it| Some(it.socket_addr()?.ip().to_canonical()));
    one.is_some_and(|one| {
        Some(one) == other
            || one.is_unspecified() && (one.is_ipv6() || other.is_some_and(|it| it.is_ipv4()))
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

#[cfg(test)]
#[test]
fn an_ipv4_address_is_the_same_when_it_is_spelled_as_ipv6() {
    let is_apart = |hosts: [&str; 2]| {
        let [public, peers] = hosts.map(|host| format!("{host}:9000").parse().unwrap());
        let config = Config::new("n".into(), "k".into(), "d".into(), public, peers);
        config.check_apart().is_ok()
    };
    assert!(!is_apart(["127.0.0.1", "[::ffff:127.0.0.1]"]));
    assert!(!is_apart(["0.0.0.0", "[::ffff:127.0.0.1]"]));
    assert!(is_apart(["127.0.0.2", "[::ffff:127.0.0.1]"]));
}
