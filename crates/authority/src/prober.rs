//! Finds out which relays answer: each listed one once a sweep, and a newcomer when asked.

use std::{
    collections::HashMap,
    io::ErrorKind,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use lanternway_format::{Body, Digest, Network, PublicKey, Signature, admission, probe};
use lanternway_net::{
    Tcp,
    http::{self, HeaderValue, HttpError, StatusCode},
    wire,
};
use lanternway_protocol::Timing;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};

use crate::inbox::Source;

/// A sweep takes a period, but no longer than this.
const MAX_SWEEP: Duration = Duration::from_secs(20 * 60);

/// A sweep slows down rather than start more probes than this in a second, so that probes don't
/// starve the rounds of a test network with short periods.
const MAX_PROBES_PER_SECOND: u32 = 500;

/// A list that is too long for that pace is still swept in this time.
const MAX_SLOWED_SWEEP: Duration = Duration::from_secs(60);

/// The most probes open at once for the sweep, for second tries, and for each origin's newcomers.
const MAX_OPEN_PROBES: usize = 384;

const STEP: Duration = Duration::from_millis(100);

/// Room for the text of a refusal.
const MAX_REPLY_BYTES: usize = 1024;

pub struct Prober {
    network: Arc<Network>,
    /// What the authority calls itself in a probe.
    pub name: watch::Sender<HeaderValue>,
    findings: Arc<Findings>,
    second_tries: Semaphore,
    /// Apart, so that an origin that names silent addresses holds up only its own uploads.
    newcomers: Mutex<HashMap<Source, Arc<Semaphore>>>,
}

/// The latest outcome for each key at an address.
#[derive(Default)]
pub struct Findings(Mutex<HashMap<(PublicKey, SocketAddr), Finding>>);

#[derive(Clone, Copy)]
struct Finding {
    answered: bool,
    at: Instant,
}

impl Prober {
    pub fn new(network: Arc<Network>, findings: Arc<Findings>) -> Arc<Self> {
        Arc::new(Self {
            network,
            name: watch::Sender::new(HeaderValue::from_static("unseated")),
            findings,
            second_tries: Semaphore::new(MAX_OPEN_PROBES),
            newcomers: Mutex::default(),
        })
    }

    /// Whether a relay that asks to be listed answers. The protocol bounds how many wait here.
    pub async fn admit(&self, origin: Source, identity: PublicKey, address: SocketAddr) -> bool {
        let fresh = || Arc::new(Semaphore::new(MAX_OPEN_PROBES));
        let share = self
            .newcomers
            .lock()
            .expect("no holder panics")
            .entry(origin)
            .or_insert_with(fresh)
            .clone();
        let queued = async {
            let _open = share.acquire().await;
            self.probe(identity, address).await
        };
        let answered =
            timeout(Timing::new(self.network.schedule()).probe, queued).await == Ok(Some(true));
        if answered {
            self.findings.record(identity, address, true);
        }
        answered
    }

    /// Goes round the newest list at an even pace, from the entry after `cursor`.
    pub async fn sweep(
        self: Arc<Self>,
        list: watch::Receiver<Option<Arc<Body>>>,
        mut cursor: PublicKey,
    ) {
        let open = Arc::new(Semaphore::new(MAX_OPEN_PROBES));
        let mut steps = interval(STEP);
        steps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut due = 0.0;
        loop {
            steps.tick().await;
            let Some(body) = list.borrow().clone() else {
                continue;
            };
            let entries = &body.entries;
            due += entries.len() as f64
                * STEP.div_duration_f64(sweep_time(&self.network, entries.len()));
            let next = entries.partition_point(|entry| entry.profile.identity <= cursor);
            for entry in entries[next..].iter().chain(entries).take(due as usize) {
                cursor = entry.profile.identity;
                if let Some(address) = entry.profile.address() {
                    let permit = open.clone().acquire_owned().await;
                    let (prober, identity) = (self.clone(), cursor);
                    tokio::spawn(async move {
                        let outcome = prober.probe(identity, address).await;
                        drop(permit);
                        prober.conclude(identity, address, outcome).await;
                    });
                }
            }
            if next + due as usize >= entries.len() {
                self.findings.fresh(&self.network, entries.len(), |_| ());
            }
            due = due.fract();
        }
    }

    /// One lost packet shouldn't end a run of uptime, so a relay that was up gets a second probe.
    async fn conclude(&self, identity: PublicKey, address: SocketAddr, mut outcome: Option<bool>) {
        let latest = self.findings.lock().get(&(identity, address)).copied();
        if outcome == Some(false) && latest.is_some_and(|finding| finding.answered) {
            sleep(self.timeout() / 4).await;
            let _open = self.second_tries.acquire().await;
            outcome = self.probe(identity, address).await;
        }
        if let Some(answered) = outcome {
            self.findings.record(identity, address, answered);
        }
    }

