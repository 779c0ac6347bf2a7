//! A cache's configuration file.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use lanternway_files::config::{self, FileError};
use lanternway_format::Nickname;
use lanternway_net::Endpoint;
use serde::{Deserialize, Deserializer, Serialize};

/// What `lanternway cache --config` reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network file.
    pub network: PathBuf,
    /// The folder for the cache's identity and sealing keys, which are made if they are missing. It must be outside `data_dir`.
    pub keys: PathBuf,
    /// The folder for documents. It may be deleted while the cache is stopped.
    pub data_dir: PathBuf,
    /// Where to listen.
    pub listen: Endpoint,
    /// Where clients reach it, if that isn't `listen`: one place, or one for each IP version.
    #[serde(default, deserialize_with = "one_or_several")]
    pub address: Option<Vec<Endpoint>>,
    /// A port for the operator's own monitoring, which answers while the public one is flooded.
    pub private_listen: Option<Endpoint>,
    /// The proxies in front of `listen`, whose `X-Forwarded-For` says who asks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proxies: Vec<IpAddr>,
    /// Its name in the list.
    pub nickname: Option<Nickname>,
    /// The uplink that it may fill, in kB/s.
    #[serde(default, deserialize_with = "positive")]
    pub capacity: Option<u32>,
}

impl Config {
    /// Reads a configuration file, whose paths are relative to its own folder.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = config::read_toml(path)?;
        let paths = [
            ("network", Some(&mut config.network)),
            ("keys", Some(&mut config.keys)),
            ("data_dir", Some(&mut config.data_dir)),
        ];
        config::resolve_paths(path, paths)?;
        config::check_keys_apart(&config.keys, &config.data_dir)
            .map_err(|cause| FileError::new(path, cause))?;
        Ok(config)
    }
}

fn one_or_several<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Vec<Endpoint>>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected \"HOST:PORT\", or a list of them")]
    enum Texts {
        One(String),
        Several(Vec<String>),
    }
    let texts = match Texts::deserialize(deserializer)? {
        Texts::One(text) => vec![text],
        Texts::Several(texts) => texts,
    };
    let endpoints = texts.iter().map(|text| text.parse());
    endpoints
        .collect::<Result<_, _>>()
        .map(Some)
        .map_err(serde::de::Error::custom)
}

fn positive<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u32>, D::Error> {
    Ok(Option::<NonZeroU32>::deserialize(deserializer)?.map(u32::from))
}
