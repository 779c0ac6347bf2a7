//! A client with a runtime of its own, for callers that have none.

#![forbid(unsafe_code)]

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternway_client::download::Policy;
use lanternway_client::{Client, Fingerprint, LeanEntry, Network, Period, Progress, Socks5};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

/// Time for a write to finish. A name look-up that hangs is not waited for.
const CLOSING_TIME: Duration = Duration::from_secs(1);

pub(crate) type Failure = Box<dyn std::error::Error>;

/// What C knows as `lanternway_client`.
pub struct Session {
    runtime: Runtime,
    client: Client,
    news: Arc<Mutex<News>>,
}

/// What the client's own thread has to tell.
#[derive(Clone, Default)]
struct News {
    progress: Progress,
    error: Option<String>,
    unsaved: Option<String>,
}

impl Session {
    pub(crate) fn open(
        network: &str,
        state_dir: Option<&str>,
        proxy: Option<&str>,
    ) -> Result<Self, Failure> {
        let mut builder = Client::builder(network.parse::<Network>()?);
        if let Some(folder) = state_dir {
            builder = builder.state_dir(folder);
        }
        if let Some(proxy) = proxy {
            builder = builder
                .transport(proxy.parse::<Socks5>()?)
                .policy(Policy::TUNNELLED);
        }
        let news = Arc::new(Mutex::new(News::default()));
        let (progress, outcomes) = (news.clone(), news.clone());
        let client = builder
            .on_progress(move |now| lock(&progress).progress = now)
            .build()?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?;
        runtime.spawn(client.clone().follow_with(move |outcome| {
            *lock(&outcomes) = News {
                progress: Progress::default(),
                error: outcome.as_ref().err().map(ToString::to_string),
                unsaved: outcome
                    .ok()
                    .and_then(|refresh| Some(refresh.unsaved?.to_string())),
            };
        }));
        Ok(Self {
            runtime,
            client,
            news,
        })
    }

    pub(crate) fn wait(&self, after_period: u64, limit: Duration) -> Value {
        let newer = self.client.directory_after(Some(Period(after_period)));
        let _ = self
            .runtime
            .block_on(async { tokio::time::timeout(limit, newer).await });
        let (directory, news) = (self.client.directory().ok(), lock(&self.news).clone());
        json!({
            "period": directory.as_ref().map(|directory| directory.period().0),
            "stale": directory.map(|directory| directory.is_stale()),
            "received_bytes": news.progress.received_bytes,
            "total_bytes": news.progress.total_bytes,
            "dormant": self.client.is_dormant(),
            "error": news.error,
            "unsaved": news.unsaved,
        })
    }

    pub(crate) fn path(&self, unreachable: Option<&str>, port: u16) -> Result<Value, Failure> {
        let ids = unreachable
            .unwrap_or_default()
            .split_whitespace()
            .map(str::parse);
        let unreachable: Vec<Fingerprint> = ids.collect::<Result<_, _>>()?;
        let directory = self.client.directory()?;
        let path = directory.path_avoiding(&unreachable, port)?;
        let hop = |relay: &LeanEntry| {
            let addresses: Vec<_> = relay.addresses().collect();
            json!({ "id": relay.id, "onion_key": relay.onion_key, "addresses": addresses })
        };
        Ok(json!({ "guard": hop(path.guard), "middle": hop(path.middle), "exit": hop(path.exit) }))
    }

    pub(crate) fn document(&self) -> Option<String> {
        let directory = self.client.directory().ok()?;
        Some(String::from_utf8_lossy(directory.document().ok()?.text()).into())
    }

    pub(crate) fn set_dormant(&self, dormant: bool) {
        self.client.set_dormant(dormant);
    }

    pub(crate) fn close(self) {
        self.runtime.shutdown_timeout(CLOSING_TIME);
    }
}

fn lock(news: &Mutex<News>) -> MutexGuard<'_, News> {
    news.lock().unwrap_or_else(PoisonError::into_inner)
}
