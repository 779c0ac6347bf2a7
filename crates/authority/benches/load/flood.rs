//! Downloads, slow readers and junk uploads, as fast as each public port answers them.

use std::{
    collections::BTreeMap,
    fmt,
    sync::{Arc, Mutex},
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{Network, SecretKey, Timestamp, testing};
use lanternway_net::{
    Endpoint, Tcp,
    http::{self, HttpError, Request},
    wire,
};
use tokio::{runtime::Runtime, time::sleep};

/// Clients of each kind at each authority.
const CLIENTS: [(Kind, usize); 4] = [
    (Kind::Download, 64),
    (Kind::SlowRead, 1000),
    (Kind::Forged, 32),
    (Kind::Unreachable, 64),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Download,
    SlowRead,
    /// A descriptor with a bad signature.
    Forged,
    /// A well-signed descriptor of a new key that doesn't answer probes.
    Unreachable,
}

/// Counts by kind and status; zero stands for a broken connection. Dropping it ends the flood.
pub struct Flood {
    counts: Arc<Mutex<BTreeMap<(Kind, u16), u64>>>,
    runtime: Option<Runtime>,
}

pub fn start(network: &Arc<Network>, servers: &[Endpoint]) -> Flood {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(servers.len())
        .enable_all()
        .build();
    let (runtime, counts) = (
        runtime.expect("threads"),
        Arc::<Mutex<BTreeMap<_, _>>>::default(),
    );
    for server in servers {
        for kind in CLIENTS
            .into_iter()
            .flat_map(|(kind, count)| std::iter::repeat_n(kind, count))
        {
            let (network, server, counts) = (network.clone(), server.clone(), counts.clone());
            runtime.spawn(async move {
                loop {
                    let status = ask(&server, kind, request(kind, &network, &server))
                        .await
                        .unwrap_or(0);
                    *counts
                        .lock()
                        .expect("no holder panics")
                        .entry((kind, status))
                        .or_default() += 1;
                    if kind == Kind::SlowRead {
                        sleep(Duration::from_secs(1)).await;
                    }
                }
            });
        }
    }
    Flood {
        counts,
        runtime: Some(runtime),
    }
}

fn request(kind: Kind, network: &Network, server: &Endpoint) -> Request<Bytes> {
    if matches!(kind, Kind::Download | Kind::SlowRead) {
        return http::get(&wire::update_path(0));
    }
    let (key, mut descriptor) = (
        SecretKey::generate(),
        testing::descriptor(0, Timestamp::now()),
    );
    // The authority's own port, so that its probe goes nowhere else.
    descriptor.profile.ipv4 = server.to_string().parse().ok();
    if kind == Kind::Unreachable {
        descriptor.profile.identity = key.public();
    }
    http::post(
        wire::UPLOAD_PATH,
        descriptor.sign(network, &key).bytes().clone(),
    )
}

async fn ask(server: &Endpoint, kind: Kind, request: Request<Bytes>) -> Result<u16, HttpError> {
    let (head, mut body) = http::send(&Tcp, server, request).await?.into_parts();
    while body.chunk().await?.is_some() {
        if kind == Kind::SlowRead {
            sleep(Duration::from_secs(2)).await;
        }
    }
    Ok(head.status.as_u16())
}

impl fmt::Display for Flood {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.counts.lock().expect("no holder panics"))
    }
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.runtime
            .take()
            .into_iter()
            .for_each(Runtime::shutdown_background);
    }
}