    /// Whether the key answers at the address, or `None` if this host couldn't ask.
    async fn probe(&self, identity: PublicKey, address: SocketAddr) -> Option<bool> {
        if !admission::may_dial(address, &self.network) {
            return Some(false);
        }
        let nonce = Digest(rand::random());
        let mut request = http::get(&probe::path(&identity, &nonce));
        request
            .headers_mut()
            .insert(wire::PROBER, self.name.borrow().clone());
        match http::exchange(
            &Tcp,
            &address.into(),
            request,
            MAX_REPLY_BYTES,
            self.timeout(),
        )
        .await
        {
            Ok(reply) => {
                let statement = probe::statement(&self.network, address, &nonce);
                let signature = reply.body()[..].try_into().map(Signature);
                let signed =
                    signature.is_ok_and(|signature| identity.verify(&statement, &signature));
                Some(reply.status() == StatusCode::OK && signed)
            }
            // Such as no free port or file descriptor, or no IPv6 here.
            Err(HttpError::Connect(error)) => {
                use ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable, TimedOut};
                matches!(
                    error.kind(),
                    ConnectionRefused | ConnectionReset | HostUnreachable | TimedOut
                )
                .then_some(false)
            }
            Err(_) => Some(false),
        }
    }

    fn timeout(&self) -> Duration {
        (self.network.schedule().length / 4).clamp(Duration::from_secs(1), Duration::from_secs(4))
    }
}

impl Findings {
    /// Forgets what is older than two and a half sweeps of `listed` entries, and lends out a
    /// function that says whether a key answered at an address.
    pub fn fresh<T>(
        &self,
        network: &Network,
        listed: usize,
        read: impl FnOnce(&dyn Fn(PublicKey, SocketAddr) -> Option<bool>) -> T,
    ) -> T {
        let (now, max_age) = (Instant::now(), sweep_time(network, listed) * 5 / 2);
        let mut findings = self.lock();
        findings.retain(|_, finding| now - finding.at <= max_age);
        read(&|identity, address| {
            findings
                .get(&(identity, address))
                .map(|finding| finding.answered)
        })
    }

    pub fn record(&self, identity: PublicKey, address: SocketAddr, answered: bool) {
        let at = Instant::now();
        self.lock()
            .insert((identity, address), Finding { answered, at });
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<(PublicKey, SocketAddr), Finding>> {
        self.0.lock().expect("no holder panics")
    }
}

fn sweep_time(network: &Network, listed: usize) -> Duration {
    let at_full_pace = Duration::from_secs(listed as u64) / MAX_PROBES_PER_SECOND;
    network
        .schedule()
        .length
        .min(MAX_SWEEP)
        .max(at_full_pace.min(MAX_SLOWED_SWEEP))
}

#[cfg(test)]
mod tests {
    use lanternway_format::{
        Timestamp,
        testing::{self, TestNetwork},
    };
    use tokio::net::TcpListener;

    use super::*;

    fn prober(test_network: bool) -> Arc<Prober> {
        let genesis = Timestamp::from_secs(1_000_000);
        let net = TestNetwork::with(genesis, Duration::from_secs(60), |file| {
            file.test_network = test_network
        });
        Prober::new(net.network, Arc::default())
    }

    #[tokio::test]
    async fn only_the_key_itself_at_that_address_passes() {
        let prober = prober(true);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let [here, elsewhere, absent] = [0, 1, 2].map(|number| testing::key("relay", number));
        let known = [
            (here.clone(), address),
            (elsewhere.clone(), ([127, 0, 0, 2], 1).into()),
        ];
        let lookup = move |identity: &PublicKey, _: Option<&str>| {
            known
                .iter()
                .find(|(key, _)| key.public() == *identity)
                .cloned()
        };
        tokio::spawn(lanternway_announce::probe::serve(
            listener,
            prober.network.clone(),
            lookup,
        ));

        assert!(prober.admit(Source::Uploads, here.public(), address).await);
        assert!(
            !prober
                .admit(Source::Uploads, elsewhere.public(), address)
                .await
        );
        assert!(
            !prober
                .admit(Source::Uploads, absent.public(), address)
                .await
        );
    }

    #[tokio::test]
    async fn a_real_network_never_dials_a_private_address() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        assert!(
            !prober(false)
                .admit(
                    Source::Uploads,
                    PublicKey::default(),
                    listener.local_addr().unwrap()
                )
                .await
        );
        assert_eq!(listener.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    }

    #[tokio::test]
    async fn silent_addresses_from_one_origin_hold_up_no_other() {
        let (prober, key) = (prober(true), testing::key("relay", 0));
        let [silent, answering] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0"));
        let (silent, answering) = (silent.await.unwrap(), answering.await.unwrap());
        let (identity, address) = (key.public(), answering.local_addr().unwrap());
        let lookup = move |_: &PublicKey, _: Option<&str>| Some((key.clone(), address));
        tokio::spawn(lanternway_announce::probe::serve(
            answering,
            prober.network.clone(),
            lookup,
        ));

        let liar = Source::Peer(PublicKey::default(), lanternway_protocol::Lane::Uploads);
        for _ in 0..3 * MAX_OPEN_PROBES {
            let (prober, silent) = (prober.clone(), silent.local_addr().unwrap());
            tokio::spawn(async move { prober.admit(liar, identity, silent).await });
        }
        let _first = silent.accept().await.unwrap();
        assert!(prober.admit(Source::Uploads, identity, address).await);
    }
}
