//! The file that describes all the relays of a host.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use lanternway_files::config::{self, FileError};
use lanternway_format::{Capabilities, Contact, ExitPolicy, Nickname, Word};
use lanternway_net::Endpoint;
use serde::Deserialize;

use crate::{RelayConfig, Settings};

/// Each relay has a thread. No wide range of addresses has room for more.
const MAX_RELAYS: usize = 2000;

/// What `lanternway relay --config` reads.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The file that it was read from.
    pub file: PathBuf,
    /// The network file.
    pub network: PathBuf,
    /// Holds the documents, and the folder of each relay that names none.
    pub data_dir: PathBuf,
    /// The `HOST:PORT` at which health and metrics are served.
    pub status: Option<String>,
    /// By name. A fault in one relay's section is that relay's alone.
    pub relays: BTreeMap<Word, Result<RelayConfig, FileError>>,
    /// Each section's folder, as far as a faulty one tells.
    pub(super) folders: BTreeMap<Word, PathBuf>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    network: PathBuf,
    data_dir: PathBuf,
    status: Option<Listen>,
    #[serde(default)]
    defaults: Section,
    #[serde(default)]
    relay: BTreeMap<Word, toml::Table>,
}

#[derive(Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Section {
    dir: Option<PathBuf>,
    listen: Option<Listen>,
    #[serde(default, deserialize_with = "config::one_or_several")]
    address: Option<Vec<Endpoint>>,
    probe_port: Option<u16>,
    identity_key: Option<PathBuf>,
    onion_key: Option<PathBuf>,
    second_key: Option<PathBuf>,
    family_key: Option<PathBuf>,
    capabilities: Option<Capabilities>,
    relay_version: Option<Word>,
    contact: Option<Contact>,
    nickname: Option<Nickname>,
    bandwidth: Option<u32>,
    exit_policy: Option<ExitPolicy>,
    authority: Option<Word>,
}

#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
struct Listen(String);

impl TryFrom<String> for Listen {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Settings::parse_listen(&text).map(Self)
    }
}

impl HostConfig {
    /// Reads a file, whose paths are relative to its own folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(path, &config::read_text(path, config::MAX_TOML_BYTES)?)
    }

    pub(super) fn parse(path: &Path, text: &str) -> Result<Self, FileError> {
        let mut file: File = config::parse_toml(text).map_err(|it| FileError::new(path, it))?;
        let paths = [
            ("network", Some(&mut file.network)),
            ("data_dir", Some(&mut file.data_dir)),
        ];
        config::resolve_paths(path, paths)?;
        if file.relay.len() > MAX_RELAYS {
            let cause = format!(
                "it has {} relays, above the limit of {MAX_RELAYS}",
                file.relay.len()
            );
            return Err(FileError::new(path, cause));
        }
        let relays = file.relay.iter().map(|(name, table)| {
            let in_section = |cause| FileError::new(path, format!("[relay.{name}]: {cause}"));
            (
                name.clone(),
                file.relay_config(path, name, table).map_err(in_section),
            )
        });
        let folder = |(name, table): (&Word, _)| {
            let dir = file.folder(path, name, table);
            (
                name.clone(),
                dir.unwrap_or_else(|_| file.data_dir.join(name.as_str())),
            )
        };
        Ok(Self {
            folders: file.relay.iter().map(folder).collect(),
            relays: relays.collect(),
            file: path.into(),
            network: file.network,
            data_dir: file.data_dir,
            status: file.status.map(|it| it.0),
        })
    }

    /// Each folder, with the family key that its section is known to name.
    pub(super) fn family_keys(&self) -> Vec<(PathBuf, Option<PathBuf>)> {
        let key = |name| {
            self.relays
                .get(name)?
                .as_ref()
                .ok()?
                .settings
                .family_key
                .clone()
        };
        Vec::from_iter(
            self.folders
                .iter()
                .map(|(name, dir)| (dir.clone(), key(name))),
        )
    }

    /// No relay's name begins with a dot.
    pub(super) fn documents(&self) -> PathBuf {
        self.data_dir.join(".documents")
    }
}

impl File {
    fn folder(&self, path: &Path, name: &Word, table: &toml::Table) -> Result<PathBuf, String> {
        let own = table.get("dir").and_then(|it| it.as_str());
        let mut dir = own.map(PathBuf::from).or(self.defaults.dir.clone());
        config::resolve_paths(path, [("dir", dir.as_mut())]).map_err(|error| error.cause)?;
        Ok(dir.unwrap_or_else(|| self.data_dir.join(name.as_str())))
    }

    fn relay_config(
        &self,
        path: &Path,
        name: &Word,
        table: &toml::Table,
    ) -> Result<RelayConfig, String> {
        if name.as_str().starts_with('.') {
            return Err("a name can't begin with a dot".into());
        }
        let own = Section::deserialize(table.clone());
        let own = own.map_err(|error| error.to_string().trim().replace('\n', " "))?;
        let defaults = self.defaults.clone();
        let nickname = (own
            .nickname
            .or(defaults.nickname)
            .or(name.as_str().parse().ok()))
        .ok_or("`nickname` is missing, and the name isn't up to 19 letters and digits")?;
        let mut relay = RelayConfig {
            dir: self.folder(path, name, table)?,
            identity_key: own.identity_key.or(defaults.identity_key),
            second_key: own.second_key.or(defaults.second_key),
            capabilities: (own.capabilities.or(defaults.capabilities)).unwrap_or_default(),
            authority: own.authority.or(defaults.authority),
            settings: Settings {
                listen: own
                    .listen
                    .or(defaults.listen)
                    .ok_or("`listen` is missing")?
                    .0,
                addresses: own.address.or(defaults.address).unwrap_or_default(),
                probe_port: own.probe_port.or(defaults.probe_port),
                nickname,
                bandwidth: (own.bandwidth.or(defaults.bandwidth))
                    .unwrap_or(Settings::DEFAULT_BANDWIDTH),
                exit_policy: (own.exit_policy.or(defaults.exit_policy))
                    .unwrap_or_else(ExitPolicy::reject_all),
                version: own.relay_version.or(defaults.relay_version),
                contact: own.contact.or(defaults.contact),
                onion_key: own.onion_key.or(defaults.onion_key),
                family_key: own.family_key.or(defaults.family_key),
            },
        };
        if relay.settings.probe_port.is_some() && relay.settings.addresses.is_empty() {
            return Err("`address` is missing, and `probe_port` needs it".into());
        }
        let paths = [
            ("identity_key", relay.identity_key.as_mut()),
            ("second_key", relay.second_key.as_mut()),
            ("onion_key", relay.settings.onion_key.as_mut()),
            ("family_key", relay.settings.family_key.as_mut()),
        ];
        config::resolve_paths(path, paths).map_err(|error| error.cause)?;
        Ok(relay)
    }
}
