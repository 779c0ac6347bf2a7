//! The network file: all that a client starts with.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write as _,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use http::Uri;
use serde::{Deserialize, Serialize};

use crate::{
    Committee, CommitteeError, Digest, FieldError, Member, MirrorUrl, Period, PublicKey, Purpose,
    Schedule, Statement, Timestamp, Word, address, committee::check_url,
};

/// A checked network file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Network {
    file: NetworkFile,
    id: Digest,
    schedule: Schedule,
    founders: Committee,
    fallbacks: Vec<String>,
    mirrors: Vec<MirrorUrl>,
}

impl Network {
    /// Checks a network file's content.
    pub fn new(file: NetworkFile) -> Result<Self, NetworkError> {
        if file.format != NetworkFile::FORMAT {
            return Err(NetworkError::Format(file.format));
        }
        if file.period.subsec_nanos() != 0 || !(1..=86_400).contains(&file.period.as_secs()) {
            return Err(NetworkError::Period(file.period));
        }
        if !file.genesis.0.is_multiple_of(1000) || file.genesis.since(Timestamp(0)) < file.period {
            return Err(NetworkError::Genesis(file.genesis));
        }
        let (mirrors, fallbacks): (Vec<_>, Vec<_>) =
            (file.fallbacks.iter().cloned()).partition(|url| MirrorUrl::is_meant_by(url));
        let mirrors: Result<BTreeSet<_>, _> = mirrors.iter().map(|url| url.parse()).collect();
        let mirrors = Vec::from_iter(mirrors.map_err(NetworkError::Fallback)?);
        fallbacks
            .iter()
            .try_for_each(|url| check_url(url))
            .map_err(NetworkError::Fallback)?;
        if let Some(void) =
            (file.void.iter()).find(|void| void.first == Period(0) || void.first > void.last)
        {
            return Err(NetworkError::Void(*void));
        }
        // Clients would use one of two such lines, and the fingerprint would cover the other.
        let mut keys = BTreeMap::new();
        for (name, key) in &file.sealing_keys {
            let url = name.strip_suffix(IDENTITY_SUFFIX);
            let meaning = (plain_spelling(url.unwrap_or(name)), url.is_some());
            let (first_name, first_key) = *keys.entry(meaning).or_insert((name, key));
            if first_key != key {
                return Err(NetworkError::TwoKeys(first_name.clone(), name.clone()));
            }
        }
        Ok(Self {
            id: Digest::of(file.identity_text().as_bytes()),
            schedule: Schedule {
                genesis: file.genesis,
                length: file.period,
            },
            founders: Committee::found(file.authorities.clone(), file.quorum, file.liars)?,
            fallbacks,
            mirrors,
            file,
        })
    }

    /// What every signature covers: the digest of [`NetworkFile::identity_text`]. Addresses and
    /// fallbacks are not part of it, so a newer file may update them.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// What founders compare. Unlike the identity, it also covers addresses, fallbacks and sealing
    /// keys, though not how an address is spelled, nor the order of the fallbacks.
    pub fn fingerprint(&self) -> Digest {
        match &self.file.void[..] {
            [] => self.servers_digest(),
            void => Digest::of_value(&(self.servers_digest(), void)),
        }
    }

    fn servers_digest(&self) -> Digest {
        let file = &self.file;
        let respelled = |member: &Member| Member {
            url: plain_spelling(&member.url),
            peer: plain_spelling(&member.peer),
            ..member.clone()
        };
        let authorities: Vec<_> = file.authorities.iter().map(respelled).collect();
        let fallbacks: BTreeSet<_> = self
            .fallbacks
            .iter()
            .map(|url| plain_spelling(url))
            .chain(self.mirrors.iter().map(MirrorUrl::to_string))
            .collect();
        let keys = file.sealing_keys.iter();
        let keys: BTreeMap<_, _> = keys.map(|(url, key)| (plain_spelling(url), key)).collect();
        let servers = (self.id, authorities, fallbacks);
        if keys.is_empty() {
            Digest::of_value(&servers)
        } else {
            Digest::of_value(&(servers, keys))
        }
    }

    /// Refuses an address that only its own site can reach, unless this is a test network.
    pub fn check_reachable(&self, address: &str) -> Result<(), NetworkError> {
        let is_local = |uri: Uri| match ip_of(&uri).map(|ip| ip.to_canonical()) {
            Some(IpAddr::V4(ip)) => !ip.is_documentation() && !address::is_public(ip.into()),
            Some(IpAddr::V6(ip)) => !(0x2000..0x4000).contains(&ip.segments()[0]),
            None => uri
                .host()
                .is_some_and(|host| host.eq_ignore_ascii_case("localhost")),
        };
        if !self.is_test() && address.parse().is_ok_and(is_local) {
            return Err(NetworkError::Private(address.into()));
        }
        Ok(())
    }

