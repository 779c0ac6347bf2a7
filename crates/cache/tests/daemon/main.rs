//! A running cache, on loopback.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use http::StatusCode;
use lanternway_cache::{CacheError, Config};
use lanternway_files::config::read_key;
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Document, Period};
use lanternway_net::http::{get, post};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::wire;
use lanternway_net::{Clock, probe};
use lanternway_server::{Archive, Limits};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

#[allow(dead_code, reason = "the server's own tests use the rest")]
#[path = "../../../server/tests/api/support.rs"]
mod support;

#[path = "../../../relay/tests/support/seats.rs"]
mod seats;

mod authorities;
mod cap;
mod following;
mod health;
mod starting;

use support::*;

/// A network whose authorities are all at one address.
fn network(current: u32, authority: SocketAddr, fallbacks: &[SocketAddr]) -> TestNetwork {
    network_at(current, |file| {
        file.fallbacks = fallbacks
            .iter()
            .map(|address| format!("http://{address}"))
            .collect();
        for member in &mut file.authorities {
            member.url = format!("http://{authority}");
        }
    })
}

fn authority(address: SocketAddr, test: &TestNetwork, documents: &[Document]) -> Host {
    let host = Host::closed(address, test, documents, Limits::default());
    host.gate.open();
    host
}

struct Cache {
    address: SocketAddr,
    folder: TempDir,
    _task: JoinSet<()>,
}

impl Cache {
    fn start(test: &TestNetwork, on_disk: &[Document]) -> Self {
        Self::start_at(free_address(), test, on_disk, |_| {})
    }

    fn start_at(
        address: SocketAddr,
        test: &TestNetwork,
        on_disk: &[Document],
        edit: impl FnOnce(&mut Config),
    ) -> Self {
        let folder = TempDir::new().unwrap();
        let mut config = configure(&folder, test, address);
        edit(&mut config);
        let archive = Archive::open(&config.data_dir, &test.network, Clock::system()).unwrap();
        for document in on_disk {
            archive.insert(document.clone()).unwrap();
        }
        let mut task = JoinSet::new();
        task.spawn(async { panic!("{}", lanternway_cache::run(config).await.unwrap_err()) });
        Self {
            address,
            folder,
            _task: task,
        }
    }

    /// Waits until `/health` has a line that starts so, and gives the page.
    async fn says(&self, start: &str) -> String {
        self.first_answer("/").await;
        eventually(start, async || {
            let health = text(self.address, "/health").await;
            health.lines().any(|line| line.starts_with(start))
        })
        .await;
        text(self.address, "/").await
    }

    /// An entry that lists it as a usable cache.
    async fn entry(&self) -> lanternway_format::Entry {
        self.first_answer("/metrics").await;
        let key = read_key(&self.folder.path().join("keys/identity.key")).unwrap();
        let mut entry = relays(1).remove(0);
        (entry.profile.role, entry.profile.identity) =
            (lanternway_format::Role::Cache, key.public());
        entry
    }

    /// The first reply to `path` that isn't a refusal.
    async fn first_answer(&self, path: &str) -> http::Response<bytes::Bytes> {
        let mut answer = None;
        eventually(path, async || {
            answer = try_ask(self.address, get(path))
                .await
                .filter(|reply| reply.status().is_success());
            answer.is_some()
        })
        .await;
        answer.unwrap()
    }
}

async fn text(address: SocketAddr, path: &str) -> String {
    String::from_utf8(fetch(address, path).await.into_body().into()).unwrap()
}

fn configure(folder: &TempDir, test: &TestNetwork, address: SocketAddr) -> Config {
    fs::write(
        folder.path().join("network.toml"),
        test.network.file().to_toml(),
    )
    .unwrap();
    let text = format!(
        "\u{feff}network = 'network.toml'\r\nkeys = 'keys'\r\ndata_dir = 'data'\r\nlisten = '{address}'\r\n"
    );
    fs::write(folder.path().join("cache.toml"), text).unwrap();
    Config::load(&folder.path().join("cache.toml")).unwrap()
}

/// A source that gives every request this body; also counts the requests.
fn canned(tasks: &mut JoinSet<()>, listener: TcpListener, body: Vec<u8>) -> Arc<AtomicUsize> {
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    tasks.spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len());
            let _ = stream.read(&mut [0; 4096]).await;
            let _ = stream.write_all(&[head.as_bytes(), &body].concat()).await;
            count.fetch_add(1, Ordering::Relaxed);
        }
    });
    asked
}
