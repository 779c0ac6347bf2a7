//! A crowd on a running network: it answers probes, uploads, and watches what it gets.

mod figures;

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, RwLock};
use std::time::Duration;

use anyhow::ensure;
use lanternway_announce::{
    Acknowledgement, PATIENCE, UploadError, probe, upload_order, upload_to_any,
};
use lanternway_format::{Body, PublicKey, SecretKey, SignedDescriptor, Trust, UnverifiedDocument};
use lanternway_net::{Tcp, http, system_time, wire};
use lanternway_testnet::swarm::Uploader;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::sleep;

use self::figures::Gauge;
use crate::record::{Event, Recorder};
use crate::scenario::crowd::{Crowd, Figure};
use crate::stage::{self, Stage, sleep_until};

const MAX_OPEN_UPLOADS: usize = 256;
const BACKLOG: u32 = 4096;
const TIMEOUT: Duration = Duration::from_secs(25);
const RETRY: Duration = Duration::from_millis(500);

/// Moves the run into a network namespace in which every crowd's addresses are this machine's.
pub fn enter_namespace() -> anyhow::Result<()> {
    lanternway_herd::link::enter_namespace()?;
    let route = Command::new("ip")
        .args("-6 route add local fc00::/8 dev lo".split(' '))
        .status()?;
    ensure!(route.success(), "crowds need IPv6 on the loopback device");
    Ok(())
}

struct Running {
    stage: Arc<Stage>,
    index: usize,
    trust: Trust,
    /// Only signs, since a crowd has its own ways to upload.
    signer: Uploader,
    recorder: Recorder,
    members: RwLock<HashMap<PublicKey, (SecretKey, SocketAddr)>>,
    open: Semaphore,
    /// Members whose newest descriptor has no receipt, and uploads refused with 429.
    waiting: AtomicU32,
    postponed: AtomicU32,
    last_refusal: Mutex<Option<String>>,
}

/// Runs every crowd of the scenario, for ever.
pub async fn run(stage: Arc<Stage>, recorder: Recorder) -> anyhow::Result<()> {
    let (mut tasks, mut crowds) = (JoinSet::new(), Vec::new());
    for (index, crowd) in stage.scenario.crowds.iter().enumerate() {
        ensure!(stage.layout.local, "crowds run on one machine");
        let running = Arc::new(Running {
            stage: stage.clone(),
            index,
            trust: Trust::new(stage.network.clone()),
            signer: Uploader::new(Trust::new(stage.network.clone()), 0, PATIENCE),
            recorder: recorder.clone(),
            members: RwLock::default(),
            open: Semaphore::new(MAX_OPEN_UPLOADS),
            waiting: AtomicU32::new(0),
            postponed: AtomicU32::new(0),
            last_refusal: Mutex::default(),
        });
        let (own, probed) = crowd.ports(index);
        let (answering, network) = (running.clone(), stage.network.clone());
        let lookup = move |identity: &PublicKey, _: Option<&str>| answering.answer(identity);
        let probes = probe::serve(listen(crowd, probed)?, network, lookup);
        tasks.spawn(async { match probes.await {} });
        if crowd.serves {
            let cache = stage::addresses(stage.prepared.caches())?[0];
            tasks.spawn(forward(listen(crowd, own)?, cache));
        }
        for member in 0..crowd.count {
            tokio::spawn(running.clone().live(member));
        }
        crowds.push(running);
    }
    if !crowds.is_empty() {
        tasks.spawn(async move { watch(&stage, &crowds).await });
    }
    match tasks.join_next().await {
        Some(ended) => ended?,
        None => std::future::pending().await,
    }
}

fn listen(crowd: &Crowd, port: u16) -> anyhow::Result<TcpListener> {
    let (socket, any): (_, IpAddr) = match crowd.first.is_ipv6() || crowd.second_answers {
        true => (TcpSocket::new_v6()?, Ipv6Addr::UNSPECIFIED.into()),
        false => (TcpSocket::new_v4()?, Ipv4Addr::UNSPECIFIED.into()),
    };
    socket.bind((any, port).into())?;
    Ok(socket.listen(BACKLOG)?)
}

async fn forward(listener: TcpListener, cache: SocketAddr) -> anyhow::Result<()> {
    loop {
        let (mut asker, _) = listener.accept().await?;
        tokio::spawn(async move {
            tokio::io::copy_bidirectional(&mut asker, &mut TcpStream::connect(cache).await?).await
        });
    }
}

impl Running {
    fn crowd(&self) -> &Crowd {
        &self.stage.scenario.crowds[self.index]
    }

    fn answer(&self, identity: &PublicKey) -> Option<(SecretKey, SocketAddr)> {
        // Half are down at any time, which costs the most to say and rouses no authority's doubt.
        let round = self.stage.round_at(system_time());
        let is_down = self.crowd().flaps && (round + u32::from(identity.0[31])) % 4 < 2;
        let members = self.members.read().unwrap_or_else(PoisonError::into_inner);
        members.get(identity).filter(|_| !is_down).cloned()
    }

