//! One measurement, and whose fault it is if it fails or falls far short.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::sleep;
use tracing::{debug, info, warn};

use crate::{HookError, Relay};

/// A relay, as one trial uses it.
pub struct Subject {
    pub relay: Relay,
    /// What it has lately been shown to carry.
    pub figure: Option<u32>,
    /// Held while the hook runs. A relay that was measured while it served as a witness would seem half as fast.
    pub line: Arc<Mutex<()>>,
}

/// So many relays that passed before must do badly too for a bad result to be the scanner's own. A relay's friends
/// can cover for it only if they are all of them.
const WITNESSES: usize = 3;

pub enum Outcome {
    /// In kB/s, and 0 for a failure.
    Result(u32),
    /// Nothing shows that the hook and the scanner's own line could have done better.
    OwnFault,
}

/// Measures `subject`. `witnesses` are the relays that passed before, in random order.
///
/// The kind of failure doesn't say whose it is, since a relay may be able to hang or crash the hook.
pub async fn run(
    subject: &Subject,
    witnesses: Vec<Subject>,
    length: Duration,
    measure: &impl AsyncFn(&Relay, Duration) -> Result<u32, HookError>,
) -> Outcome {
    let id = subject.relay.identity.id();
    let measure = async |it: &Subject| {
        let _alone = it.line.lock().await;
        measure(&it.relay, length).await
    };
    match measure(subject).await {
        Ok(rate) => {
            debug!("relay {id} carried {rate} kB/s");
            // Only a relay that was far faster than this can tell whether the line still is.
            let can_tell = |it: &&Subject| subject.falls_short(rate) && it.falls_short(rate);
            let witnesses = Vec::from_iter(witnesses.iter().filter(can_tell).take(WITNESSES));
            if witnesses.is_empty() {
                return Outcome::Result(rate);
            }
            for witness in witnesses {
                if (measure(witness).await).is_ok_and(|it| !witness.falls_short(it)) {
                    return Outcome::Result(rate);
                }
            }
            warn!(
                "relay {id} has no result, since others are far slower than before too; check this machine's line"
            );
        }
        Err(cause) => {
            for witness in witnesses.iter().take(WITNESSES) {
                if measure(witness).await.is_ok() {
                    info!("relay {id} failed its measurement: {cause}");
                    return Outcome::Result(0);
                }
            }
            warn!(
                "relay {id} has no result, since no other shows that the hook works for such an address: {cause}"
            );
        }
    }
    // A hook that fails at once must not be run without pause.
    sleep(length).await;
    Outcome::OwnFault
}

impl Subject {
    /// Whether this rate is under half of its figure.
    fn falls_short(&self, rate: u32) -> bool {
        self.figure.is_some_and(|figure| rate < figure / 2)
    }
}
