//! Finds out which relays answer: each listed one once a sweep, and a newcomer when asked.

mod download;

use std::{
    collections::HashMap,
    fmt,
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use lanternway_format::{
    Body, Digest, Network, Profile, PublicKey, Role, Signature, Standing,
    admission::{self, params::Rules},
};
use lanternway_net::probe;
use lanternway_net::{
    Tcp,
    http::{self, HeaderValue, HttpError, StatusCode},
    wire,
};
use lanternway_protocol::Timing;
use tokio::{
    net::TcpStream,
    sync::{Semaphore, watch},
    time::{Instant, MissedTickBehavior, interval, sleep, timeout},
};

use crate::inbox::Source;
pub use download::Downloads;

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

/// What an authority asks of a relay or cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Question {
    /// Whether it answers at the address on which it was admitted.
    First,
    /// Whether it answers at its other address too.
    Second,
    /// Whether a cache serves the document in use.
    Download,
}

impl Question {
    /// Where it is asked, if it applies to this profile.
    pub fn address(self, profile: &Profile) -> Option<SocketAddr> {
        match self {
            Self::First => profile.address(),
            Self::Second => profile.second_address().map(SocketAddr::V6),
            Self::Download => profile.address().filter(|_| profile.role == Role::Cache),
        }
    }
}

impl fmt::Display for Question {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::First => "probes of running relays",
            Self::Second => "probes of listed IPv6 addresses",
            Self::Download => "test downloads from caches",
        })
    }
}

/// Where a key is to be found.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    pub identity: PublicKey,
    /// The address on which it is admitted, which its answers name wherever they come from.
    pub address: SocketAddr,
    /// The port that answers, if not that of the address being probed.
    pub probe_port: Option<u16>,
}

type Asked = (PublicKey, SocketAddr, Question);

