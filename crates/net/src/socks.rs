//! Connections through a SOCKS5 proxy (RFC 1928), with a user name and password (RFC 1929).

use std::fmt;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::str::FromStr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::time::timeout;
use crate::{Connecting, Endpoint, Host, Stream, Tcp, Transport};

const VERSION: u8 = 5;
const NO_LOGIN: u8 = 0;
const PASSWORD_LOGIN: u8 = 2;
const LOGIN_VERSION: u8 = 1;
const CONNECT: u8 = 1;
const IPV4: u8 = 1;
const NAME: u8 = 3;
const IPV6: u8 = 4;
const DEFAULT_PORT: u16 = 1080;
/// A proxy greets and logs in by itself, so a silence then is its own, and not the server's or a circuit's.
const LOGIN_LIMIT: Duration = Duration::from_secs(5);

/// Connections through a SOCKS5 proxy. The proxy always resolves names, so no lookup leaks.
///
/// It is written `host:port`, or as a URL whose user name and password are percent-encoded.
///
/// ```
/// let proxy: lanternway_net::Socks5 = "socks5h://my-app:p%40ss@127.0.0.1:9050".parse()?;
/// # Ok::<(), lanternway_net::ProxyError>(())
/// ```
#[derive(Clone, PartialEq, Eq)]
pub struct Socks5 {
    proxy: Endpoint,
    /// The login request, as sent.
    login: Option<Vec<u8>>,
}

/// Why text doesn't name a proxy. It never quotes the text, which may hold a password.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it all")]
pub enum ProxyError {
    #[error("expected HOST:PORT or socks5h://USER:PASSWORD@HOST:PORT")]
    Address,
    #[error("only SOCKS5 proxies work: write socks5h:// or socks5://")]
    Scheme,
    #[error("in a user name or password, write % as %25")]
    Escape,
    #[error("a SOCKS5 user name or password has at most 255 bytes")]
    TooLong,
}

impl Socks5 {
    /// Sends every connection through the proxy that listens at `proxy`.
    pub fn new(proxy: Endpoint) -> Self {
        Self { proxy, login: None }
    }

    /// Logs in to the proxy. Tor accepts any, and keeps different ones on different circuits.
    ///
    /// RFC 1929 allows no empty name or password, so one zero byte is sent in its place.
    pub fn with_login(self, user: &[u8], password: &[u8]) -> Result<Self, ProxyError> {
        let field = |bytes: &[u8]| {
            counted(if bytes.is_empty() { &[0] } else { bytes }).ok_or(ProxyError::TooLong)
        };
        Ok(Self {
            login: Some([vec![LOGIN_VERSION], field(user)?, field(password)?].concat()),
            ..self
        })
    }

    async fn log_in(&self) -> io::Result<Box<dyn Stream>> {
        let mut stream = Tcp::connect_to_proxy(&self.proxy).await?;
        // One method only: a proxy that chose to skip the login wouldn't isolate the stream.
        let method = self.login.as_ref().map_or(NO_LOGIN, |_| PASSWORD_LOGIN);
        stream.write_all(&[VERSION, 1, method]).await?;
        match read(&mut stream).await? {
            [VERSION, chosen] if chosen == method => {}
            [VERSION, _] if method == NO_LOGIN => return fail("it wants a user name and password"),
            [VERSION, _] => return fail("it takes no user name and password"),
            _ => return fail("it doesn't speak SOCKS5"),
        }
        if let Some(login) = &self.login {
            stream.write_all(login).await?;
            let [_, 0] = read(&mut stream).await? else {
                return fail("it refuses the user name or password");
            };
        }
        Ok(stream)
    }
}

