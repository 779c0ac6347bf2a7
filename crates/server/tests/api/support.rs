use std::net::SocketAddr;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{Document, Entry, NetworkFile, Period};
use lanternway_net::http::{exchange, get};
use lanternway_net::seal::SealingKey;
use lanternway_net::{Clock, Tcp};
use lanternway_server::{Archive, Gate, Limits, Metrics, Server, text_reply};
use lanternway_testnet::Ports;
use tempfile::TempDir;
use tokio::task::JoinHandle;

pub const HOUR: Duration = Duration::from_secs(3600);
/// Far longer than anything should take; reached only when a test fails.
pub const PATIENCE: Duration = Duration::from_secs(30);

/// An hourly network that is ten minutes into period `current`.
pub fn network_at(current: u32, edit: impl FnOnce(&mut NetworkFile)) -> TestNetwork {
    TestNetwork::with(
        Clock::system().now() - HOUR * (current - 1) - HOUR / 6,
        HOUR,
        edit,
    )
}

pub fn relays(count: u32) -> Vec<Entry> {
    (0..count).map(entry).collect()
}

/// A chain of documents for these periods, in each of which a weight changes.
pub fn chain(
    test: &TestNetwork,
    periods: impl IntoIterator<Item = u64>,
    mut entries: Vec<Entry>,
) -> Vec<Document> {
    let mut documents: Vec<Document> = Vec::new();
    for period in periods {
        let changed = period as usize % entries.len();
        entries[changed].weight = 100 + period as u32;
        documents.push(test.sign(test.body(Period(period), documents.last(), entries.clone())));
    }
    documents
}

pub fn server_key() -> SealingKey {
    SealingKey::from_secret([7; 32])
}

/// An address that stays this process's own, though nothing is bound to it.
pub fn free_address() -> SocketAddr {
    static PORTS: LazyLock<Mutex<Ports>> = LazyLock::new(Mutex::default);
    PORTS.lock().unwrap().free().unwrap()
}

/// A server that echoes what is posted to it, as an authority stands in for these tests.
pub struct Host {
    pub address: SocketAddr,
    pub archive: Archive,
    pub gate: Gate,
    pub metrics: Arc<Metrics>,
    task: JoinHandle<()>,
    pub folder: TempDir,
}

impl Host {
    pub fn open(test: &TestNetwork, documents: &[Document], limits: Limits) -> Self {
        let host = Self::closed("127.0.0.1:0".parse().unwrap(), test, documents, limits);
        host.gate.open();
        host
    }

    pub fn closed(
        address: SocketAddr,
        test: &TestNetwork,
        documents: &[Document],
        limits: Limits,
    ) -> Self {
        let folder = TempDir::new().unwrap();
        let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
        for document in documents {
            archive.insert(document.clone()).unwrap();
        }
        let server = Server::bind(address, archive.clone(), limits)
            .unwrap()
            .with_key(server_key());
        let (address, gate, metrics) = (server.local_addr(), server.gate(), server.metrics());
        let routes = |request: Request<Bytes>| async move {
            match request.uri().path() {
                "/echo" => Response::new(request.into_body()),
                "/slow" => {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    Response::new(request.into_body())
                }
                _ => text_reply(StatusCode::NOT_FOUND, "no such path"),
            }
        };
        let task = tokio::spawn(async move { match server.serve(routes).await {} });
        Self {
            address,
            archive,
            gate,
            metrics,
            task,
            folder,
        }
    }

    pub fn metric(&self, name: &str) -> u64 {
        let text = self.metrics.render();
        let value = text.lines().find_map(|line| {
            line.strip_prefix("lanternway_")?
                .strip_prefix(name)?
                .strip_prefix(' ')
        });
        value.unwrap().parse().unwrap()
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub async fn try_ask(address: SocketAddr, request: Request<Bytes>) -> Option<Response<Bytes>> {
    exchange(&Tcp, &address.into(), request, 1 << 26, PATIENCE)
        .await
        .ok()
}

pub async fn ask(address: SocketAddr, request: Request<Bytes>) -> Response<Bytes> {
    exchange(&Tcp, &address.into(), request, 1 << 26, PATIENCE)
        .await
        .unwrap()
}

pub async fn fetch(address: SocketAddr, path: &str) -> Response<Bytes> {
    ask(address, get(path)).await
}

pub async fn fetch_range(address: SocketAddr, path: &str, range: &str) -> Response<Bytes> {
    let mut request = get(path);
    request
        .headers_mut()
        .insert("range", range.parse().unwrap());
    ask(address, request).await
}

/// Asserts that `reply` rebuilds `target`, and from `base` exactly if there is one.
pub fn assert_rebuilds(reply: &Response<Bytes>, base: Option<&Document>, target: &Document) {
    assert_eq!(reply.status(), StatusCode::OK);
    assert_eq!(
        lanternway_codec::peek(reply.body()).unwrap().base,
        base.map(|base| base.period())
    );
    let (lean, annex) = reply
        .body()
        .split_at(lanternway_codec::lean_part(reply.body()).unwrap().len());
    let rebuilt = lanternway_codec::decode_lean(base.map(|base| &***base), lean).unwrap();
    if !annex.is_empty() {
        lanternway_codec::decode_annex(&rebuilt, base.map(|base| &**base.body()), annex).unwrap();
    }
    assert_eq!(rebuilt.text(), target.text());
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    assert!(
        tokio::time::timeout(PATIENCE, wait).await.is_ok(),
        "never happened: {what}"
    );
}
