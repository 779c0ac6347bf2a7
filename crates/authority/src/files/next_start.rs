//! Whether the authority could start by a configuration that differs from the one it runs by.

use std::net::SocketAddr;
use std::path::Path;

use lanternway_files::{config::FileError, keyring::Keyring};
use lanternway_net::accept;

use super::network;
use crate::{
    Config,
    state::State,
    store::{self, DISK_FILE},
};

pub fn check(file: &Path, running: &Config, next: &Config, state: &State) -> Result<(), FileError> {
    let refuse = |cause: String| Err(FileError::new(file, cause));
    if next.network != running.network {
        network::read(&next.network, &next.keys, state)?;
    }
    if next.keys != running.keys {
        let identity = Keyring::new(&next.keys).signer()?.identity;
        if identity != state.signer.borrow().identity {
            return refuse("`keys` now names another authority's folder".into());
        }
    }
    if next.data_dir != running.data_dir && !next.data_dir.join(DISK_FILE).is_file() {
        return refuse("`data_dir` now names a folder without its records, so a start would count as a lost disk".into());
    }
    next.check_apart().or_else(|cause| refuse(cause.into()))?;
    if let Some(folder) = next.runtime_dir.as_ref()
        && next.runtime_dir != running.runtime_dir
    {
        store::check_runtime_dir(folder)?;
    }
    let in_use = [&running.listen, &running.peer_listen];
    for endpoint in [&next.listen, &next.peer_listen] {
        // A name is left unchecked, since its lookup could hold up the reading of revocations.
        let address = endpoint.to_string().parse::<SocketAddr>();
        if let (Ok(mut address), false) = (address, in_use.contains(&endpoint)) {
            if in_use.iter().any(|it| it.port == address.port()) {
                address.set_port(0);
            }
            if let Err(cause) = accept::bind(address) {
                return refuse(format!("it can't listen on {endpoint}: {cause}"));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{net::TcpListener, time::Duration};

    use lanternway_format::testing::TestNetwork;
    use lanternway_net::Clock;

    use super::*;

    #[test]
    fn a_changed_folder_or_port_that_a_start_could_not_use_is_named() {
        let net = TestNetwork::new(Clock::system().now(), Duration::from_secs(60));
        let [own, taken] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [port, other] = [&own, &taken].map(|it| it.local_addr().unwrap());
        let running = Config::new(
            "n".into(),
            "k".into(),
            "d".into(),
            port,
            "[::1]:9".parse().unwrap(),
        );
        let (network, signer) = (net.network.clone(), net.signers[0].clone());
        let state = State::new(network, signer, running.clone(), Clock::system());
        let cause = |edit: &dyn Fn(&mut Config)| {
            let mut next = running.clone();
            edit(&mut next);
            let checked = check("file".as_ref(), &running, &next, &state);
            checked.err().map(|it| it.to_string()).unwrap_or_default()
        };
        let moved = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&moved, net.network.file().to_toml()).unwrap();
        assert_eq!(cause(&|it| it.network = moved.path().into()), "");
        let wider = SocketAddr::from(([0; 4], port.port()));
        assert_eq!(cause(&|it| it.listen = wider.into()), "");
        assert!(cause(&|it| it.network = "gone".into()).contains("gone"));
        assert!(cause(&|it| it.keys = "gone".into()).contains("gone"));
        assert!(cause(&|it| it.data_dir = "gone".into()).contains("lost disk"));
        assert!(cause(&|it| it.runtime_dir = Some("d".into())).contains("of its own"));
        assert!(cause(&|it| it.runtime_dir = Some("/dev/null/r".into())).contains("can't make"));
        assert!(cause(&|it| it.runtime_dir = Some("/tmp".into())).contains("no other may write"));
        assert!(cause(&|it| it.peer_listen = wider.into()).contains("each need a port"));
        assert!(cause(&|it| it.listen = other.into()).contains("can't listen"));
    }
}
