//! The system's own sockets.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use lanternway_format::admission::is_public;
use tokio::net::{TcpSocket, TcpStream, UdpSocket};

use crate::protect::protect;
use crate::tentative::Tentative;
use crate::{
    Binding, Connecting, Datagrams, Endpoint, Moving, Nat64, Opening, Preparing, Stream, Transport,
    race,
};

/// What each of a name's addresses gets before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(200);
/// What a connection from a chosen address gets before any other will do. Few round trips are longer.
const OWN_HEAD_START: Duration = Duration::from_millis(500);
/// Bounds the sockets that one name can take.
const MAX_ADDRESSES: usize = 8;
/// Windows' error for a datagram that is longer than the buffer.
const WSAEMSGSIZE: i32 = 10040;

static NAT64: Nat64 = Nat64::new();

/// Direct TCP connections and datagrams, with names resolved by the system.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp;

impl Tcp {
    /// Connects to `server`, from the address `own` if one is given.
    pub async fn connect_from(
        own: Option<IpAddr>,
        server: SocketAddr,
    ) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(Self::open(own, server).await?))
    }

    /// The same, but [tentatively](Transport::connect_tentatively).
    pub async fn connect_tentatively_from(
        own: Option<IpAddr>,
        server: SocketAddr,
    ) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(Tentative::from(Self::open(own, server).await?)))
    }

    async fn open(own: Option<IpAddr>, server: SocketAddr) -> io::Result<TcpStream> {
        let socket = match server {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        protect((&socket).into())?;
        if let Some(own) = own {
            socket.bind(SocketAddr::new(own, 0))?;
        }
        socket.set_nodelay(true)?;
        // The handshake's last packet then carries the request, so a cache is woken once for both.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&socket).set_tcp_quickack(false)?;
        socket.connect(server).await
    }

    /// Connects by this host's own routes alone. Through a translator, the network's name server would choose
    /// who is told the login and the destinations that were meant for the proxy.
    pub(crate) async fn connect_to_proxy(proxy: &Endpoint) -> io::Result<Box<dyn Stream>> {
        let addresses = resolve(proxy).await?.into_iter();
        let attempts = addresses.map(|address| Self::connect_from(None, address));
        race::first(attempts, HEAD_START).await
    }

    /// A UDP socket connected to `server`, from the address `own` if one is given.
    pub async fn datagram_socket_from(
        own: Option<IpAddr>,
        server: SocketAddr,
    ) -> io::Result<UdpSocket> {
        let any = match server {
            SocketAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let socket = UdpSocket::bind(SocketAddr::new(own.unwrap_or(any), 0)).await?;
        protect((&socket).into())?;
        socket.connect(server).await?;
        Ok(socket)
    }
}

impl Transport for Tcp {
    fn needs_tokio_io(&self) -> bool {
        true
    }

    fn prepare<'a>(&'a self, server: &'a Endpoint) -> Preparing<'a> {
        Box::pin(server.await_first_lookup())
    }

    fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(reach_any(server, |to| Self::connect_from(None, to)))
    }

    fn connect_tentatively<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(reach_any(server, |to| {
            Self::connect_tentatively_from(None, to)
        }))
    }

    fn connect_to_wait<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(reach_any(server, |to| async move {
            Ok(Box::new(Tentative::patient(Self::open(None, to).await?)) as _)
        }))
    }

    fn connect_as<'a>(&'a self, own: IpAddr, server: &'a Endpoint) -> Connecting<'a> {
        Box::pin(async move {
            let addresses = resolve(server).await?;
            let bound = addresses.iter().filter(|it| it.is_ipv4() == own.is_ipv4());
            let bound = bound.map(|address| Self::connect_from(Some(own), *address));
            // Behind NAT the address isn't this host's, and on some hosts it has no route out.
            let attempts = [
                Box::pin(race::first(Vec::from_iter(bound), HEAD_START)) as Connecting<'_>,
                self.connect(server),
            ];
            race::first(attempts, OWN_HEAD_START).await
        })
    }

    fn carries_datagrams(&self) -> bool {
        true
    }

    /// One socket has one address, which may be dead. [`datagrams`](Self::datagrams) tries them all.
    fn datagram_socket<'a>(&'a self, server: &'a Endpoint) -> Binding<'a> {
        Box::pin(async {
            let addresses = resolve(server).await?.into_iter();
            let attempts = addresses.map(datagram_socket);
            race::first(attempts, HEAD_START).await
        })
    }

    fn datagrams<'a>(&'a self, server: &'a Endpoint) -> Opening<'a> {
        Box::pin(async {
            let mut sockets = Vec::new();
            for address in resolve(server).await? {
                let socket = datagram_socket(address).await;
                sockets.push(socket.map(|socket| Box::new(socket) as _));
            }
            race::datagrams(sockets, HEAD_START)
        })
    }
}

