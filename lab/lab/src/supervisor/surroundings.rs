//! An authority's or a cache's surroundings on its host: its files, and what stands between it and
//! the others.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use lanternway_files::{config, merge_order};
use lanternway_format::{
    KeyCertificate, MergeOrder, Period, SecretKey, Signer, Timestamp, UnverifiedDocument,
};
use lanternway_herd::bad_cache;
use lanternway_herd::bad_cache::Misconduct;
use lanternway_herd::link::Link as ClientLink;
use lanternway_liars::Lie;
use lanternway_testnet::{Node, Ports};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;
use tokio::task::JoinSet;
use toml::{Table, toml};

use super::flood::{self, Flooder};
use super::links::{Conditions, Link, Links, Way};
use super::observer::Observer;
use super::port::Port;
use crate::bodies::Bodies;
use crate::layout::{self, Role};
use crate::plan::{self, Episode};
use crate::record::{Event, Recorder, Traffic};
use crate::scenario::{Direction, Kind};
use crate::stage::Stage;
use crate::{files, handovers};

const BACKLOG: u32 = 4096;
/// How many caches are asked for the sizes of their replies, in case some are down.
const MEASURED_CACHES: usize = 2;

/// What the nodes of one host share.
pub struct HostShared {
    pub stage: Arc<Stage>,
    pub bodies: Arc<Bodies>,
    /// The last document from before the run.
    pub prebuilt: Option<UnverifiedDocument>,
    pub client_link: Option<Arc<ClientLink>>,
}

pub struct Surroundings {
    pub node: Node,
    stage: Arc<Stage>,
    recorder: Recorder,
    /// Its own public port, behind any proxy.
    public: SocketAddr,
    front: Front,
    flood: Option<Flooder>,
    pub tasks: JoinSet<anyhow::Result<()>>,
}

enum Front {
    Authority {
        seat: usize,
        links: Arc<Links>,
        conditions: watch::Sender<Conditions>,
    },
    Cache {
        index: usize,
        how: watch::Sender<Option<Arc<Misconduct>>>,
        /// By the id of the fault.
        misconduct: HashMap<usize, Arc<Misconduct>>,
        capacity: Option<u32>,
        link: Option<Arc<ClientLink>>,
    },
}

impl Surroundings {
    /// Starts the proxies and the observer, and points the node's configuration at them.
    pub fn open(
        shared: &HostShared,
        role: Role,
        episodes: &[Episode],
        recorder: Recorder,
        ports: &mut Ports,
    ) -> anyhow::Result<Self> {
        let (stage, mut tasks) = (shared.stage.clone(), JoinSet::new());
        let node = stage.placed(role)?;
        let mut public = Observer::endpoint(node.listens[0]);
        let front = match role {
            Role::Authority(seat) => {
                let members = stage.network.founders().members();
                let conditions = watch::Sender::new(Conditions {
                    peers: vec![Default::default(); members.len()],
                    bits_per_second: None,
                    queue_bytes: None,
                });
                let links = Links::new(seat as u8, conditions.subscribe());
                let inner = ports.free()?;
                tasks.spawn(forever(
                    links.clone().answer(listen(node.listens[1])?, inner),
                ));
                let mut peer_addresses = Table::new();
                for (peer, member) in members.iter().enumerate().filter(|(peer, _)| *peer != seat) {
                    let listener = listen((Ipv4Addr::LOCALHOST, 0).into())?;
                    peer_addresses.insert(
                        member.name.to_string(),
                        listener.local_addr()?.to_string().into(),
                    );
                    tasks.spawn(forever(links.clone().dial(
                        listener,
                        peer,
                        layout::resolve(&member.peer)?.into(),
                    )));
                }
                let inner = inner.to_string();
                node.configure(toml! { peer_listen = inner  peer_addresses = peer_addresses })?;
                let shaped = stage.is_shaped().then(|| stage.authority_capacity());
                if let Some(capacity) = stage.scenario.settings(0).authorities.capacity.or(shaped) {
                    node.configure(toml! { download_capacity = capacity })?;
                }
                Front::Authority {
                    seat,
                    links,
                    conditions,
                }
            }
            Role::Cache(index) => {
                let how = watch::Sender::new(None);
                if episodes
                    .iter()
                    .any(|episode| matches!(episode.kind, Kind::BadCache { .. }))
                {
                    public = ports.free()?;
                    let proxy = bad_cache::serve(
                        listen(node.listens[0])?,
                        public,
                        node.sealing_key()?,
                        how.subscribe(),
                    );
                    tasks.spawn(async { match proxy.await? {} });
                    let inner = public.to_string();
                    node.configure(toml! { listen = inner })?;
                }
                Front::Cache {
                    index,
                    how,
                    misconduct: plan::misconduct(&stage, episodes)?,
                    capacity: None,
                    link: shared.client_link.clone(),
                }
            }
            _ => unreachable!("only nodes are placed"),
        };
        let observer = Observer {
            stage: stage.clone(),
            recorder: recorder.clone(),
            port: Port::new(public.into()),
            bodies: matches!(role, Role::Authority(_)).then(|| shared.bodies.clone()),
            measures_sizes: matches!(role, Role::Cache(..MEASURED_CACHES)),
            prebuilt: shared.prebuilt.clone(),
        };
        tasks.spawn(observer.run());
        Ok(Self {
            node,
            stage,
            recorder,
            public,
            front,
            flood: None,
            tasks,
        })
    }

