//! The fallbacks and mirrors that a document lists. Clients use them beside those of their network file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{FieldError, MirrorUrl, PublicKey, committee::check_url};

/// Fallbacks and mirrors, as a vote or a document has them.
pub type Fallbacks = BTreeMap<FallbackUrl, FallbackKeys>;

/// 1 to 255 bytes of printable ASCII. Signers and readers check no more, since parsers of URLs differ between
/// releases, and all must judge a vote or a document alike.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct FallbackUrl(pub(crate) String);

/// What `lanternway keys fallback` prints. A mirror has neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FallbackKeys {
    /// What requests to it are sealed to.
    pub sealing: Option<PublicKey>,
    /// Only the listed cache with this identity can give it another sealing key.
    pub identity: Option<PublicKey>,
}

/// A fallback or a mirror as an operator writes it: `URL`, `URL=SEALING-KEY` or `URL=SEALING-KEY,IDENTITY`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Fallback {
    /// In one spelling, so that operators who mean the same server vote alike.
    pub url: FallbackUrl,
    /// Its keys.
    pub keys: FallbackKeys,
}

impl FallbackUrl {
    /// The longest.
    pub const MAX_BYTES: usize = 255;

    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Whether it is a mirror's, and not a cache's.
    pub fn is_mirror(&self) -> bool {
        MirrorUrl::is_meant_by(&self.0)
    }

    pub(crate) fn respelled(url: &str) -> Result<Self, FieldError> {
        if MirrorUrl::is_meant_by(url) {
            return url.parse::<MirrorUrl>()?.to_string().try_into();
        }
        check_url(url)?;
        let parsed: MirrorUrl = url.parse()?;
        let (host, port) = (parsed.host(), parsed.port());
        match host.parse() {
            Ok(ip) => format!("http://{}", SocketAddr::new(ip, port)).try_into(),
            Err(_) => format!("http://{host}:{port}").try_into(),
        }
    }
}

impl TryFrom<String> for FallbackUrl {
    type Error = FieldError;

    fn try_from(text: String) -> Result<Self, FieldError> {
        let is_word = text.bytes().all(|byte| byte.is_ascii_graphic());
        match is_word && (1..=Self::MAX_BYTES).contains(&text.len()) {
            true => Ok(Self(text)),
            false => Err(FieldError::new("a URL of at most 255 bytes", &text)),
        }
    }
}

impl FromStr for FallbackUrl {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        text.to_owned().try_into()
    }
}

impl FromStr for Fallback {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        // A key may have a slash, and a mirror's path an equals sign.
        let split = (text.split_once('=')).filter(|(url, _)| !MirrorUrl::is_meant_by(url));
        let mut keys =
            (split.into_iter()).flat_map(|(_, keys)| keys.splitn(2, ',').map(str::parse));
        Ok(Self {
            url: FallbackUrl::respelled(split.map_or(text, |(url, _)| url))?,
            keys: FallbackKeys {
                sealing: keys.next().transpose()?,
                identity: keys.next().transpose()?,
            },
        })
    }
}

impl TryFrom<String> for Fallback {
    type Error = FieldError;

    fn try_from(text: String) -> Result<Self, FieldError> {
        text.parse()
    }
}

impl From<Fallback> for String {
    fn from(Fallback { url, keys }: Fallback) -> Self {
        let keys = keys.sealing.iter().chain(&keys.identity).zip(['=', ',']);
        keys.fold(url.0, |text, (key, before)| format!("{text}{before}{key}"))
    }
}
