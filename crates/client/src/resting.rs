//! A refresh for a program that is woken for a few seconds, and then suspended.
//!
//! iOS ends an app that is suspended while it holds a lock in a shared folder.

use std::time::Duration;

use lanternway_files::config::FileError;
use lanternway_net::time::{Instant, timeout};

use crate::{Client, Refresh, RefreshError, save_queue::stall_of};

/// What is kept back for storing, unless that is over a quarter of the time. A sound disk needs a small part of it.
const STORING_TIME: Duration = Duration::from_secs(2);

/// What [`Client::refresh_within`] has done.
#[derive(Debug)]
pub struct Rested {
    /// `None` if the time ran out. The next download goes on from what has come, also in another process.
    pub refresh: Option<Result<Refresh, RefreshError>>,
    /// Whether all is stored. Only if the disk was too slow can the state folder still be locked.
    pub saved: Result<(), FileError>,
}

impl Client {
    /// Refreshes and stores the result, all within `limit`, and leaves the client [dormant](Self::set_dormant).
    pub async fn refresh_within(&self, limit: Duration) -> Rested {
        let work = async {
            let began = Instant::now();
            self.set_dormant(true);
            let refresh = timeout(limit - STORING_TIME.min(limit / 4), self.refresh()).await;
            let saved = timeout(limit.saturating_sub(began.elapsed()), self.flush()).await;
            Rested {
                refresh: refresh.ok(),
                saved: saved
                    .unwrap_or_else(|_| Err(stall_of(self.folder(), STORING_TIME.min(limit / 4)))),
            }
        };
        self.driven(work).await
    }

    /// If the client is dormant, waits until [`follow`](Self::follow) has asked for its last save.
    pub(crate) async fn come_to_rest(&self) {
        let mut dormant = self.0.dormant.subscribe();
        tokio::select! {
            biased;
            _ = dormant.wait_for(|dormant| !dormant) => {}
            _ = self.0.following.write() => {}
        }
    }
}
