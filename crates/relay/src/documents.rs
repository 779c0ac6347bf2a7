//! The documents from which the agent learns of its listing.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lanternway_client::{Client, Directory, RefreshError, WrongClock};
use lanternway_format::{Document, Network};
use lanternway_net::system_time;
use tokio::sync::watch;
use tokio::time::Instant;
use tracing::{debug, warn};

use crate::RelayError;

pub(crate) struct Documents {
    client: Client,
    clock_lead: ClockLead,
    /// The newest document whose annex has come.
    newest: watch::Sender<Option<Document>>,
}

/// How far this machine's clock is ahead, going by the servers.
///
/// By a fast clock every document has expired. The agent builds no paths, so unlike a client it loses
/// nothing if the servers lie: they could as well send no document.
#[derive(Clone, Default)]
struct ClockLead(Arc<Mutex<Duration>>);

impl ClockLead {
    fn get(&self) -> MutexGuard<'_, Duration> {
        self.0.lock().expect("no holder panics")
    }

    /// Takes up evidence against the corrected clock. Returns what is left of it for the client to report.
    fn correct(&self, evidence: Option<WrongClock>) -> Option<WrongClock> {
        let mut lead = self.get();
        match evidence? {
            WrongClock::Ahead(by) => {
                *lead = lead.saturating_add(by);
                let whole = WrongClock::Ahead(*lead);
                warn!(
                    "{whole}; set it right, since authorities refuse a date that is two hours off"
                );
            }
            _ if lead.is_zero() => return evidence,
            WrongClock::Behind(by) | WrongClock::ProvenBehind(by) => {
                *lead = lead.saturating_sub(by);
            }
        }
        None
    }
}

impl Documents {
    /// Without a folder they are held in memory only.
    pub fn open(network: Arc<Network>, dir: Option<PathBuf>) -> Result<Self, RelayError> {
        let clock_lead = ClockLead::default();
        let lead = clock_lead.clone();
        let mut builder = Client::builder(network).clock(move || system_time() - *lead.get());
        if let Some(dir) = dir {
            builder = builder.state_dir(dir);
        }
        Ok(Self {
            client: builder
                .build()
                .map_err(|it| RelayError::Client(it.into()))?,
            clock_lead,
            newest: watch::Sender::default(),
        })
    }

    pub fn newest(&self) -> Option<Document> {
        self.newest.borrow().clone()
    }

    /// The list in use, fetched now.
    pub async fn refresh(&self) -> Option<Directory> {
        let refresh = match self.client.refresh().await {
            Err(RefreshError::NoList(error)) if error.clock.is_some() => {
                self.clock_lead.correct(error.clock);
                self.client.refresh().await
            }
            refresh => refresh,
        };
        Some(refresh.ok()?.directory)
    }

    pub async fn follow(&self) -> Infallible {
        // A network that has published nothing yet still takes uploads, so no list is at first no fault.
        let period = self.client.network().schedule().length;
        let mut quiet_until = Instant::now() + 2 * period;
        let following = self.client.clone().follow_with(|refresh| match refresh {
            Ok(mut refresh) => {
                refresh.clock = self.clock_lead.correct(refresh.clock);
                refresh.log();
            }
            Err(RefreshError::NoList(error)) => {
                let is_due = error.network_starts.is_none() && Instant::now() >= quiet_until;
                if is_due || error.suggests_upgrade() {
                    quiet_until = Instant::now() + period;
                    warn!("the agent can't see whether the relay is listed: {error}");
                } else {
                    debug!("{error}");
                }
                self.clock_lead.correct(error.clock);
            }
        });
        let annexes = async {
            loop {
                let held = self.newest().map(|document| document.period());
                if !self
                    .take_annex(&self.client.directory_after(held).await)
                    .await
                {
                    tokio::time::sleep(period / 8).await;
                }
            }
        };
        tokio::select! {
            never = following => never,
            never = annexes => never,
        }
    }

    /// Makes a list the [`newest`](Self::newest), and returns whether its annex came.
    ///
    /// Only the annex shows the relay's revision. After the first, each comes as a small delta.
    pub async fn take_annex(&self, directory: &Directory) -> bool {
        let whole = self
            .client
            .with_annex(directory, self.newest().as_ref())
            .await;
        let whole = whole.inspect_err(|error| debug!("{error}"));
        (whole.map(|document| self.newest.send_replace(Some(document)))).is_ok()
    }
}