    /// Whether silence can be had only by freezing the process.
    pub fn pauses_for_silence(&self) -> bool {
        matches!(self.front, Front::Cache { link: None, .. })
    }

    /// Brings the surroundings into line with the faults in force. Says whether the node must
    /// restart to read its configuration.
    pub fn apply(&mut self, active: &[Episode], now: Timestamp) -> anyhow::Result<bool> {
        let load = active.iter().find_map(|episode| match episode.kind {
            Kind::Flood(load) => Some(load),
            _ => None,
        });
        if load.is_some() != self.flood.is_some() {
            let (key, address) = (self.node.sealing_key()?.public(), self.public);
            let network_file = self.stage.network_dir().join("network.toml");
            let order = load.map(|load| flood::Order {
                load,
                network_file,
                address,
                key,
            });
            self.flood = order
                .map(|order| order.start(self.stage.is_shaped(), self.recorder.clone()))
                .transpose()?;
        }
        let stage = &self.stage;
        match &mut self.front {
            Front::Authority {
                seat, conditions, ..
            } => {
                let new = link_conditions(stage, *seat, active, now);
                conditions.send_if_modified(|old| std::mem::replace(old, new.clone()) != new);
                Ok(false)
            }
            Front::Cache {
                index,
                how,
                misconduct,
                capacity,
                link,
            } => {
                let bad = active
                    .iter()
                    .find_map(|episode| misconduct.get(&episode.id));
                how.send_replace(bad.cloned());
                if let Some(link) = link {
                    link.paths().silence(
                        self.node.listens[0],
                        active
                            .iter()
                            .any(|episode| episode.kind == Kind::Silence {}),
                    );
                }
                let wanted = stage.capacity(*index, now, bad.map(|bad| bad.how));
                let changed = capacity.replace(wanted) != Some(wanted);
                if changed {
                    self.node.configure(toml! { capacity = wanted })?;
                }
                Ok(changed)
            }
        }
    }

    /// Records the bytes that crossed the peer links since the last call.
    pub fn record_traffic(&self, period: lanternway_format::Period) {
        let Front::Authority { seat, links, .. } = &self.front else {
            return;
        };
        for peer in (0..self.stage.scenario.run.authorities).filter(|peer| peer != seat) {
            let (bytes, peer) = (links.take_sent_bytes(peer), Role::Authority(peer).name());
            self.recorder.record(Event::Traffic {
                period,
                peer,
                class: Traffic::Wire,
                bytes,
            });
        }
    }

    pub fn backup_dir(&self, episode: &Episode) -> PathBuf {
        self.node
            .data_dir()
            .with_file_name(format!("backup{}", episode.id))
    }

    /// Installs an order that just enough authorities approved for this round or any later one.
    pub fn install_merge_order(&self, version: u32, round: u32) -> anyhow::Result<()> {
        let (network, from) = (&self.stage.network, self.stage.period(round));
        let mut order = MergeOrder {
            version,
            from,
            until: Period(from.0 + 1000),
            approvals: Vec::new(),
        };
        let operators = network
            .founders()
            .seats()
            .zip(self.stage.prepared.authorities());
        let needed =
            lanternway_merge::plan_after(None).approvals_needed(version, network.founders())?;
        for (seat, operator) in operators.take(needed) {
            order.approve(
                network.id(),
                seat,
                &config::read_key(&operator.identity_file())?,
            );
        }
        Ok(merge_order::write(
            &merge_order::installed_path(&self.node.keys_dir()),
            network,
            &order,
        )?)
    }