    /// [`check_reachable`](Self::check_reachable) for every address in the file.
    pub fn check_all_reachable(&self) -> Result<(), NetworkError> {
        let members = self.founders.holders();
        let addresses = members.flat_map(|member| [&member.url, &member.peer]);
        (addresses.chain(&self.file.fallbacks))
            .try_for_each(|address| self.check_reachable(address))
    }

    /// A statement within this network.
    pub fn statement(&self, purpose: Purpose, period: Period, subject: Digest) -> Statement {
        Statement {
            purpose,
            network: self.id,
            period,
            subject,
        }
    }

    /// When its periods are.
    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// The committee of epoch 0. [`Trust`](crate::Trust) knows the current one.
    pub fn founders(&self) -> &Committee {
        &self.founders
    }

    /// URLs of the caches that a client with no document starts from.
    pub fn fallbacks(&self) -> &[String] {
        &self.fallbacks
    }

    /// The mirrors that a client turns to when it reaches no server.
    pub fn mirrors(&self) -> &[MirrorUrl] {
        &self.mirrors
    }

    /// The key to seal requests to, for the authority or fallback at `url`, if the file has one.
    pub fn sealing_key(&self, url: &str) -> Option<PublicKey> {
        let mut keys = self.file.sealing_keys.iter();
        keys.find_map(|(server, key)| same_url(server, url).then_some(*key))
    }

    /// The identity of the cache that is the fallback at `url`, if the file names it. Only the listed
    /// entry with that identity can give the fallback another sealing key.
    pub fn fallback_identity(&self, url: &str) -> Option<PublicKey> {
        let mut keys = self.file.sealing_keys.iter();
        keys.find_map(|(name, key)| {
            same_url(name.strip_suffix(IDENTITY_SUFFIX)?, url).then_some(*key)
        })
    }

    /// The names in `sealing_keys` that no server of this file has. They are misspelt, or left over, or those of
    /// authorities that came by a hand-over.
    pub fn unmatched_sealing_keys(&self) -> Vec<&str> {
        let is_matched = |name: &&str| {
            let is_fallback = |url| self.fallbacks().iter().any(|it| same_url(it, url));
            let is_founder = |url| {
                self.file
                    .authorities
                    .iter()
                    .any(|it| same_url(&it.url, url))
            };
            match name.strip_suffix(IDENTITY_SUFFIX) {
                Some(url) => is_fallback(url),
                None => is_fallback(name) || is_founder(name),
            }
        };
        let names = self.file.sealing_keys.keys().map(String::as_str);
        names.filter(|name| !is_matched(name)).collect()
    }

    /// Refuses a name in `sealing_keys` that no server could have. Readers pass such a line over, as earlier
    /// releases did, so this is for whoever edits the file.
    pub fn check_sealing_names(&self) -> Result<(), NetworkError> {
        self.file.sealing_keys.keys().try_for_each(|name| {
            check_url(name.strip_suffix(IDENTITY_SUFFIX).unwrap_or(name))
                .map_err(|_| NetworkError::SealingName(name.clone()))
        })
    }

    /// Whether the period has no document, whatever was signed for it. Operators declare so of
    /// periods that authorities with wrong clocks used up ahead of time.
    pub fn is_void(&self, period: Period) -> bool {
        self.void_around(period).is_some()
    }

    /// A run of [void](Self::is_void) periods that includes this one.
    pub fn void_around(&self, period: Period) -> Option<&VoidPeriods> {
        let mut void = self.file.void.iter();
        void.find(|void| (void.first..=void.last).contains(&period))
    }

    /// The first of these runs of which a period isn't void here.
    pub fn lacks_void(&self, runs: &[VoidPeriods]) -> Option<VoidPeriods> {
        let is_covered = |run: &VoidPeriods| {
            let after = |void: &&VoidPeriods| self.void_around(void.last.next());
            std::iter::successors(self.void_around(run.first), after).any(|it| it.last >= run.last)
        };
        runs.iter().copied().find(|run| !is_covered(run))
    }

    /// Whether private addresses are allowed, and the limits on an address lifted.
    pub fn is_test(&self) -> bool {
        self.file.test_network
    }

    /// The content that it was made from.
    pub fn file(&self) -> &NetworkFile {
        &self.file
    }
}

/// Marks a fallback's identity in the table of sealing keys.
const IDENTITY_SUFFIX: &str = " identity";

