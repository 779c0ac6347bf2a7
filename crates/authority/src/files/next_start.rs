//! Whether the authority could start by a configuration that differs from the one it runs by.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, UdpSocket},
    path::Path,
    sync::Arc,
};

use lanternway_files::{config::FileError, keyring::Keyring};
use lanternway_monitor::{Check, NoPass};
use lanternway_net::{Endpoint, accept};
use tokio::{sync::watch, time::timeout};

use super::network;
use crate::{Config, state::State, store};

/// Where a start would listen, for the host names in a changed configuration and in the one in use.
pub type Addresses = BTreeMap<Endpoint, SocketAddr>;

pub fn check(
    file: &Path,
    running: &Config,
    next: &Config,
    addresses: &Addresses,
    state: &State,
) -> Check {
    check_files(file, running, next, state).map_err(NoPass::failed)?;
    if ports(next) == ports(running) {
        return Ok(());
    }
    check_ports(running, next, addresses)
}

fn check_files(
    file: &Path,
    running: &Config,
    next: &Config,
    state: &State,
) -> Result<(), FileError> {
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
    // Records in any other folder are a copy, or another authority's.
    if !running.has_data_in(&next.data_dir) {
        return refuse("`data_dir` now names another folder than its records are in, so a start would fail, or count as a lost disk".into());
    }
    next.check_leases()?;
    next.check_apart().or_else(|cause| refuse(cause.into()))?;
    if let Some(folder) = next.runtime_dir.as_ref()
        && next.runtime_dir != running.runtime_dir
    {
        store::check_runtime_dir(folder)?;
    }
    Ok(())
}

fn ports(config: &Config) -> [&Endpoint; 2] {
    [&config.listen, &config.peer_listen]
}

fn check_ports(running: &Config, next: &Config, addresses: &Addresses) -> Check {
    let resolve = |endpoint: &Endpoint| {
        let address = endpoint.socket_addr().or(addresses.get(endpoint).copied());
        address.ok_or_else(|| {
            NoPass::NotChecked(format!("it has found no address for {endpoint} so far"))
        })
    };
    let [public, peers] = [resolve(&next.listen)?, resolve(&next.peer_listen)?];
    let own = [resolve(&running.listen)?, resolve(&running.peer_listen)?];
    let mut resolved = next.clone();
    (resolved.listen, resolved.peer_listen) = (public.into(), peers.into());
    resolved.check_apart().map_err(NoPass::failed)?;
    let stream = |address| accept::bind(address).map(drop);
    let datagrams = |address| UdpSocket::bind(address).map(drop);
    let tried = [
        try_address(public, &own, stream),
        try_address(public, &own[..1], datagrams),
        try_address(peers, &own, stream),
    ];
    // A failure says more than what couldn't be tried.
    let causes = tried.into_iter().filter_map(Result::err);
    (causes.min_by_key(|it| matches!(it, NoPass::NotChecked(_)))).map_or(Ok(()), Err)
}

/// Whether `bind` would take this address once the authority's `own` sockets are closed.
fn try_address(
    address: SocketAddr,
    own: &[SocketAddr],
    bind: fn(SocketAddr) -> io::Result<()>,
) -> Check {
    let mut tried = address;
    if own.iter().any(|own| accept::covers(*own, address)) {
        // Nobody else can have the port there, so only the host is in question.
        tried.set_port(0);
    } else if own.iter().any(|own| accept::covers(address, *own)) {
        return Err(NoPass::NotChecked(format!(
            "its own socket keeps it from trying {address}; see that no other program has that port"
        )));
    }
    bind(tried).map_err(|cause| NoPass::Failed(format!("it can't listen on {address}: {cause}")))
}

/// Runs beside the polls, since a lookup must not hold up the reading of revocations.
pub async fn keep_addresses(running: Config, state: Arc<State>, found: watch::Sender<Addresses>) {
    let mut config = state.config.subscribe();
    loop {
        let next = config.borrow_and_update().clone();
        found.send_replace(look_up(&running, &next).await);
        let _either = timeout(state.network.schedule().skew(), config.changed()).await;
    }
}