    pub fn install_handover(&self, episode: &Episode) -> anyhow::Result<()> {
        if let Some(ranked) = handovers::approved(&self.stage, &episode.kind, episode.round)? {
            self.node
                .keyring()
                .add_handover(&self.stage.network, &ranked)?;
        }
        Ok(())
    }

    /// Leaves the folders as a newcomer's are: no data, new keys, and the hand-overs up to its own.
    /// The sealing key stays, since it belongs to the address.
    pub fn seat_newcomer(&self) -> anyhow::Result<()> {
        let Front::Authority { seat, .. } = self.front else {
            return Ok(());
        };
        files::remove(&self.node.data_dir())?;
        for file in files::list(&self.node.keys_dir())? {
            if !file.ends_with("sealing.key") {
                std::fs::remove_file(file)?;
            }
        }
        let (identity, key) = (
            handovers::newcomer(&self.stage, seat),
            SecretKey::generate(),
        );
        let span = Timestamp(0)..Timestamp::from_secs(u32::MAX.into());
        let keyring = self.node.keyring();
        keyring.add_signer(&Signer {
            identity: identity.public(),
            certificate: KeyCertificate::issue(&identity, key.public(), 1, 0, span),
            key,
        })?;
        for ranked in handovers::chain(&self.stage)? {
            keyring.add_handover(&self.stage.network, &ranked)?;
            if ranked.handover.member.identity == identity.public() {
                return Ok(());
            }
        }
        anyhow::bail!("no hand-over gives {}'s seat to a newcomer", self.node.name)
    }

    /// Gives an authority a new signing key, as its operator would.
    pub fn renew_key(&self, revoke: bool, until: Option<Timestamp>) -> anyhow::Result<()> {
        let (identity, old) = (
            config::read_key(&self.node.identity_file())?,
            self.node.keyring().signer()?.certificate,
        );
        let (key, serial) = (SecretKey::generate(), old.serial + 1);
        let span = Timestamp(0)..until.unwrap_or(Timestamp::from_secs(u32::MAX.into()));
        let certificate = KeyCertificate::issue(
            &identity,
            key.public(),
            serial,
            if revoke { serial } else { old.revokes_below },
            span,
        );
        self.node.keyring().add_signer(&Signer {
            identity: identity.public(),
            key,
            certificate,
        })?;
        Ok(())
    }
}

fn link_conditions(stage: &Stage, seat: usize, active: &[Episode], now: Timestamp) -> Conditions {
    let (settings, count) = (
        &stage.scenario.settings(stage.round_at(now)).authorities,
        stage.scenario.run.authorities,
    );
    let plain = |peer| {
        let half = settings.round_trip(seat, peer, count) / 2;
        [
            Link {
                delay: half,
                return_delay: half,
                ..Link::default()
            },
            Link::default(),
        ]
    };
    let mut conditions = Conditions {
        peers: (0..count).map(plain).collect(),
        bits_per_second: None,
        queue_bytes: None,
    };
    for episode in active {
        let (direction, cut, delay) = match episode.kind {
            Kind::Silence {} => (Direction::Both, true, Duration::ZERO),
            Kind::Partition { direction, .. } => (direction, true, Duration::ZERO),
            Kind::Delay { direction, by, .. } => (direction, false, stage.duration(by)),
            Kind::Throttle {
                bits_per_second,
                queue_bytes,
            } => {
                conditions.queue_bytes =
                    conditions.queue_bytes.into_iter().chain(queue_bytes).min();
                conditions.bits_per_second = conditions
                    .bits_per_second
                    .into_iter()
                    .chain([bits_per_second])
                    .min();
                continue;
            }
            Kind::Lie { how: Lie::HangUp } => {
                for links in &mut conditions.peers {
                    links[Way::In as usize].hangs_up = true;
                }
                continue;
            }
            _ => continue,
        };
        let ways = [(Way::Out, Direction::In), (Way::In, Direction::Out)]
            .into_iter()
            .filter(|(_, other)| direction != *other);
        for (way, _) in ways {
            for peer in &episode.peers {
                let link = &mut conditions.peers[*peer][way as usize];
                (link.cut, link.delay) = (link.cut || cut, link.delay + delay);
            }
        }
    }
    conditions
}

fn listen(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket
        .bind(address)
        .and_then(|()| socket.listen(BACKLOG))
        .with_context(|| format!("can't listen on {address}"))
}

async fn forever(proxy: impl Future<Output = ()>) -> anyhow::Result<()> {
    proxy.await;
    Ok(())
}
