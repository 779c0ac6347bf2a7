//! Where a mirror's folder is served.

use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;

use http::Uri;

use crate::FieldError;
use crate::committee::is_host;

/// The address of a mirror, such as `https://example.org/lanternway/`. It is written in one way, with a final slash.
///
/// ```
/// let mirror: lanternway_format::MirrorUrl = "HTTPS://Example.org:443/lists".parse()?;
/// assert_eq!(mirror.to_string(), "https://example.org/lists/");
/// # Ok::<(), lanternway_format::FieldError>(())
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct MirrorUrl {
    is_https: bool,
    /// As in a URL, so an IPv6 address has its brackets.
    host: String,
    port: u16,
    prefix: String,
}

impl MirrorUrl {
    /// The longest that is read.
    pub const MAX_BYTES: usize = 1024;

    /// Whether it is reached by TLS.
    pub fn is_https(&self) -> bool {
        self.is_https
    }

    /// Its host's name or address.
    pub fn host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    /// The TCP port.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// The host, and the port unless that is the usual one. CDNs match a `Host` header in this spelling.
    pub fn authority(&self) -> String {
        match self.port == usual_port(self.is_https) {
            true => self.host.clone(),
            false => format!("{}:{}", self.host, self.port),
        }
    }

    /// The folder's path, which starts and ends with a slash.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    /// Whether this text is meant as a mirror's address. A cache's has neither TLS nor a path.
    pub fn is_meant_by(text: &str) -> bool {
        text.trim().split_once("://").is_some_and(|(scheme, rest)| {
            scheme.eq_ignore_ascii_case("https") || rest.trim_end_matches('/').contains('/')
        })
    }
}

fn usual_port(is_https: bool) -> u16 {
    if is_https { 443 } else { 80 }
}

impl FromStr for MirrorUrl {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        let text = text.trim();
        let malformed =
            || FieldError::new("a mirror's URL such as https://example.org/lists/", text);
        if text.len() > Self::MAX_BYTES {
            return Err(FieldError::new(
                "a mirror's URL of at most 1,024 bytes",
                text,
            ));
        }
        if text.contains(['?', '#']) {
            return Err(FieldError::new("a mirror's URL without `?` or `#`", text));
        }
        let uri = text.parse::<Uri>().ok().filter(|_| text.is_ascii());
        let uri = uri.ok_or_else(malformed)?;
        let is_https = match uri.scheme_str() {
            Some("https") => true,
            Some("http") => false,
            _ => return Err(malformed()),
        };
        let authority = uri.authority().filter(|it| is_host(it));
        let host = authority.ok_or_else(malformed)?.host().to_ascii_lowercase();
        if host.contains(['[', ']']) && host.trim_matches(['[', ']']).parse::<Ipv6Addr>().is_err() {
            return Err(malformed());
        }
        Ok(Self {
            is_https,
            host,
            port: uri.port_u16().unwrap_or(usual_port(is_https)),
            prefix: format!("{}/", uri.path().trim_end_matches('/')),
        })
    }
}

impl fmt::Display for MirrorUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = if self.is_https { "https" } else { "http" };
        write!(f, "{scheme}://{}{}", self.authority(), self.prefix)
    }
}
