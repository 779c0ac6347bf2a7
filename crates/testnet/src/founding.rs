//! A test network's folder.
//!
//! It holds `network.toml`, `testnet.toml` (the list of nodes), and a folder for each node with
//! `config.toml`, `keys/`, `data/` and `log`. An authority's also has `identity.key`.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lanternway_files::config::{self, FileError};
use lanternway_files::create_private_dir;
use lanternway_files::founding::usual_thresholds;
use lanternway_files::keyring::{CACHE_IDENTITY_FILE, Keyring, check_format};
use lanternway_files::order::Order;
use lanternway_format::{
    KEY_PROOFS_RELEASE, KeyCertificate, Member, Network, NetworkFile, SecretKey, Signer, Timestamp,
    admission::params::KEY_PROOFS,
};
use lanternway_net::seal::SealingKey;
use serde::{Deserialize, Serialize};
use toml::{Table, toml};

use crate::{AuthorityPlan, CachePlan, Error, Plan};

const NETWORK_FILE: &str = "network.toml";
const ROSTER_FILE: &str = "testnet.toml";
const FORMAT: u32 = 1;

/// A founded test network. It has every secret, so it protects nobody.
#[derive(Clone, Debug)]
pub struct Testnet {
    dir: PathBuf,
    network: Arc<Network>,
    nodes: Vec<Node>,
    /// To each authority that it has made, so that one may start late or without the others.
    _orders_to_found: Arc<Vec<File>>,
}

impl Testnet {
    /// Writes a new network to `dir`, which must not hold one.
    pub fn found(dir: &Path, plan: &Plan) -> Result<Self, Error> {
        if dir.join(NETWORK_FILE).exists() {
            return Err(FileError::new(&dir.join(NETWORK_FILE), "exists already").into());
        }
        let dir = lanternway_files::create_dir(dir)
            .and_then(|()| dir.canonicalize())
            .map_err(|error| FileError::new(dir, error))?;
        let (mut nodes, mut members) = (Vec::new(), Vec::new());
        for (number, authority) in (1..).zip(&plan.authorities) {
            let (node, member) =
                Node::found_authority(&dir, &format!("authority{number}"), authority)?;
            if plan.bandwidth_files {
                node.configure(toml! { bandwidth_file = "bandwidth.txt" })?;
            }
            nodes.push(node);
            members.push(member);
        }
        for (number, cache) in (1..).zip(&plan.caches) {
            nodes.push(Node::found_cache(&dir, &format!("cache{number}"), cache)?);
        }
        let (quorum, liars) = usual_thresholds(members.len());
        let caches = nodes.iter().filter(|node| node.role == Role::Cache);
        let mut sealing_keys: BTreeMap<_, _> = nodes
            .iter()
            .take(members.len() + plan.fallbacks)
            .map(|node| Ok((node.url.clone(), node.sealing_key()?.public())))
            .collect::<Result<_, FileError>>()?;
        for cache in caches.clone().take(plan.fallbacks) {
            let identity = config::read_or_create_key(&cache.keys_dir().join(CACHE_IDENTITY_FILE))?;
            sealing_keys.insert(NetworkFile::identity_name(&cache.url), identity.public());
        }
        let network = Network::new(NetworkFile {
            format: NetworkFile::FORMAT,
            name: "test".parse().expect("a word"),
            test_network: true,
            genesis: plan.genesis,
            period: plan.period,
            quorum,
            liars,
            fallbacks: caches
                .take(plan.fallbacks)
                .map(|cache| cache.url.clone())
                .collect(),
            sealing_keys,
            void: Vec::new(),
            authorities: members,
        })?;
        write_toml(
            &dir.join(ROSTER_FILE),
            &Roster {
                format: FORMAT,
                nodes: nodes.clone(),
            },
        )?;
        // Last, so that a founding that was cut short is simply done again.
        config::write_atomically(&dir.join(NETWORK_FILE), network.file().to_toml().as_bytes())?;
        let authorities = nodes.iter().filter(|node| node.role == Role::Authority);
        let orders = authorities.map(|node| Order::Found.give(&node.keys_dir()));
        Ok(Self {
            _orders_to_found: Arc::new(orders.collect::<Result<_, _>>()?),
            dir,
            network: Arc::new(network),
            nodes,
        })
    }

