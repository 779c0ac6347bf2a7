//! A cache's configuration file.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use lanternway_files::config::{self, FileError};
use lanternway_format::Nickname;
use lanternway_net::Endpoint;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Less is most likely a slip of the unit, and more is no cap.
const MONTHLY_TRAFFIC: RangeInclusive<ByteSize> = ByteSize::gb(1)..=ByteSize::pb(1);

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
    #[serde(default, deserialize_with = "config::one_or_several")]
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
    /// The most bytes that it sends and receives in any 31 days. The file gives a unit, as in `"500 GB"`.
    #[serde(default, deserialize_with = "amount", serialize_with = "with_unit")]
    pub monthly_traffic: Option<u64>,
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

fn positive<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u32>, D::Error> {
    Ok(Option::<NonZeroU32>::deserialize(deserializer)?.map(u32::from))
}

fn amount<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    let text = String::deserialize(deserializer).unwrap_or_default();
    let unit = text
        .trim()
        .trim_start_matches(|it: char| !it.is_alphabetic());
    // `ByteSize` ignores case, and would allow eight times as much.
    if unit.ends_with('b') && unit.starts_with(char::is_uppercase) {
        let cause = format!(
            "expected an amount in bytes, and `{unit}` is a unit of bits; write \"2.5 TB\" for 20 terabits"
        );
        return Err(serde::de::Error::custom(cause));
    }
    let fraction = text.split_once('.').map_or("", |(_, rest)| rest);
    if fraction.chars().take_while(char::is_ascii_digit).count() == 3 {
        let cause = "expected an amount whose point can't be a mark of thousands, such as \"2000 GB\" or \"2.5 GB\"";
        return Err(serde::de::Error::custom(cause));
    }
    match text.trim().parse() {
        Ok(size) if MONTHLY_TRAFFIC.contains(&size) => Ok(Some(ByteSize::as_u64(&size))),
        _ => Err(serde::de::Error::custom(
            "expected an amount from 1 GB to 1000 TB, in quotes and with no comma, such as \"500 GB\" or \"1.5 TB\"",
        )),
    }
}

fn with_unit<S: Serializer>(bytes: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    bytes.map(|it| format!("{it} B")).serialize(serializer)
}
