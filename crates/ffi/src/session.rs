//! A client with a runtime of its own, for callers that have none.

#![forbid(unsafe_code)]

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternway_client::download::Policy;
use lanternway_client::{
    Client, Family, Fingerprint, LeanEntry, Network, Period, Progress, Reach, Route, Socks5,
};
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

/// Time for a write to finish. A name look-up that hangs is not waited for.
const CLOSING_TIME: Duration = Duration::from_secs(1);

pub(crate) type Failure = Box<dyn std::error::Error>;

/// What C knows as `lanternway_client`.
pub struct Session {
    /// The process that has the runtime's thread.
    process: u32,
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
            .on_thread_start(crate::signals::block_broken_pipe)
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
            process: std::process::id(),
            runtime,
            client,
            news,
        })
    }

    /// The client, unless this process is a fork of the one that opened it. A fork has no thread
    /// to keep time or fetch lists, and may have copied a lock that it can never take.
    fn client(&self) -> Result<&Client, Failure> {
        if self.process != std::process::id() {
            return Err(
                "this client was opened before a fork; open another in this process".into(),
            );
        }
        Ok(&self.client)
    }

    pub(crate) fn wait(&self, after_period: u64, limit: Duration) -> Value {
        let waited = self.client().map(|client| {
            let newer = client.directory_after(Some(Period(after_period)));
            let _ = (self.runtime).block_on(async { tokio::time::timeout(limit, newer).await });
            let news = lock(&self.news).clone();
            (client.directory().ok(), client.is_dormant(), news)
        });
        let (directory, dormant, news) = waited.unwrap_or_else(|cause| {
            let error = Some(cause.to_string());
            (
                None,
                false,
                News {
                    error,
                    ..News::default()
                },
            )
        });
        json!({
            "period": directory.as_ref().map(|directory| directory.period().0),
            "stale": directory.map(|directory| directory.is_stale()),
            "received_bytes": news.progress.received_bytes,
            "total_bytes": news.progress.total_bytes,
            "dormant": dormant,
            "error": news.error,
            "unsaved": news.unsaved,
        })
    }

    pub(crate) fn path(
        &self,
        unreachable: Option<&str>,
        port: u16,
        needs: Option<&str>,
    ) -> Result<Value, Failure> {
        let ids = words(unreachable).map(str::parse);
        let unreachable: Vec<Fingerprint> = ids.collect::<Result<_, _>>()?;
        let mut route = Route::to(port).avoiding(&unreachable);
        for need in words(needs) {
            route = match (need, family(need)) {
                ("stable", _) => route.stable(),
                (_, Some(family)) => route.exiting_by(family),
                _ => return Err(format!("{need:?} is not stable, ipv4 or ipv6").into()),
            };
        }
        let directory = self.client()?.directory()?;
        let path = directory.path_for(route)?;
        let hop = |relay: &LeanEntry| {
            let addresses: Vec<_> = relay.addresses().collect();
            json!({ "id": relay.id, "onion_key": relay.onion_key, "addresses": addresses })
        };
        Ok(json!({ "guard": hop(path.guard), "middle": hop(path.middle), "exit": hop(path.exit) }))
    }

    pub(crate) fn set_reach(&self, text: Option<&str>) -> Result<(), Failure> {
        let mut reach = Reach::default();
        let families: Vec<_> = words(text).filter_map(family).collect();
        if let [first, rest @ ..] = &families[..]
            && rest.iter().all(|other| other == first)
        {
            reach = reach.family(*first);
        }
        let port = |word: &str| {
            let port = word.parse::<u16>().ok().filter(|port| *port != 0);
            port.ok_or_else(|| format!("{word:?} is not ipv4, ipv6 or a port"))
        };
        let ports = words(text).filter(|word| family(word).is_none()).map(port);
        let ports: Vec<_> = ports.collect::<Result<_, _>>()?;
        if !ports.is_empty() {
            reach = reach.ports(ports);
        }
        if let Err(unsaved) = self.runtime.block_on(self.client()?.set_reach(reach)) {
            lock(&self.news).unsaved = Some(unsaved.to_string());
        }
        Ok(())
    }

    pub(crate) fn document(&self) -> Option<String> {
        let directory = self.client().ok()?.directory().ok()?;
        Some(String::from_utf8_lossy(directory.document().ok()?.text()).into())
    }

    pub(crate) fn set_dormant(&self, dormant: bool) {
        if let Ok(client) = self.client() {
            client.set_dormant(dormant);
        }
    }

    pub(crate) fn close(self) {
        match self.client() {
            Ok(_) => self.runtime.shutdown_timeout(CLOSING_TIME),
            // A fork shares its sockets and their poller with the parent, which still needs them.
            Err(_) => std::mem::forget(self),
        }
    }
}

fn words(text: Option<&str>) -> impl Iterator<Item = &str> {
    text.unwrap_or_default().split_whitespace()
}

fn family(word: &str) -> Option<Family> {
    match word {
        "ipv4" => Some(Family::Ipv4),
        "ipv6" => Some(Family::Ipv6),
        _ => None,
    }
}

fn lock(news: &Mutex<News>) -> MutexGuard<'_, News> {
    news.lock().unwrap_or_else(PoisonError::into_inner)
}