    /// The network that was founded in `dir`, if any.
    pub fn open(dir: &Path) -> Result<Option<Self>, Error> {
        if !dir.join(NETWORK_FILE).exists() {
            return Ok(None);
        }
        let dir = dir
            .canonicalize()
            .map_err(|error| FileError::new(dir, error))?;
        let roster_file = dir.join(ROSTER_FILE);
        if !roster_file.exists() {
            return Err(
                FileError::new(&dir, "holds a network file, but not a test network").into(),
            );
        }
        let Roster { format, mut nodes } = config::read_toml(&roster_file)?;
        check_format(&roster_file, format, FORMAT)?;
        for node in &mut nodes {
            node.dir = dir.join(&node.name);
        }
        Ok(Some(Self {
            network: Arc::new(lanternway_files::read_network(&dir.join(NETWORK_FILE))?),
            dir,
            nodes,
            _orders_to_found: Arc::default(),
        }))
    }

    /// Has every authority vote for key proofs, and for the version that they need. Other parameters stay.
    pub fn require_key_proofs(&self) -> Result<(), FileError> {
        let from = self.network.schedule().genesis.to_string();
        self.authorities().iter().try_for_each(|node| {
            let all: Table = config::read_toml(&node.config_file())?;
            let params = all.get("params").and_then(toml::Value::as_table);
            let mut params = params.cloned().unwrap_or_default();
            params.insert(KEY_PROOFS.name.into(), 1.into());
            let from = from.as_str();
            node.configure(toml! {
                required_version = { version = KEY_PROOFS_RELEASE, from = from }
                params = params
            })
        })
    }

    /// Its folder, as an absolute path.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The path of its network file.
    pub fn network_file(&self) -> PathBuf {
        self.dir.join(NETWORK_FILE)
    }

    /// What that file says.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The authorities by seat, then the caches.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The authorities, by seat.
    pub fn authorities(&self) -> &[Node] {
        &self.nodes[..self
            .nodes
            .partition_point(|node| node.role == Role::Authority)]
    }

    /// The caches.
    pub fn caches(&self) -> &[Node] {
        &self.nodes[self.authorities().len()..]
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Roster {
    format: u32,
    #[serde(rename = "node")]
    nodes: Vec<Node>,
}

/// An authority or a cache, and its files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// Also the name of its folder.
    pub name: String,
    /// What it is.
    pub role: Role,
    /// Where others reach its public port.
    pub url: String,
    /// What it binds: its public port, then an authority's peer port.
    pub listens: Vec<SocketAddr>,
    /// A number and not a path, so that no edit of the roster gets another folder removed.
    runtime_id: Option<u32>,
    #[serde(skip)]
    dir: PathBuf,
}

impl Node {
    /// Writes an authority's keys and configuration under a test network's folder. One that is
    /// made after the founding needs a hand-over to get a seat.
    pub fn found_authority(
        network_dir: &Path,
        name: &str,
        plan: &AuthorityPlan,
    ) -> Result<(Self, Member), Error> {
        let dir = network_dir.join(name);
        let member_name = name.parse().map_err(|error| FileError::new(&dir, error))?;
        let runtime_id = rand::random();
        let node = Self {
            name: name.to_owned(),
            role: Role::Authority,
            url: format!("http://{}", plan.public.announced),
            listens: vec![plan.public.listen, plan.peer.listen],
            runtime_id: Some(runtime_id),
            dir,
        };
        let runtime_dir = runtime_dir(runtime_id);
        let peer_listen = plan.peer.listen.to_string();
        node.create(toml! { peer_listen = peer_listen  runtime_dir = runtime_dir })?;

        let identity = config::read_or_create_key(&node.identity_file())?;
        if node.keyring().find_signer()?.is_none() {
            let key = SecretKey::generate();
            let always = Timestamp(0)..Timestamp::from_secs(u32::MAX.into());
            let certificate = KeyCertificate::issue(&identity, key.public(), 1, 0, always);
            node.keyring().add_signer(&Signer {
                identity: identity.public(),
                key,
                certificate,
            })?;
        }
        let (url, peer) = (node.url.clone(), plan.peer.announced.clone());
        Ok((
            node,
            Member {
                name: member_name,
                identity: identity.public(),
                url,
                peer,
            },
        ))
    }

