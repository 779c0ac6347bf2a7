//! Sleeping until a time of day, without waking to look at the clock.
//!
//! Timers stand still while a machine sleeps, and ignore a clock that is set. Three things end a sleep after that: the
//! system's word, where it gives one; any use of the client, since each reads the clock; and a look of its own.

use std::convert::Infallible;
use std::time::Duration;

use lanternway_format::Timestamp;
use lanternway_net::time::{TELLS_OF_JUMPS, clock_jump, sleep};

use crate::Client;

/// Where the system should tell and doesn't, a client that nobody uses is late by a twelfth of a period at most.
const LOOKS_PER_PERIOD: u32 = 12;
const MIN_LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Other systems never tell. There only a look ends the wait, and a phone stops an app that is out of sight anyway.
const MAX_UNTOLD_INTERVAL: Duration = Duration::from_secs(5);

impl Client {
    /// Waits until [`now`](Self::now) has reached `time`.
    #[doc(hidden)]
    pub async fn sleep_until(&self, time: Timestamp) {
        self.driven(self.sleep_while(|now| (now < time).then_some(time)))
            .await;
    }

    /// Sleeps for as long as `due` names a time to look again. It is also asked after each save.
    pub(crate) async fn sleep_while(&self, mut due: impl FnMut(Timestamp) -> Option<Timestamp>) {
        let interval = look_interval(self.schedule().length, TELLS_OF_JUMPS);
        loop {
            let (gained, jumped) = (self.0.gained.notified(), self.0.settings.clock.jumped());
            let now = self.now();
            let Some(time) = due(now) else { return };
            tokio::select! {
                biased;
                () = gained => {}
                () = jumped => {}
                () = sleep(time.since(now).min(interval)) => {}
            }
        }
    }

    /// Reads the clock whenever the system says that it has jumped.
    pub(crate) async fn heed_the_system(&self) -> Infallible {
        // Otherwise the runtime may be one without I/O.
        while self.0.settings.transport.needs_tokio_io() {
            let jump = clock_jump();
            self.now();
            jump.await;
        }
        std::future::pending().await
    }
}

fn look_interval(period: Duration, is_told: bool) -> Duration {
    let interval = (period / LOOKS_PER_PERIOD).max(MIN_LOOK_INTERVAL);
    match is_told {
        true => interval,
        false => interval.min(MAX_UNTOLD_INTERVAL),
    }
}

#[test]
fn a_client_that_is_never_told_of_a_sleep_notices_it_within_seconds() {
    let intervals = [false, true].map(|it| look_interval(Duration::from_secs(3600), it));
    assert_eq!(intervals.map(|it| it.as_secs()), [5, 300]);
}
