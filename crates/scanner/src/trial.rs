//! One measurement, and whose fault it is if it fails or falls far short.

use std::sync::Arc;
use std::time::Duration;

use lanternway_format::Fingerprint;
use tokio::sync::Mutex;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::{HookError, Relay};

/// A relay, as one trial uses it.
pub struct Subject {
    pub relay: Relay,
    /// What it has lately been shown to carry.
    pub figure: Option<u32>,
    /// What the file gives it. That is its best result while it has few.
    pub bandwidth: Option<u32>,
    /// Held while the hook runs. A relay that was measured while it served as a witness would seem half as fast.
    pub line: Arc<Mutex<()>>,
}

/// So many relays that passed before must do badly too for a bad result to be the scanner's own. A relay's friends
/// can cover for it only if they are all of them.
const WITNESSES: usize = 3;

/// A bad result counts only if so many runs give one. No witness can show a fault that ended before its own run.
const RUNS: usize = 2;

pub enum Outcome {
    /// In kB/s, and 0 for a failure.
    Result(u32),
    /// Nothing shows that the hook works for such an address.
    NoRoute,
    /// The fastest relays are far slower than before too.
    SlowLine,
}

/// Measures `subject`. `witnesses` are the relays that passed before, in random order.
pub async fn run(
    subject: &Subject,
    witnesses: Vec<Subject>,
    length: Duration,
    measure: &impl AsyncFn(&Relay, Duration) -> Result<u32, HookError>,
) -> Outcome {
    let measure = async |it: &Subject| {
        let _alone = it.line.lock().await;
        measure(&it.relay, length).await
    };
    let (mut best, mut most) = (0, u32::MAX);
    for _ in 0..RUNS {
        let fault = match measure(subject).await {
            Ok(rate) => {
                debug!("relay {} carried {rate} kB/s", subject.id());
                if !subject.falls_short(rate) {
                    return Outcome::Result(rate.min(most));
                }
                best = best.max(rate);
                (is_line_slow(subject, rate, &witnesses, &measure).await)
                    .then_some(Outcome::SlowLine)
            }
            Err(cause) => (lacks_route(subject, cause, &witnesses, &measure).await)
                .then_some(Outcome::NoRoute),
        };
        if let Some(fault) = fault {
            // A hook that fails at once must not be run without pause.
            sleep(length).await;
            return fault;
        }
        // The relay has been warned, so it can now only defend its weight. Doing badly would otherwise pay.
        most = subject.bandwidth.unwrap_or(most);
    }
    Outcome::Result(best)
}

async fn is_line_slow(
    subject: &Subject,
    rate: u32,
    witnesses: &[Subject],
    measure: &impl AsyncFn(&Subject) -> Result<u32, HookError>,
) -> bool {
    // Only a relay that was far faster than this can tell whether the line still is.
    let can_tell = witnesses.iter().filter(|it| it.falls_short(rate));
    let witnesses = Vec::from_iter(can_tell.take(WITNESSES));
    if witnesses.is_empty() {
        return false;
    }
    for witness in witnesses {
        if (measure(witness).await).is_ok_and(|it| !witness.falls_short(it)) {
            return false;
        }
    }
    warn!(
        "relay {} has no result, since others are far slower than before too; check this machine's line",
        subject.id()
    );
    true
}

/// The kind of failure doesn't say whose it is, since a relay may be able to hang or crash the hook.
async fn lacks_route(
    subject: &Subject,
    cause: HookError,
    witnesses: &[Subject],
    measure: &impl AsyncFn(&Subject) -> Result<u32, HookError>,
) -> bool {
    let id = subject.id();
    for witness in witnesses.iter().take(WITNESSES) {
        if measure(witness).await.is_ok() {
            info!("relay {id} failed its measurement: {cause}");
            return false;
        }
    }
    warn!(
        "relay {id} has no result, since no other shows that the hook works for such an address: {cause}"
    );
    true
}

impl Subject {
    fn id(&self) -> Fingerprint {
        self.relay.identity.id()
    }

    /// Whether this rate is under half of its figure.
    fn falls_short(&self, rate: u32) -> bool {
        self.figure.is_some_and(|figure| rate < figure / 2)
    }
}