fn same_url(a: &str, b: &str) -> bool {
    plain_spelling(a) == plain_spelling(b)
}

/// A URL or `host:port` in lower case, with its port, no path, and an address in its shortest form.
fn plain_spelling(address: &str) -> String {
    let Ok(uri) = address.parse::<Uri>() else {
        return address.into();
    };
    let scheme = uri.scheme().map_or("", |_| "http://");
    let (host, port) = (uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80));
    match ip_of(&uri) {
        Some(ip) => format!("{scheme}{}", SocketAddr::new(ip, port)),
        None => format!("{scheme}{}:{port}", host.to_ascii_lowercase()),
    }
}

fn ip_of(uri: &Uri) -> Option<IpAddr> {
    uri.host()?.trim_matches(['[', ']']).parse().ok()
}

/// The content of a network file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// [`Self::FORMAT`].
    pub format: u32,
    /// For people.
    pub name: Word,
    /// See [`Network::is_test`].
    ///
    /// It lets a whole network run on one machine, and no gain in speed was measured. It is off
    /// because one address could then fill the list, and a relay could make authorities dial
    /// private addresses. Turn it on only for a network that no real user relies on. See
    /// journal/design/dividing-the-upload-path.md.
    #[serde(default)]
    pub test_network: bool,
    /// The start of period 1.
    #[serde(with = "crate::rfc3339")]
    pub genesis: Timestamp,
    /// The length of a period.
    #[serde(with = "spelled_duration")]
    pub period: Duration,
    /// How many signatures make a document.
    pub quorum: usize,
    /// How many authorities may lie.
    pub liars: usize,
    /// See [`Network::fallbacks`]. One with `https` or a path is among the [`Network::mirrors`] instead.
    #[serde(default)]
    pub fallbacks: Vec<String>,
    /// See [`Network::sealing_key`] and [`Network::fallback_identity`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sealing_keys: BTreeMap<String, PublicKey>,
    /// The founders, by seat.
    #[serde(rename = "authority")]
    pub authorities: Vec<Member>,
    /// See [`Network::is_void`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub void: Vec<VoidPeriods>,
}

/// A run of periods that have no document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VoidPeriods {
    /// The first of them.
    pub first: Period,
    /// The last of them.
    pub last: Period,
}

impl NetworkFile {
    /// The name in [`sealing_keys`](Self::sealing_keys) for the identity of the fallback at `url`.
    pub fn identity_name(url: &str) -> String {
        format!("{url}{IDENTITY_SUFFIX}")
    }

    /// The format version that this release reads and writes.
    pub const FORMAT: u32 = 1;

    /// The file's text.
    #[cfg(feature = "write-toml")]
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("a network file has only TOML's types")
    }

    /// The text whose SHA-256 is the network's identity.
    pub fn identity_text(&self) -> String {
        let Self {
            name,
            test_network,
            quorum,
            liars,
            ..
        } = self;
        let (genesis, period) = (self.genesis.as_secs(), self.period.as_secs());
        let mut text = format!(
            "lanternway network v1\n{name} {test_network} {genesis} {period} {quorum} {liars}\n"
        );
        for member in &self.authorities {
            let _ = writeln!(text, "{} {}", member.name, member.identity);
        }
        text
    }
}

/// A duration written as `1h` or `60s`.
mod spelled_duration {
    use std::time::Duration;

    use serde::{Deserialize, Deserializer, Serializer, de::Error as _};

    pub fn serialize<S: Serializer>(length: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&humantime::format_duration(*length))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        humantime::parse_duration(&String::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

/// Why a network file is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum NetworkError {
    #[error("`format` is {0}, and this release reads format {max}", max = NetworkFile::FORMAT)]
    Format(u32),
    #[error("`period` is {0:?}; it must be whole seconds, from 1 s to a day")]
    Period(Duration),
    #[error("`genesis` is {0}; it must be a whole second, well after 1970")]
    Genesis(Timestamp),
    #[error("`fallbacks`: {0}")]
    Fallback(FieldError),
    #[error("`void` runs from period {} to {}; it must start at 1 or later, and not end before it starts", .0.first, .0.last)]
    Void(VoidPeriods),
    #[error("`sealing_keys` gives one server two keys, as {0:?} and as {1:?}")]
    TwoKeys(String, String),
    #[error(
        "`sealing_keys` has {0:?}, which is neither \"http://HOST:PORT\" nor \"http://HOST:PORT identity\""
    )]
    SealingName(String),
    #[error("{0} is a private address, which the rest of a real network can't reach")]
    Private(String),
    #[error(transparent)]
    Committee(#[from] CommitteeError),
}
