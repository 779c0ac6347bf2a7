//! A client with a thread of its own, for callers that have none.

#![forbid(unsafe_code)]

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lanternway_client::download::Policy;
use lanternway_client::format::binary;
use lanternway_client::{
    Client, Directory, Family, Fingerprint, LeanEntry, Network, Period, Progress, Reach, Route,
    Socks5, Split, Target,
};
use serde_json::{Value, json};

use crate::worker::Worker;

/// The pause before a client that has panicked starts again.
const RESTART_PAUSE: Duration = Duration::from_secs(1);

pub(crate) type Failure = Box<dyn std::error::Error>;

/// What C knows as `lanternway_client`.
pub struct Session {
    /// The process that has the worker's thread.
    process: u32,
    worker: Worker,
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
        let progress = news.clone();
        // First, in case threads are scarce: the client's first save would take one, and can do without.
        let worker = Worker::start()?;
        let client = builder
            .on_progress(move |now| lock(&progress).progress = now)
            .build()?;
        worker.spawn(follow(client.clone(), news.clone()));
        Ok(Self {
            process: std::process::id(),
            worker,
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
            let is_newer = |it: Directory| it.period().0 > after_period;
            if !client.directory().is_ok_and(is_newer) {
                let client = client.clone();
                let newer = async move { client.directory_after(Some(Period(after_period))).await };
                self.worker.run(newer, limit);
            }
            let news = lock(&self.news).clone();
            Self::status(
                client.directory().ok(),
                client.is_dormant(),
                &news,
                &client.splits(),
            )
        });
        waited.unwrap_or_else(|cause| Self::status_of_failure(&cause))
    }

    pub(crate) fn status_of_failure(cause: &Failure) -> Value {
        let news = News {
            error: Some(cause.to_string()),
            ..News::default()
        };
        Self::status(None, false, &news, &[])
    }

    fn status(directory: Option<Directory>, dormant: bool, news: &News, splits: &[Split]) -> Value {
        let describe = |split: &Split| {
            let id = split.document.id();
            json!({ "period": id.period, "digest": id.digest, "confirmed": split.is_confirmed })
        };
        json!({
            "period": directory.as_ref().map(|directory| directory.period().0),
            "stale": directory.map(|directory| directory.is_stale()),
            "received_bytes": news.progress.received_bytes,
            "total_bytes": news.progress.total_bytes,
            "dormant": dormant,
            "error": news.error,
            "unsaved": news.unsaved,
            "splits": Vec::from_iter(splits.iter().map(describe)),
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
        let hop = |relay: &LeanEntry, target: Target| {
            json!({
                "id": relay.id,
                "onion_key": (!target.needs_proof()).then_some(relay.onion_key),
                "addresses": target.addresses(),
                "period": target.period(),
                "needs_proof": target.needs_proof(),
                "target": hex::encode(binary::encode(&target)),
            })
        };
        let [guard, middle, exit] = directory.targets(path);
        Ok(json!({
            "guard": hop(path.guard, guard),
            "middle": hop(path.middle, middle),
            "exit": hop(path.exit, exit),
        }))
    }

    pub(crate) fn keys(&self, target: &str, proof: &[u8]) -> Result<Value, Failure> {
        let target = (hex::decode(target).ok()).and_then(|bytes| binary::decode(&bytes).ok());
        let target = target.ok_or("the target is not one that a path gave")?;
        let keys = self.client()?.keys_of(&target, proof)?;
        Ok(json!({ "id": keys.id, "onion_key": keys.onion_key }))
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
        let client = self.client()?.clone();
        let set = async move { client.set_reach(reach).await };
        let saved = self.worker.run(set, Duration::MAX);
        if let Err(unsaved) = saved.ok_or("the client's thread failed to set the reach")? {
            lock(&self.news).unsaved = Some(unsaved.to_string());
        }
        Ok(())
    }

    pub(crate) fn document(&self) -> Option<String> {
        let directory = self.client().ok()?.directory().ok()?;
        Some(String::from_utf8_lossy(&directory.document().ok()?.to_text()).into())
    }

    pub(crate) fn split_document(&self, period: Period) -> Option<String> {
        let splits = self.client().ok()?.splits();
        let split = splits.iter().find(|it| it.document.period() == period)?;
        Some(String::from_utf8_lossy(&split.document.to_text()).into())
    }

    pub(crate) fn set_dormant(&self, dormant: bool) {
        if let Ok(client) = self.client() {
            client.set_dormant(dormant);
        }
    }

    pub(crate) fn close(self) {
        match self.client() {
            Ok(_) => self.worker.stop(),
            // A fork shares its sockets and their poller with the parent, which still needs them.
            Err(_) => std::mem::forget(self),
        }
    }
}

/// Follows the list for good. A panic, as when the system refuses a thread, is reported and outlasted.
async fn follow(client: Client, news: Arc<Mutex<News>>) {
    loop {
        let outcomes = news.clone();
        let following = client.clone().follow_with(move |outcome| {
            *lock(&outcomes) = News {
                progress: Progress::default(),
                error: outcome.as_ref().err().map(ToString::to_string),
                unsaved: outcome
                    .ok()
                    .and_then(|refresh| Some(refresh.unsaved?.to_string())),
            };
        });
        let Err(failure) = tokio::spawn(following).await;
        lock(&news).error = Some(format!("the client failed, and starts again: {failure}"));
        tokio::time::sleep(RESTART_PAUSE).await;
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
