//! Uploads, as a relay makes them, with a bound on how many are open at once.

use std::time::Duration;

use lanternway_announce::{Acknowledgement, NoReceipt, upload_to_any};
use lanternway_format::{Member, SignedDescriptor, Trust};
use lanternway_net::{Backoff, Tcp};
use tokio::sync::Semaphore;

const FIRST_RETRY: Duration = Duration::from_millis(250);

/// Uploads descriptors through the authorities' public ports, and verifies the receipts.
pub struct Uploader {
    trust: Trust,
    open: Semaphore,
    patience: Duration,
}

impl Uploader {
    /// At most `max_open` uploads wait on an authority at once, and the rest wait their turn.
    /// An authority has `patience` to answer before the next is asked as well.
    pub fn new(trust: Trust, max_open: usize, patience: Duration) -> Self {
        Self {
            trust,
            open: Semaphore::new(max_open),
            patience,
        }
    }

    /// Asks the authorities in turn, from seat `first` on, and again after a pause until one gives
    /// a receipt. `failed` hears of each turn that ends without one.
    ///
    /// Gives up, with `None`, when the descriptor is refused or a newer one has overtaken it.
    pub async fn deliver(
        &self,
        descriptor: &SignedDescriptor,
        first: usize,
        mut failed: impl FnMut(&NoReceipt),
    ) -> Option<Acknowledgement> {
        let trust = &self.trust;
        let schedule = trust.network().schedule();
        let mut retry = Backoff::new(FIRST_RETRY, schedule.length / 4);
        loop {
            let turn = self.open.acquire().await.expect("never closed");
            let mut authorities: Vec<&Member> = trust.committee().members().iter().collect();
            let seats = authorities.len();
            authorities.rotate_left(first % seats);
            let failure =
                match upload_to_any(&Tcp, trust, &authorities, descriptor, self.patience).await {
                    Ok(acknowledgement) => return Some(acknowledgement),
                    Err(failure) => failure,
                };
            drop(turn);
            failed(&failure);
            if failure.conflicts().len() > trust.committee().liars() || failure.is_refusal(trust) {
                return None;
            }
            tokio::time::sleep(retry.pause(rand::random())).await;
        }
    }
}
