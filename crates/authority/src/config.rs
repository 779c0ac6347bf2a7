//! An authority's configuration file.

mod apart;
mod params;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
};

use lanternway_files::config::{self, FileError};
use lanternway_format::{Word, is_release};
use lanternway_judge::{BandwidthFile, Patterns, Policy};
use lanternway_merge::Settings;
use lanternway_net::Endpoint;
use serde::{Deserialize, Serialize};

/// The content of the configuration file. Paths in it are relative to the file.
///
/// The fields up to `max_connections` are read at the start, and the rest whenever the file changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The folder with the signing key and hand-over files. It must be outside `data_dir`.
    pub keys: PathBuf,
    /// Documents, certified uploads and uptime history. Peers can replace all but the last.
    pub data_dir: PathBuf,
    /// The journal of the open round, on a file system that lives in memory. By default
    /// `$RUNTIME_DIRECTORY`, or else a folder in `/dev/shm`.
    pub runtime_dir: Option<PathBuf>,
    /// The public port: uploads, downloads and status.
    pub listen: Endpoint,
    /// The port for other authorities.
    pub peer_listen: Endpoint,
    /// A port for the operator's own monitoring, which answers while the public one is flooded.
    pub private_listen: Option<Endpoint>,
    /// The proxies in front of the public port, whose `X-Forwarded-For` says who asks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proxies: Vec<IpAddr>,
    /// The share of the uplink for downloads, in kB/s.
    pub download_capacity: Option<u32>,
    /// The most connections open on the public port.
    pub max_connections: Option<usize>,

    /// A scanner's measurements, in Tor's format.
    pub bandwidth_file: Option<PathBuf>,
    /// The most weight, in kB/s, that a relay gets on its own word.
    pub max_unmeasured_weight: Option<u32>,
    /// The most capacity, in kB/s, that a cache gets.
    pub max_cache_capacity: Option<u32>,
    /// Relays and caches whose uploads are refused, and which lose `Valid`.
    #[serde(default, skip_serializing_if = "Patterns::is_unset")]
    pub reject: Patterns,
    /// Relays that get `BadExit`.
    #[serde(default, skip_serializing_if = "Patterns::is_unset")]
    pub bad_exits: Patterns,
    /// Files of ids, which a running authority adds to `reject`. Unlike other paths they stay as they were written.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reject_files: Vec<PathBuf>,
    /// The same for `bad_exits`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub bad_exits_files: Vec<PathBuf>,
    /// Identities that those two lists name only by what they state now, and not by what they had.
    #[serde(default, skip_serializing_if = "Patterns::is_unset")]
    pub pardoned: Patterns,
    /// The releases of Lanternway to recommend. Without the key, the authority abstains.
    pub recommended_versions: Option<BTreeSet<Word>>,
    /// The same for the software that relays run.
    pub recommended_relay_versions: Option<BTreeSet<Word>>,
    /// The oldest release to go on supporting, and from when. Without the key, the authority abstains.
    pub required_version: Option<lanternway_format::RequiredVersion>,
    /// Every fallback and mirror to list. Without the key, the authority abstains.
    pub fallbacks: Option<Vec<lanternway_format::Fallback>>,
    /// Values for network parameters; zero unsets one. It abstains on all others.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub params: BTreeMap<Word, u32>,
    /// The same for those that may be zero or negative.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub int_params: BTreeMap<Word, params::IntParam>,
    /// Where to dial a peer, by its name, in place of the address that the network gives.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<Word, Endpoint>,
}

impl Config {
    /// The required keys, and the default for every other.
    pub fn new(
        network: PathBuf,
        keys: PathBuf,
        data_dir: PathBuf,
        listen: SocketAddr,
        peer_listen: SocketAddr,
    ) -> Self {
        Self {
            network,
            keys,
            data_dir,
            runtime_dir: None,
            listen: listen.into(),
            peer_listen: peer_listen.into(),
            private_listen: None,
            proxies: Vec::new(),
            download_capacity: None,
            max_connections: None,
            bandwidth_file: None,
            max_unmeasured_weight: None,
            max_cache_capacity: None,
            reject: Patterns::default(),
            bad_exits: Patterns::default(),
            reject_files: Vec::new(),
            bad_exits_files: Vec::new(),
            pardoned: Patterns::default(),
            recommended_versions: None,
            recommended_relay_versions: None,
            required_version: None,
            fallbacks: None,
            params: BTreeMap::new(),
            int_params: BTreeMap::new(),
            peer_addresses: BTreeMap::new(),
        }
    }