async fn look_up(running: &Config, next: &Config) -> Addresses {
    let mut found = Addresses::new();
    if ports(next) != ports(running) {
        for endpoint in [ports(running), ports(next)].concat() {
            let address = accept::listen_address(&endpoint.to_string()).await;
            found.extend(address.map(|it| (endpoint.clone(), it)));
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use std::{net::TcpListener, time::Duration};

    use lanternway_format::testing::TestNetwork;
    use lanternway_net::Clock;

    use super::*;

    /// Why an authority that listens at `port` couldn't start after this edit, or nothing.
    fn cause_after(net: &TestNetwork, port: SocketAddr, edit: &dyn Fn(&mut Config)) -> String {
        let peers = "[::1]:9".parse().unwrap();
        let running = Config::new("n".into(), "k".into(), "d".into(), port, peers);
        cause_from(net, running, edit)
    }

    fn cause_from(net: &TestNetwork, running: Config, edit: &dyn Fn(&mut Config)) -> String {
        let (network, signer) = (net.network.clone(), net.signers[0].clone());
        let state = State::new(network, signer, running.clone(), Clock::system());
        let mut next = running.clone();
        edit(&mut next);
        let runtime = tokio::runtime::Builder::new_current_thread().build();
        let addresses = runtime.unwrap().block_on(look_up(&running, &next));
        let checked = check("file".as_ref(), &running, &next, &addresses, &state);
        checked
            .err()
            .map(|it| format!("{it:?}"))
            .unwrap_or_default()
    }

    fn network() -> TestNetwork {
        TestNetwork::new(Clock::system().now(), Duration::from_secs(60))
    }

    #[test]
    fn folders_are_told_apart_by_what_they_are_and_not_by_their_names() {
        let [own, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        for folder in [&own, &other] {
            std::fs::write(folder.path().join(store::DISK_FILE), "").unwrap();
        }
        let (link, any) = (other.path().join("link"), "127.0.0.1:0".parse().unwrap());
        std::os::unix::fs::symlink(&own, &link).unwrap();
        let running = Config::new("n".into(), "k".into(), own.path().into(), any, any);
        let cause = |edit: &dyn Fn(&mut Config)| cause_from(&network(), running.clone(), edit);
        assert_eq!(cause(&|it| it.data_dir = link.clone()), "");
        assert!(cause(&|it| it.runtime_dir = Some(link.clone())).contains("of its own"));
        assert!(cause(&|it| it.data_dir = other.path().into()).contains("lost disk"));
    }

    #[test]
    fn a_lock_that_cannot_be_written_is_named() {
        let (keys, any) = (tempfile::tempdir().unwrap(), "127.0.0.1:0".parse().unwrap());
        let running = Config::new("n".into(), keys.path().into(), "d".into(), any, any);
        let cause = || cause_from(&network(), running.clone(), &|_| {});
        assert_eq!(cause(), "");
        std::fs::create_dir(keys.path().join(".in-use")).unwrap();
        assert!(cause().contains("must be able to write"));
    }

    #[test]
    fn a_wider_address_is_not_checked_and_a_narrower_one_passes() {
        let own = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = own.local_addr().unwrap();
        let _ours_or_anothers = TcpListener::bind(("127.0.0.2", port.port()));
        let wider = SocketAddr::from(([0; 4], port.port()));
        let cause = cause_after(&network(), port, &|it| it.listen = wider.into());
        assert!(cause.starts_with("NotChecked"), "{cause}");
        assert_eq!(
            cause_after(&network(), wider, &|it| it.listen = port.into()),
            ""
        );
    }

    #[test]
    fn another_host_at_the_same_port_is_tried_and_so_are_datagrams() {
        let own = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = own.local_addr().unwrap();
        let beside = SocketAddr::from(([127, 0, 0, 2], port.port()));
        let cause = || cause_after(&network(), port, &|it| it.listen = beside.into());
        assert_eq!(cause(), "");
        let anothers = TcpListener::bind(beside).unwrap();
        assert!(cause().starts_with("Failed"));
        drop(anothers);
        let _anothers = UdpSocket::bind(beside).unwrap();
        assert!(cause().starts_with("Failed"));
    }

    #[test]
    fn a_changed_folder_or_port_that_a_start_could_not_use_is_named() {
        let net = network();
        let [own, taken] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [port, other] = [&own, &taken].map(|it| it.local_addr().unwrap());
        let cause = |edit: &dyn Fn(&mut Config)| cause_after(&net, port, edit);
        let moved = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&moved, net.network.file().to_toml()).unwrap();
        assert_eq!(cause(&|it| it.network = moved.path().into()), "");
        let wider = SocketAddr::from(([0; 4], port.port()));
        assert!(cause(&|it| it.network = "gone".into()).contains("gone"));
        assert!(cause(&|it| it.keys = "gone".into()).contains("gone"));
        assert!(cause(&|it| it.data_dir = "gone".into()).contains("lost disk"));
        assert!(cause(&|it| it.runtime_dir = Some("d".into())).contains("of its own"));
        assert!(cause(&|it| it.runtime_dir = Some("/dev/null/r".into())).contains("can't make"));
        assert!(cause(&|it| it.runtime_dir = Some("/tmp".into())).contains("no other may write"));
        assert!(cause(&|it| it.peer_listen = wider.into()).contains("each need a port"));
        let named = |port| format!("http://localhost:{port}").parse().unwrap();
        let beside_all =
            |it: &mut Config| (it.listen, it.peer_listen) = (wider.into(), named(port.port()));
        assert!(cause(&beside_all).contains("each need a port"));
        assert!(cause(&|it| it.listen = named(other.port())).contains("can't listen"));
        assert_eq!(cause(&|it| it.listen = named(port.port())), "");
        assert!(cause(&|it| it.listen = other.into()).contains("can't listen"));
    }
}
