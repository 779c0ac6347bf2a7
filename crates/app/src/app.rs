//! Opening a client, and keeping it current.

use std::convert::Infallible;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternway_client::format::Timestamp;
use lanternway_client::{
    self as client, Builder, Client, Network, Period, Progress, RefreshError, Via,
};

use crate::requests::parse_each;
use crate::{Failure, Options, Reach, Refresh, Result, Split, Status, WrongClock};

/// A client. Clones share one state.
#[derive(Clone)]
pub struct App {
    pub(crate) client: Client,
    news: Arc<Mutex<News>>,
    clock_offset_ms: Arc<AtomicI64>,
    pub(crate) accepts_undrawn_random: bool,
    pub(crate) geography: Arc<Mutex<client::Geography>>,
}

/// What downloads have to tell.
#[derive(Clone, Default)]
pub(crate) struct News {
    progress: Progress,
    pub error: Option<String>,
    clock: Option<WrongClock>,
}

impl App {
    /// Reads the state folder, and connects to nothing.
    pub fn open(options: Options) -> Result<Self> {
        Self::open_with(options, |builder| builder)
    }

    /// The same, for a binding that has more to set, such as a transport.
    pub fn open_with(options: Options, adapt: impl FnOnce(Builder) -> Builder) -> Result<Self> {
        let network: Network = options.network.parse().map_err(Failure::input)?;
        let reach = options.reach.unwrap_or_default().checked()?;
        let mut builder = Client::builder(network).reach(reach);
        builder = match options.state_dir {
            Some(folder) => builder.state_dir(folder),
            None => builder.in_memory(),
        };
        if options.only.is_some() && options.only_from.is_some() {
            return Err(Failure::input("give `only` or `only_from`, and not both"));
        }
        if let Some(proxy) = options.proxy {
            builder = through(&proxy, builder)?;
        }
        if let Some(server) = options.only {
            builder = builder.only(server.parse().map_err(Failure::input)?);
        }
        if let Some(sources) = &options.only_from {
            builder = builder.only_from(parse_each(sources)?);
        }
        builder = builder.mirrors(parse_each(&options.mirrors)?);
        if let Some(pem) = options.tls_roots {
            let roots = client::Roots::from_pem(pem.as_bytes());
            let refusal = |cause| Failure::Input(format!("the TLS roots can't be read: {cause}"));
            builder = builder.tls_roots(roots.map_err(refusal)?);
        }
        if let Some(cache) = options.first_choice {
            builder = builder.first_choice(cache.parse().map_err(Failure::input)?);
        }
        if options.whole_lists {
            builder = builder.whole_lists();
        }
        if options.checks_clock {
            builder = builder.checking_clock();
        }
        let (news, clock_offset_ms) = (Arc::<Mutex<News>>::default(), Arc::<AtomicI64>::default());
        let (progress, offset) = (news.clone(), clock_offset_ms.clone());
        let builder = builder
            .on_progress(move |now| lock(&progress).progress = now)
            .clock(move || {
                let Timestamp(now_ms) = lanternway_net::system_time();
                Timestamp(now_ms.saturating_add_signed(offset.load(Relaxed)))
            });
        builder.check().map_err(Failure::input)?;
        let client = adapt(builder).build().map_err(Failure::storage)?;
        client.set_dormant(options.dormant);
        Ok(Self {
            client,
            news,
            clock_offset_ms,
            accepts_undrawn_random: options.accepts_undrawn_random,
            geography: Arc::default(),
        })
    }

    /// Keeps the list current for as long as it is polled. The [status](Self::status) tells of any trouble.
    pub async fn follow(self) -> Infallible {
        let client = self.client.clone();
        client.follow_with(|outcome| self.note(&outcome)).await
    }

    /// Brings the client up to the current period, even if it is dormant. It fails if no list may be used afterwards.
    pub async fn refresh(&self) -> Result<Refresh> {
        let outcome = self.client.refresh().await;
        self.note(&outcome);
        let done = outcome.map_err(Failure::no_list)?;
        let via = match done.via {
            Via::Unchanged => "unchanged",
            Via::Delta => "delta",
            Via::Snapshot => "snapshot",
        };
        Ok(Refresh {
            period: done.directory.period().0,
            via: via.into(),
            source: done.report.source.map(|it| it.to_string()),
            wire_bytes: done.report.wire_bytes,
            faults: done.report.faults.iter().map(ToString::to_string).collect(),
        })
    }

    /// Refreshes and stores the result, all within this time, and leaves the client dormant. If the time runs out, the next
    /// call goes on from what has come. Unless it fails, the state folder isn't locked afterwards.
    pub async fn refresh_within(&self, limit_ms: u32) -> Result<Status> {
        let limit = std::time::Duration::from_millis(limit_ms.into());
        let rested = self.client.refresh_within(limit).await;
        match &rested.refresh {
            Some(outcome) => self.note(outcome),
            None => self.news().error = Some("the time ran out".into()),
        }
        rested.saved.map_err(Failure::storage)?;
        Ok(self.status())
    }