    /// Reads a file, and makes its paths relative to the working directory.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let text = config::read_text(path, config::MAX_TOML_BYTES)?;
        let parse = || {
            params::check(&config::parse_toml(&text)?, is_top_level)?;
            config::parse_toml(&text)
        };
        let mut config: Self = parse().map_err(|cause| FileError::new(path, cause))?;
        let paths = [
            ("network", Some(&mut config.network)),
            ("keys", Some(&mut config.keys)),
            ("data_dir", Some(&mut config.data_dir)),
            ("runtime_dir", config.runtime_dir.as_mut()),
            ("bandwidth_file", config.bandwidth_file.as_mut()),
        ];
        config::resolve_paths(path, paths)?;
        for (key, files) in [
            ("reject_files", &config.reject_files),
            ("bad_exits_files", &config.bad_exits_files),
        ] {
            for mut file in files.clone() {
                config::resolve_paths(path, [(key, Some(&mut file))])?;
            }
        }
        config.respell_releases();
        config
            .check()
            .map_err(|cause| FileError::new(path, cause))?;
        Ok(config)
    }

    /// People write a release as its tag is written, and readers of the document expect the bare numbers.
    fn respell_releases(&mut self) {
        let bare = |word: &Word| word.as_str().strip_prefix(['v', 'V'])?.parse::<Word>().ok();
        if let Some(required) = &mut self.required_version
            && let Some(version) = bare(&required.version)
        {
            required.version = version;
        }
        if let Some(versions) = &mut self.recommended_versions {
            let respelled = |word: &Word| bare(word).filter(is_release).unwrap_or(word.clone());
            *versions = versions.iter().map(respelled).collect();
        }
    }

    fn check(&self) -> Result<(), String> {
        if (self.required_version.as_ref()).is_some_and(|it| !it.is_comparable()) {
            return Err(
                "the `version` of `required_version` must begin with a number, as in \"0.4.0\""
                    .into(),
            );
        }
        // Any sanctioned relay could move to a pardoned address.
        if let Some(range) = self.pardoned.any_range() {
            return Err(format!(
                "`pardoned` has {range}, and takes only relays' ids and identity keys"
            ));
        }
        let mut urls = BTreeSet::new();
        if let Some(twice) = (self.fallbacks.iter().flatten()).find(|it| !urls.insert(&it.url)) {
            return Err(format!("`fallbacks` has {} twice", twice.url.as_str()));
        }
        config::check_keys_apart(&self.keys, &self.data_dir)?;
        if !self.settings().fit() {
            let most = Settings::MAX_NAMES;
            return Err(format!(
                "`params`, `int_params`, `fallbacks`, `recommended_versions` and `recommended_relay_versions` may each have at most {most} names"
            ));
        }
        let positive = [
            ("download_capacity", self.download_capacity == Some(0)),
            ("max_connections", self.max_connections == Some(0)),
            (
                "max_unmeasured_weight",
                self.max_unmeasured_weight == Some(0),
            ),
            ("max_cache_capacity", self.max_cache_capacity == Some(0)),
        ];
        match positive.into_iter().find(|(_, is_zero)| *is_zero) {
            Some((key, _)) => Err(format!("`{key}` must be above zero")),
            None => Ok(()),
        }
    }

    /// The operator's part in an opinion.
    pub(crate) fn policy(&self, measurements: Option<Arc<BandwidthFile>>) -> Policy {
        Policy {
            max_unmeasured_weight: self.max_unmeasured_weight,
            max_cache_capacity: self.max_cache_capacity,
            reject: self.reject.clone(),
            bad_exits: self.bad_exits.clone(),
            partly_unread: lanternway_format::Flags::empty(),
            pardoned: self.pardoned.clone(),
            settings: self.settings(),
            measurements,
        }
    }

    /// The parameters that it sets, and that this release doesn't read.
    pub(crate) fn foreign_params(&self) -> impl Iterator<Item = &Word> {
        self.params
            .keys()
            .filter(|name| !params::is_known(name.as_str()))
    }

    pub(crate) fn settings(&self) -> Settings {
        // Release 0.2 had one key for both lists, and its files keep their meaning.
        let (releases, others): (BTreeSet<_>, BTreeSet<_>) =
            (self.recommended_versions.iter().flatten().cloned()).partition(is_release);
        let mut for_relays = self.recommended_relay_versions.clone();
        if !others.is_empty() {
            for_relays.get_or_insert_default().extend(others);
        }
        Settings {
            params: self.params.clone(),
            int_params: (self.int_params.iter())
                .map(|(name, value)| (name.clone(), value.0))
                .collect(),
            recommended_versions: self.recommended_versions.is_some().then_some(releases),
            recommended_relay_versions: for_relays,
            required_version: self.required_version.clone(),
            fallbacks: (self.fallbacks.as_ref())
                .map(|all| all.iter().map(|it| (it.url.clone(), it.keys)).collect()),
            ..Settings::default()
        }
    }

    /// Whether the two differ in a key that is read only at the start.
    pub(crate) fn needs_restart_for(&self, newer: &Self) -> bool {
        let fixed = |config: &Self| {
            let paths = [&config.network, &config.keys, &config.data_dir].map(PathBuf::clone);
            let limits = (config.download_capacity, config.max_connections);
            (
                paths,
                config.runtime_dir.clone(),
                config.listen.clone(),
                config.peer_listen.clone(),
                config.private_listen.clone(),
                config.proxies.clone(),
                limits,
            )
        };
        fixed(self) != fixed(newer)
    }
}

/// Asks [`Config`] itself, so that no second list of its keys can fall behind.
fn is_top_level(key: &str) -> bool {
    let parsed =
        toml::Table::from_iter([(key.to_owned(), toml::Value::from(0))]).try_into::<Config>();
    !parsed.is_err_and(|error| error.message().starts_with("unknown field"))
}