    fn found_cache(network_dir: &Path, name: &str, plan: &CachePlan) -> Result<Self, Error> {
        let address = plan.public.announced.as_str();
        let node = Self {
            name: name.to_owned(),
            role: Role::Cache,
            url: format!("http://{address}"),
            listens: vec![plan.public.listen],
            runtime_id: None,
            dir: network_dir.join(name),
        };
        let mut settings = toml! { address = address  nickname = name };
        settings.extend(
            plan.capacity_kb_s
                .map(|capacity| ("capacity".to_owned(), capacity.into())),
        );
        node.create(settings)?;
        Ok(node)
    }

    fn create(&self, particular: Table) -> Result<(), FileError> {
        let (network, listen) = (format!("../{NETWORK_FILE}"), self.listens[0].to_string());
        let mut settings =
            toml! { network = network  keys = "keys"  data_dir = "data"  listen = listen };
        settings.extend(particular);
        create_private_dir(&self.keys_dir())?;
        write_toml(&self.config_file(), &settings)
    }

    /// Adds these settings to its configuration file, in place of any of the same name.
    pub fn configure(&self, settings: Table) -> Result<(), FileError> {
        let mut all: Table = config::read_toml(&self.config_file())?;
        all.extend(settings);
        write_toml(&self.config_file(), &all)
    }

    /// The words that run it, given the path of `lanternway`.
    pub fn command(&self, program: &Path) -> Vec<String> {
        let config = self.config_file().display().to_string();
        vec![
            program.display().to_string(),
            self.role.to_string(),
            "--config".to_owned(),
            config,
        ]
    }

    /// Its configuration file.
    pub fn config_file(&self) -> PathBuf {
        self.dir.join("config.toml")
    }

    /// Its data folder, which may be deleted while it is down.
    pub fn data_dir(&self) -> PathBuf {
        self.dir.join("data")
    }

    /// Its key folder.
    pub fn keys_dir(&self) -> PathBuf {
        self.dir.join("keys")
    }

    /// An authority's signing keys.
    pub fn keyring(&self) -> Keyring {
        Keyring::new(self.keys_dir())
    }

    /// The key that it opens sealed requests with, which is made if there is none.
    pub fn sealing_key(&self) -> Result<SealingKey, FileError> {
        self.keyring().sealing_secret().map(SealingKey::from_secret)
    }

    /// An authority's identity key, which a real operator would keep offline.
    pub fn identity_file(&self) -> PathBuf {
        self.dir.join("identity.key")
    }

    /// Where an authority reads measured bandwidths, if the plan says so.
    pub fn bandwidth_file(&self) -> PathBuf {
        self.dir.join("bandwidth.txt")
    }

    /// Where a [`Cluster`](crate::Cluster) puts what it prints.
    pub fn log_file(&self) -> PathBuf {
        self.dir.join("log")
    }

    /// Where an authority journals the open round.
    pub fn runtime_dir(&self) -> Option<PathBuf> {
        self.runtime_id.map(|id| runtime_dir(id).into())
    }

    /// Forgets the open round, as a reboot does.
    pub fn clear_runtime_dir(&self) {
        if let Some(dir) = self.runtime_dir() {
            // It isn't there if the authority never ran.
            let _ = std::fs::remove_dir_all(dir);
        }
    }
}

/// What a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Votes and signs.
    Authority,
    /// Serves clients.
    Cache,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Authority => "authority",
            Self::Cache => "cache",
        })
    }
}

fn runtime_dir(id: u32) -> String {
    format!("/dev/shm/lanternway-test-{id:08x}")
}

fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let text = toml::to_string(value).map_err(|error| FileError::new(path, error))?;
    config::write_atomically(path, text.as_bytes())
}
