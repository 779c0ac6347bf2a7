//! Uploads, as a relay makes them, with a bound on how many are open at once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lanternway_announce::{Acknowledgement, NoReceipt, ask_time, upload_to_any};
use lanternway_format::{
    AuthoritiesTime, Descriptor, Member, PublicKey, SecretKey, SignedDescriptor, Trust,
};
use lanternway_net::{Backoff, Tcp};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep};

const FIRST_RETRY: Duration = Duration::from_millis(250);
/// For how long one answer serves all relays, which share a machine. Each real agent asks for itself.
const TIME_IS_SHARED: Duration = Duration::from_millis(250);
/// How many separate relays ask at once. If thousands did, this one process would connect for all before it wrote for any.
const MAX_ASKING: usize = 24;

type Told = Result<AuthoritiesTime, Arc<NoReceipt>>;

/// Uploads descriptors through the authorities' public ports, and verifies the receipts.
pub struct Uploader {
    trust: Trust,
    open: Semaphore,
    asking: Semaphore,
    patience: Duration,
    /// The authorities' last answer, and when it came, unless each relay asks for itself.
    told: Option<Mutex<Option<(Told, Instant)>>>,
    /// Each relay's last revision, as it was given and as it was signed.
    signed: std::sync::Mutex<HashMap<PublicKey, (u32, u32)>>,
}

impl Uploader {
    /// At most `max_open` uploads wait on an authority at once, and the rest wait their turn.
    /// An authority has `patience` to answer before the next is asked as well.
    pub fn new(trust: Trust, max_open: usize, patience: Duration) -> Self {
        Self {
            trust,
            open: Semaphore::new(max_open),
            asking: Semaphore::new(MAX_ASKING),
            patience,
            told: Some(Mutex::default()),
            signed: Default::default(),
        }
    }

    /// As if each relay had a machine of its own: it asks for the time itself, and waits for no other's upload.
    pub fn separate(trust: Trust, patience: Duration) -> Self {
        Self {
            told: None,
            ..Self::new(trust, Semaphore::MAX_PERMITS, patience)
        }
    }

    /// Signs a descriptor with the authorities' time in place of its date and revision, once they tell one. `failed`
    /// hears of each try in vain.
    ///
    /// `None` if one of its key with a higher revision has been given here, since this one would outrank that.
    pub async fn sign(
        &self,
        mut descriptor: Descriptor,
        key: &SecretKey,
        mut failed: impl FnMut(&NoReceipt),
    ) -> Option<SignedDescriptor> {
        let network = self.trust.network();
        let mut retry = Backoff::new(FIRST_RETRY, network.schedule().length / 4);
        let now = loop {
            match self.time().await {
                Ok(now) => break now,
                Err(failure) => failed(&failure),
            }
            sleep(retry.pause(rand::random())).await;
        };
        descriptor.profile.revision = self.take_revision(&descriptor, now.revision)?;
        let wait = now.until(descriptor.profile.revision);
        sleep(wait).await;
        descriptor.published = now.time + wait;
        Some(descriptor.sign(network, key))
    }

    fn take_revision(&self, descriptor: &Descriptor, least: u32) -> Option<u32> {
        let mut signed = self.signed.lock().expect("no holder panics");
        let (given, last) = signed.entry(descriptor.profile.identity).or_default();
        (*given <= descriptor.profile.revision).then(|| {
            (*given, *last) = (descriptor.profile.revision, least.max(*last + 1));
            *last
        })
    }

    async fn time(&self) -> Told {
        let ask = async { ask_time(&Tcp, &self.trust).await.map_err(Arc::new) };
        let Some(shared) = &self.told else {
            let _turn = self.asking.acquire().await;
            return ask.await;
        };
        let mut told = shared.lock().await;
        if told
            .as_ref()
            .is_none_or(|(_, at)| at.elapsed() >= TIME_IS_SHARED)
        {
            *told = Some((ask.await, Instant::now()));
        }
        told.as_ref().expect("it was just set").0.clone()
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
            sleep(retry.pause(rand::random())).await;
        }
    }
}