impl Transport for Socks5 {
    fn needs_tokio_io(&self) -> bool {
        true
    }

    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        let blame = move |kind| {
            move |cause| io::Error::new(kind, format!("SOCKS5 proxy {}: {cause}", self.proxy))
        };
        Box::pin(async move {
            let logged_in = timeout(LOGIN_LIMIT, self.log_in()).await;
            let logged_in = logged_in.unwrap_or_else(|_| fail("it doesn't answer"));
            let mut stream = logged_in.map_err(blame(ErrorKind::NotConnected))?;
            let opened = open(&mut stream, server).await;
            opened.map_err(blame(ErrorKind::Other))?;
            Ok(stream)
        })
    }
}

async fn open(stream: &mut Box<dyn Stream>, server: &Endpoint) -> io::Result<()> {
    let (kind, host) = match &server.host {
        Host::Ip(IpAddr::V4(ip)) => (IPV4, ip.octets().into()),
        Host::Ip(IpAddr::V6(ip)) => (IPV6, ip.octets().into()),
        Host::Name(name) => match counted(name.as_bytes()) {
            Some(name) => (NAME, name),
            None => return fail("the server's name is longer than 255 bytes"),
        },
    };
    let request = [
        &[VERSION, CONNECT, 0, kind],
        &*host,
        &server.port.to_be_bytes(),
    ];
    stream.write_all(&request.concat()).await?;
    let bound_address_bytes = match read(stream).await? {
        [VERSION, 0, _, IPV4] => 4,
        [VERSION, 0, _, IPV6] => 16,
        [VERSION, 0, _, NAME] => stream.read_u8().await?.into(),
        [VERSION, 2, ..] => return fail("its rules forbid the connection"),
        [VERSION, 3 | 4, ..] => return fail("it can't reach the server"),
        [VERSION, 5, ..] => return fail("the server refused the connection"),
        [VERSION, 6, ..] => return fail("the connection timed out"),
        [VERSION, code @ 1..=255, ..] => return fail(&format!("it failed with code {code}")),
        _ => return fail("its reply isn't SOCKS5"),
    };
    let mut address_and_port = vec![0; bound_address_bytes + 2];
    stream.read_exact(&mut address_and_port).await.map(drop)
}

async fn read<const N: usize>(stream: &mut Box<dyn Stream>) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

fn fail<T>(cause: &str) -> io::Result<T> {
    Err(io::Error::other(cause))
}

fn counted(bytes: &[u8]) -> Option<Vec<u8>> {
    Some([&[u8::try_from(bytes.len()).ok()?], bytes].concat())
}

impl FromStr for Socks5 {
    type Err = ProxyError;

    fn from_str(text: &str) -> Result<Self, ProxyError> {
        let (scheme, rest) = match text.split_once("://") {
            Some((scheme, rest)) => (
                Some(scheme.to_ascii_lowercase()),
                rest.trim_end_matches('/'),
            ),
            None => (None, text),
        };
        if !matches!(scheme.as_deref(), None | Some("socks5" | "socks5h")) {
            return Err(ProxyError::Scheme);
        }
        let (login, address) = rest.rsplit_once('@').unwrap_or(("", rest));
        let proxy = match address.parse() {
            Err(_) if scheme.is_some() => format!("{address}:{DEFAULT_PORT}").parse(),
            proxy => proxy,
        };
        let proxy = Self::new(proxy.map_err(|_| ProxyError::Address)?);
        if login.is_empty() {
            return Ok(proxy);
        }
        let (user, password) = login.split_once(':').unwrap_or((login, ""));
        proxy.with_login(&unescape(user)?, &unescape(password)?)
    }
}

fn unescape(text: &str) -> Result<Vec<u8>, ProxyError> {
    let mut parts = text.split('%');
    let mut bytes = Vec::from(parts.next().unwrap_or_default());
    for part in parts {
        let (digits, rest) = part.split_at_checked(2).ok_or(ProxyError::Escape)?;
        bytes.extend(hex::decode(digits).map_err(|_| ProxyError::Escape)?);
        bytes.extend(rest.bytes());
    }
    Ok(bytes)
}

impl fmt::Debug for Socks5 {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Socks5({})", self.proxy)
    }
}