impl Datagrams for UdpSocket {
    fn send<'a>(&'a self, datagram: &'a [u8]) -> Moving<'a> {
        Box::pin(UdpSocket::send(self, datagram))
    }

    fn recv<'a>(&'a self, buffer: &'a mut [u8]) -> Moving<'a> {
        Box::pin(async {
            match UdpSocket::recv(self, buffer).await {
                // Other systems cut such a datagram short in silence.
                Err(error) if cfg!(windows) && error.raw_os_error() == Some(WSAEMSGSIZE) => {
                    Ok(buffer.len())
                }
                received => received,
            }
        })
    }
}

async fn datagram_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = reach(address, |to| Tcp::datagram_socket_from(None, to)).await?;
    // Datagrams that get nowhere give no error. A host takes such an address when nobody offers it IPv4.
    let is_self_assigned =
        matches!(socket.local_addr()?.ip(), IpAddr::V4(own) if own.is_link_local());
    if is_self_assigned
        && is_public(address.ip())
        && let Some(translated) = NAT64.translate(address, look_up).await
    {
        return Ok(Tcp::datagram_socket_from(None, translated)
            .await
            .unwrap_or(socket));
    }
    Ok(socket)
}

async fn look_up(name: Endpoint) -> io::Result<Vec<SocketAddr>> {
    name.addresses().await
}

async fn reach_any<A>(
    server: &Endpoint,
    attempt: fn(SocketAddr) -> A,
) -> io::Result<Box<dyn Stream>>
where
    A: Future<Output = io::Result<Box<dyn Stream>>>,
{
    let addresses = resolve(server).await?.into_iter();
    race::first(addresses.map(|address| reach(address, attempt)), HEAD_START).await
}

async fn reach<T, A>(address: SocketAddr, attempt: impl Fn(SocketAddr) -> A) -> io::Result<T>
where
    A: Future<Output = io::Result<T>>,
{
    // Beyond a translator it would mean another host (RFC 6052, section 3.1).
    if !is_public(address.ip()) {
        return attempt(address).await;
    }
    NAT64.reach(address, look_up, attempt).await
}

async fn resolve(server: &Endpoint) -> io::Result<Vec<SocketAddr>> {
    server.addresses().await.map(alternate)
}

/// The system's order, but with IPv4 and IPv6 in turn, since all of one version tend to fail together.
fn alternate(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let mut counts = [0; 2];
    let mut ranked: Vec<_> = (addresses.into_iter())
        .map(|address| {
            let count = &mut counts[usize::from(address.is_ipv6())];
            *count += 1;
            (*count, address)
        })
        .collect();
    ranked.sort_by_key(|(rank, _)| *rank);
    let ranked = ranked.into_iter().take(MAX_ADDRESSES);
    ranked.map(|(_, address)| address).collect()
}

#[test]
fn the_second_address_tried_is_of_the_other_version() {
    let parse = |all: [&str; 3]| all.map(|each| each.parse().unwrap()).to_vec();
    let found = parse(["[::1]:1", "[::2]:1", "127.0.0.1:1"]);
    assert_eq!(
        alternate(found),
        parse(["[::1]:1", "127.0.0.1:1", "[::2]:1"])
    );
}

#[tokio::test]
async fn an_address_of_the_hosts_own_network_is_not_translated() {
    // No socket is opened. The prefix is learnt first, so that no name server is asked.
    let translator = async |_| Ok(vec!["[64:ff9b::c000:aa]:0".parse().unwrap()]);
    let attempt = async |to: SocketAddr| match to {
        SocketAddr::V4(_) => Err(io::ErrorKind::NetworkUnreachable.into()),
        SocketAddr::V6(_) => Ok(()),
    };
    let at = |ip: &str| SocketAddr::new(ip.parse().unwrap(), 9);
    (NAT64.reach(at("192.0.1.1"), translator, attempt).await).unwrap();
    reach(at("192.0.1.1"), attempt).await.unwrap();
    for ip in [
        "10.0.0.1",
        "192.168.0.1",
        "127.0.0.1",
        "169.254.0.1",
        "100.64.0.1",
        "0.0.0.0",
    ] {
        assert!(reach(at(ip), attempt).await.is_err(), "{ip}");
    }
}