    /// Waits until a list of a later period is in use. With 0, any list will do.
    pub async fn list_after(&self, period: u64) -> Status {
        self.client.directory_after(Some(Period(period))).await;
        self.status()
    }

    /// What the client holds, and how it fares.
    pub fn status(&self) -> Status {
        let (directory, news) = (self.client.directory().ok(), self.news().clone());
        let directory = directory.as_ref();
        let describe = |split: &client::Split| Split {
            period: split.document.period().0,
            digest: split.document.id().digest.to_string(),
            confirmed: split.is_confirmed,
        };
        Status {
            period: directory.map(|it| it.period().0),
            digest: directory.and_then(|it| Some(it.document().ok()?.id().digest.to_string())),
            stale: directory.map(|it| it.is_stale()),
            proves_keys: directory.is_some_and(|it| it.proves_keys()),
            upgrade_advice: directory.and_then(|it| Some(it.upgrade_advice()?.to_string())),
            received_bytes: news.progress.received_bytes,
            total_bytes: news.progress.total_bytes,
            dormant: self.client.is_dormant(),
            error: news.error,
            unsaved: self.client.unsaved().map(|it| it.to_string()),
            clock: news.clock,
            splits: self.client.splits().iter().map(describe).collect(),
        }
    }

    /// A dormant client sends nothing by itself. On waking it catches up at once.
    pub fn set_dormant(&self, dormant: bool) {
        self.client.set_dormant(dormant);
    }

    /// Says what the app can connect to from now on. That holds even if new guards can't be stored.
    pub async fn set_reach(&self, reach: Reach) -> Result<()> {
        // The status tells of a failure.
        let _ = self.client.set_reach(reach.checked()?).await;
        Ok(())
    }

    /// Replaces the mirrors that the option `mirrors` named.
    pub fn set_mirrors(&self, urls: &[String]) -> Result<()> {
        self.client.set_mirrors(parse_each(urls)?);
        Ok(())
    }

    /// Verifies and holds a list that was shipped or carried in. Returns whether it is newer than the one held.
    pub async fn import_list(&self, text: &[u8]) -> Result<bool> {
        match self.client.import(text).await {
            Ok(imported) => Ok(imported.is_new),
            Err(cause @ client::ImportError::Unsaved(_)) => Err(Failure::storage(cause)),
            Err(cause) => Err(Failure::Input(format!("the list is refused: {cause}"))),
        }
    }

    /// Has the client add this to the system's time, in place of any earlier offset. It is at most a century.
    pub fn set_clock_offset(&self, offset_ms: i64) -> Result<()> {
        // A device that has lost its time starts at 1970, and no clock is further out than that.
        const MAX_OFFSET_MS: u64 = 36_525 * 86_400_000;
        if offset_ms.unsigned_abs() > MAX_OFFSET_MS {
            return Err(Failure::input("the clock's offset is more than a century"));
        }
        self.clock_offset_ms.store(offset_ms, Relaxed);
        // The reading wakes whatever sleeps by the old time.
        self.client.now();
        Ok(())
    }

    /// Stores what is held, and fails if that takes over 20 s. A dormant client holds no lock afterwards.
    pub async fn flush(&self) -> Result<()> {
        self.client.flush().await.map_err(Failure::storage)
    }

    fn note(&self, outcome: &Result<client::Refresh, RefreshError>) {
        let (clock, settled) = match outcome {
            Ok(done) => (done.clock, done.clock_settled),
            Err(RefreshError::NoList(cause)) => (cause.clock, cause.clock_settled),
        };
        let offset_ms = clock.map(|clock| {
            use client::WrongClock::{Ahead, Behind, ProvenBehind};
            match clock {
                ProvenBehind(by) | Behind(by) => by.as_millis() as i64,
                Ahead(by) => -(by.as_millis() as i64),
            }
        });
        *self.news() = News {
            progress: Progress::default(),
            error: outcome.as_ref().err().map(ToString::to_string),
            clock: offset_ms.map(|offset_ms| WrongClock { offset_ms, settled }),
        };
    }

    /// The list in use. If there is none, the last download's error says why.
    pub(crate) fn directory(&self) -> Result<client::Directory> {
        self.client
            .directory()
            .map_err(|held| match &self.news().error {
                Some(cause) => {
                    Failure::NoList(format!("{held}; the last download failed: {cause}"))
                }
                None => held.into(),
            })
    }

    pub(crate) fn news(&self) -> MutexGuard<'_, News> {
        lock(&self.news)
    }
}

#[cfg(not(target_family = "wasm"))]
fn through(proxy: &str, builder: Builder) -> Result<Builder> {
    let proxy: client::Socks5 = proxy.parse().map_err(Failure::input)?;
    Ok(builder.proxy(proxy))
}

#[cfg(target_family = "wasm")]
fn through(_proxy: &str, _builder: Builder) -> Result<Builder> {
    Err(Failure::input(
        "`proxy` can't be used from JavaScript, whose `fetch` makes the connections",
    ))
}

pub(crate) fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}