/// The latest outcome of each question to a key at an address.
#[derive(Default)]
pub struct Findings(Mutex<HashMap<Asked, Finding>>);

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
    pub async fn admit(&self, origin: Source, target: Target) -> bool {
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
            self.probe(target, target.address).await
        };
        let answered =
            timeout(Timing::new(self.network.schedule()).probe, queued).await == Ok(Some(true));
        if answered {
            self.findings
                .record((target.identity, target.address, Question::First), true);
        }
        answered
    }

    /// Goes round the newest list at an even pace, from the entry after `cursor`.
    pub async fn sweep(
        self: Arc<Self>,
        list: watch::Receiver<Option<Arc<Body>>>,
        downloads: Downloads,
        mut cursor: PublicKey,
    ) {
        let downloads = Arc::new(downloads);
        // Apart, so that silent second addresses and caches cost no relay its `Running`.
        let [open, open_others] = [(); 2].map(|()| Arc::new(Semaphore::new(MAX_OPEN_PROBES)));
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
            // A test network's entries are believed about all but their first address.
            let questions: &[Question] = match Rules::after(&self.network, Some(&body)).are_strict()
            {
                true => &[Question::First, Question::Second, Question::Download],
                false => &[Question::First],
            };
            let next = entries.partition_point(|entry| entry.profile.identity <= cursor);
            for entry in entries[next..].iter().chain(entries).take(due as usize) {
                cursor = entry.profile.identity;
                let profile = &entry.profile;
                let Some(address) = profile
                    .address()
                    .filter(|_| profile.standing != Standing::Retired)
                else {
                    continue;
                };
                let target = Target {
                    identity: cursor,
                    address,
                    probe_port: profile.probe_port,
                };
                for question in questions {
                    let Some(at) = question.address(profile) else {
                        continue;
                    };
                    let permit = match question {
                        Question::First => open.clone().acquire_owned().await.ok(),
                        _ => None,
                    };
                    let (prober, downloads, others) =
                        (self.clone(), downloads.clone(), open_others.clone());
                    tokio::spawn(async move {
                        let permit = match permit {
                            Some(permit) => Some(permit),
                            None => timeout(MAX_SLOWED_SWEEP, others.acquire_owned())
                                .await
                                .ok()?
                                .ok(),
                        };
                        let outcome = prober.ask(&downloads, target, at, *question).await;
                        drop(permit);
                        let again = prober.ask(&downloads, target, at, *question);
                        prober
                            .conclude((target.identity, at, *question), outcome, again)
                            .await;
                        Some(())
                    });
                }
            }
            if next + due as usize >= entries.len() {
                self.findings.fresh(&self.network, entries.len(), |_| ());
            }
            due = due.fract();
        }
    }

    /// One lost packet shouldn't end a run of uptime, so whoever passed last time gets a second try.
    async fn conclude(
        &self,
        asked: Asked,
        mut outcome: Option<bool>,
        again: impl Future<Output = Option<bool>>,
    ) {
        let latest = self.findings.lock().get(&asked).copied();
        if outcome == Some(false) && latest.is_some_and(|finding| finding.answered) {
            sleep(self.timeout() / 4).await;
            let _open = self.second_tries.acquire().await;
            outcome = again.await;
        }
        if let Some(answered) = outcome {
            self.findings.record(asked, answered);
        }
    }

    async fn ask(
        &self,
        downloads: &Downloads,
        target: Target,
        at: SocketAddr,
        question: Question,
    ) -> Option<bool> {
        match question {
            Question::First | Question::Second => self.probe(target, at).await,
            Question::Download if !admission::may_dial(at, &self.network) => Some(false),
            Question::Download => downloads.test(&at.into(), self.timeout()).await,
        }
    }

    /// Whether the key answers at one of its addresses, or `None` if this host couldn't ask.
    async fn probe(&self, target: Target, at: SocketAddr) -> Option<bool> {
        let agent = SocketAddr::new(at.ip(), target.probe_port.unwrap_or(at.port()));
        if ![at, agent]
            .iter()
            .all(|address| admission::may_dial(*address, &self.network))
        {
            return Some(false);
        }
        let both = async {
            let answered = self.challenge(target, agent).await?;
            // An agent beside a relay proves the key. `Running` also needs the relay's own port.
            if !answered || agent == at {
                return Some(answered);
            }
            TcpStream::connect(at)
                .await
                .map_or_else(|error| blame(&error), |_| Some(true))
        };
        timeout(self.timeout(), both).await.unwrap_or(Some(false))
    }

    async fn challenge(&self, target: Target, agent: SocketAddr) -> Option<bool> {
        let Target {
            identity, address, ..
        } = target;
        let nonce = Digest(rand::random());
        let mut request = http::get(&probe::path(&identity, &nonce));
        request
            .headers_mut()
            .insert(wire::PROBER, self.name.borrow().clone());
        match http::exchange(
            &Tcp,
            &agent.into(),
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
            Err(HttpError::Connect(error)) => blame(&error),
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
        read: impl FnOnce(&dyn Fn(PublicKey, SocketAddr, Question) -> Option<bool>) -> T,
    ) -> T {
        let (now, max_age) = (Instant::now(), sweep_time(network, listed) * 5 / 2);
        let mut findings = self.lock();
        findings.retain(|_, finding| now - finding.at <= max_age);
        read(&|identity, address, question| {
            findings
                .get(&(identity, address, question))
                .map(|finding| finding.answered)
        })
    }

    pub fn record(&self, asked: Asked, answered: bool) {
        let at = Instant::now();
        self.lock().insert(asked, Finding { answered, at });
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<Asked, Finding>> {
        self.0.lock().expect("no holder panics")
    }
}

/// A failed connection counts against the relay, unless the fault is this host's, such as no free
/// port or file descriptor, or no IPv6 here.
fn blame(error: &io::Error) -> Option<bool> {
    use ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable, TimedOut};
    matches!(
        error.kind(),
        ConnectionRefused | ConnectionReset | HostUnreachable | TimedOut
    )
    .then_some(false)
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

    fn at(identity: PublicKey, address: SocketAddr) -> Target {
        Target {
            identity,
            address,
            probe_port: None,
        }
    }

    #[tokio::test]
    async fn an_agent_on_a_probe_port_passes_only_while_the_relays_own_port_is_up() {
        let (prober, key) = (prober(true), testing::key("relay", 0));
        let [own, agent] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0"));
        let (own, agent) = (own.await.unwrap(), agent.await.unwrap());
        let target = Target {
            probe_port: Some(agent.local_addr().unwrap().port()),
            ..at(key.public(), own.local_addr().unwrap())
        };
        let lookup = move |_: &PublicKey, _: Option<&str>| Some((key.clone(), target.address));
        tokio::spawn(lanternway_announce::probe::serve(
            agent,
            prober.network.clone(),
            lookup,
        ));
        assert!(prober.admit(Source::Uploads, target).await);
        drop(own);
        assert!(!prober.admit(Source::Uploads, target).await);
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

        assert!(
            prober
                .admit(Source::Uploads, at(here.public(), address))
                .await
        );
        assert!(
            !prober
                .admit(Source::Uploads, at(elsewhere.public(), address))
                .await
        );
        assert!(
            !prober
                .admit(Source::Uploads, at(absent.public(), address))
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
                    at(PublicKey::default(), listener.local_addr().unwrap())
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
            tokio::spawn(async move { prober.admit(liar, at(identity, silent)).await });
        }
        let _first = silent.accept().await.unwrap();
        assert!(prober.admit(Source::Uploads, at(identity, address)).await);
    }
}