    /// One member's uploads, each until it has a receipt.
    async fn live(self: Arc<Self>, member: u32) {
        let crowd = self.crowd();
        let key = crowd.key(member);
        let address = SocketAddr::new(crowd.host(member), crowd.ports(self.index).0);
        (self.members.write().unwrap_or_else(PoisonError::into_inner))
            .insert(key.public(), (key.clone(), address));
        let (mut round, mut revision) = (crowd.period, 1);
        loop {
            if round > 0 {
                sleep_until(self.stage.begin(round)).await;
                self.waiting.fetch_add(1, Relaxed);
                self.deliver(&key, member, revision).await;
                self.waiting.fetch_sub(1, Relaxed);
            }
            let after = round.max(self.stage.round_at(system_time()));
            let changes = |round: &u32| {
                (crowd.changes.as_ref()).is_some_and(|rounds| rounds.contains(*round))
            };
            let Some(next) = (after + 1..=self.stage.scenario.run.periods).find(changes) else {
                return;
            };
            (round, revision) = (next, revision + 1);
        }
    }

    async fn upload_as_agent(
        &self,
        descriptor: &SignedDescriptor,
    ) -> Result<Acknowledgement, UploadError> {
        let order = upload_order(&self.trust, descriptor.profile());
        let outcome = upload_to_any(&Tcp, &self.trust, &order, descriptor, PATIENCE).await;
        outcome.map_err(|failure| {
            let cause = failure.to_string();
            match failure.wait(&self.trust) {
                Some(wait) => UploadError::Postponed { cause, wait },
                None => UploadError::Unavailable(cause),
            }
        })
    }

    async fn deliver(&self, key: &SecretKey, member: u32, revision: u32) {
        let (crowd, network) = (self.crowd(), &self.stage.network);
        let authorities = network.founders().members();
        let unsigned = crowd.descriptor(self.index, member, key.public(), revision);
        let signed = self.signer.sign(unsigned, key, |_| {}).await;
        let descriptor = &signed.expect("a member signs in order");
        for authority in authorities
            .iter()
            .cycle()
            .skip(member as usize % authorities.len())
        {
            let turn = self.open.acquire().await;
            let sent_ms = system_time();
            let outcome = if crowd.agents {
                self.upload_as_agent(descriptor).await
            } else {
                lanternway_announce::upload(&Tcp, &self.trust, authority, descriptor, TIMEOUT).await
            };
            drop(turn);
            let refusal = match outcome {
                Ok(receipt) => {
                    return self.recorder.record(Event::Receipt {
                        relay: key.public(),
                        revision: descriptor.profile().revision,
                        origin: receipt.authority.to_string(),
                        sent_ms,
                        batch: receipt.receipt.batch.digest(),
                        listed_from: receipt.listed_from,
                        first: revision == 1,
                    });
                }
                Err(refusal) => refusal,
            };
            let mut pause = RETRY.max(network.schedule().length / 4);
            if let UploadError::Postponed { wait, cause } = refusal {
                self.postponed.fetch_add(1, Relaxed);
                *self
                    .last_refusal
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner) = Some(cause);
                pause = if crowd.patient { wait } else { pause };
            } else if crowd.patient {
                pause = RETRY;
            }
            sleep(pause).await;
        }
    }
}

/// Follows the first authority's documents, and records what each gives each crowd.
async fn watch(stage: &Stage, crowds: &[Arc<Running>]) -> anyhow::Result<()> {
    let authority = stage::addresses(stage.prepared.authorities())?[0].into();
    let mut gauges: Vec<_> = crowds
        .iter()
        .map(|running| Gauge::new(running.crowd().name))
        .collect();
    let mut held: Option<UnverifiedDocument> = None;
    loop {
        let request = http::get(&wire::next_path(
            held.as_ref().map_or(0, |held| held.period().0),
        ));
        let reply =
            http::exchange(&Tcp, &authority, request, wire::MAX_UPDATE_BYTES, TIMEOUT).await;
        let base: Option<&Body> = held.as_ref().map(|held| &**held.unverified_body());
        let Some(document) = reply
            .ok()
            .and_then(|reply| lanternway_codec::decode(base, reply.body()).ok())
        else {
            sleep(RETRY).await;
            continue;
        };
        for (running, gauge) in crowds.iter().zip(&mut gauges) {
            let mut figures = tokio::task::block_in_place(|| gauge.read(held.as_ref(), &document));
            figures.insert(Figure::Waiting, running.waiting.load(Relaxed).into());
            figures.insert(Figure::Postponed, running.postponed.load(Relaxed).into());
            running.recorder.record(Event::Crowd {
                name: running.crowd().name,
                period: document.period(),
                figures,
                refusal: running
                    .last_refusal
                    .lock()
                    .unwrap_or_else(PoisonError::into_inner)
                    .take(),
            });
        }
        held = Some(document);
    }
}
