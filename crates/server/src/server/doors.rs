//! Three queues of connections on one port: one for clients, one for the network's other servers, and one that is shut.
//!
//! The kernel hands out connections in order of arrival, and drops them when its queue is full. With one
//! queue, a cache that asks for the new list would wait there behind a crowd, whatever its precedence later.
//!
//! Nothing is ever accepted from the third. The first two connections that are sent there fill it, and the kernel then
//! drops each handshake that follows them without a word. That is how a server without privileges keeps to its [`Odds`].

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Mutex;

use lanternway_format::admission::Prefix;
use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_LD,
    BPF_MISC, BPF_RET, BPF_TAX, BPF_W, BPF_X, BPF_XOR, SKF_AD_OFF, SKF_AD_RANDOM, sock_filter,
};
use socket2::{Socket, Type};

use super::Odds;
use super::steering::{load_from_ip, skip_if, steer, step};

/// Each takes up to 16 bytes of a program, which kernels before 6.9 limit to 20 kB.
const MAX_SERVERS: usize = 1000;
/// The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// The queues, numbered in the order in which they begin to listen.
const CLIENTS: u32 = 0;
const SERVERS: u32 = 1;
const SHUT: u32 = 2;
/// The flag of a segment that begins a handshake.
const SYN: u32 = 2;

/// Tells the kernel which queue each connection joins.
pub(super) struct Doors {
    /// `None` if the kernel can't be told, and would give it a share of all connections.
    shut: Option<Socket>,
    told: Mutex<(Vec<IpAddr>, Odds)>,
}

impl Doors {
    /// Listens at the address of `clients`, and gives the clients' socket and the servers'. Each is first `prepared`.
    ///
    /// No second server can share the port in this way, since it can't bind the port for datagrams.
    pub(super) fn open(
        clients: Socket,
        address: SocketAddr,
        prepare: impl Fn(&Socket) -> io::Result<()>,
    ) -> io::Result<([Socket; 2], Self)> {
        clients.set_reuse_port(true)?;
        let another = || {
            let socket = super::port::open(address, Type::STREAM)?;
            socket.set_reuse_port(true)?;
            socket.set_reuse_address(true)?;
            socket.bind(&clients.local_addr()?).map(|()| socket)
        };
        let (servers, shut) = (another()?, another()?);
        for socket in [&clients, &servers] {
            prepare(socket)?;
            socket.listen(BACKLOG)?;
        }
        // Until then the kernel would give a share of the connections to any program that joined the port.
        let shut = match steer(&clients, &mut program(&[], &Odds::default())) {
            Ok(()) => Some(shut.listen(1).map(|()| shut)?),
            Err(error) => {
                tracing::debug!("the kernel won't sort connections: {error}");
                None
            }
        };
        let told = Mutex::default();
        Ok(([clients, servers], Self { shut, told }))
    }

    /// Sends connections from these hosts, and no others, to the servers' queue.
    pub(super) fn reserve_for(&self, servers: &[IpAddr]) {
        self.change(|told| told.0 = servers.into());
    }

    /// Answers all others' handshakes by these odds.
    pub(super) fn answer_by(&self, odds: Odds) {
        self.change(|told| told.1 = odds);
    }

    fn change(&self, change: impl FnOnce(&mut (Vec<IpAddr>, Odds))) {
        let told = &mut *self.told.lock().expect("no panic under the lock");
        change(told);
        let Some(socket) = &self.shut else {
            return;
        };
        // Odds that couldn't be changed must not stay as they were.
        let steered = steer(socket, &mut program(&told.0, &told.1))
            .or_else(|_| steer(socket, &mut program(&told.0, &Odds::default())));
        if let Err(error) = steered {
            tracing::debug!("the kernel won't sort connections: {error}");
        }
    }
}

fn program(servers: &[IpAddr], odds: &Odds) -> Vec<sock_filter> {
    let mut steps = vec![
        // A is the sender's mark.
        load_from_ip(BPF_B, 0),
        skip_if(BPF_JGE, 0x60, 2),
        load_from_ip(BPF_W, 12),
        step(BPF_JMP | BPF_JA, 4),
        load_from_ip(BPF_W, 8),
        step(BPF_MISC | BPF_TAX, 0),
        load_from_ip(BPF_W, 12),
        step(BPF_ALU | BPF_XOR | BPF_X, 0),
    ];
    // A test can skip only so many steps.
    for group in servers[..servers.len().min(MAX_SERVERS)].chunks(u8::MAX.into()) {
        let tests = group.iter().zip((1..=group.len() as u8).rev());
        steps.extend(tests.map(|(host, left)| skip_if(BPF_JEQ, mark(*host), left)));
        steps.extend([step(BPF_JMP | BPF_JA, 1), step(BPF_RET, SERVERS)]);
    }
    let [ipv4, ipv6] = [false, true].map(|is_ipv6| lots(odds, is_ipv6));
    steps.extend([
        load_from_ip(BPF_B, 0),
        skip_if(BPF_JGE, 0x60, 1),
        step(BPF_JMP | BPF_JA, 1),
        step(BPF_JMP | BPF_JA, ipv4.len() as u32),
    ]);
    [steps, ipv4, ipv6].concat()
}

/// Chooses for a client of one family.
fn lots(odds: &Odds, is_ipv6: bool) -> Vec<sock_filter> {
    // A byte that shows that TCP's header follows at once, what it then is, and where the flags then are.
    let (offset, plain, flags_offset) = match is_ipv6 {
        true => (6, libc::IPPROTO_TCP as u32, 53),
        false => (0, 0x45, 33),
    };
    let mut steps = vec![
        // The end of a handshake that was answered with a cookie comes here too, and has had its luck. With options
        // in front of it, anything could pass for that.
        load_from_ip(BPF_B, offset),
        skip_unless(plain, 3),
        load_from_ip(BPF_B, flags_offset),
        skip_if(BPF_JSET, SYN, 1),
        step(BPF_RET, CLIENTS),
    ];
    let ranges = (odds.ranges.iter()).filter(|(range, _)| range.span().0.is_ipv6() == is_ipv6);
    steps.extend(ranges.flat_map(|(range, odds)| if_from(*range, draw(*odds))));
    [steps, draw(odds.others)].concat()
}

/// Runs `steps` for a sender in `range`, which is of the packet's family and 64 bits long at most.
fn if_from(range: Prefix, mut steps: Vec<sock_filter>) -> Vec<sock_filter> {
    let (first, length) = range.span();
    let (offset, bits) = match first {
        IpAddr::V4(ip) => (12, u64::from(ip.to_bits()) << 32),
        IpAddr::V6(ip) => (8, (ip.to_bits() >> 64) as u64),
    };
    for word in 0..length.div_ceil(32) {
        let part = |bits: u64| (bits >> (32 - 32 * word)) as u32;
        let test = [
            load_from_ip(BPF_W, offset + 4 * word as i32),
            step(BPF_ALU | BPF_AND, part(u64::MAX << (64 - length))),
            skip_unless(part(bits), steps.len() as u8),
        ];
        steps.splice(..0, test);
    }
    steps
}

fn skip_unless(equal_to: u32, steps: u8) -> sock_filter {
    sock_filter {
        jf: steps,
        ..step(BPF_JMP | BPF_JEQ, equal_to)
    }
}

fn draw(odds: f64) -> Vec<sock_filter> {
    if odds >= 1.0 {
        return vec![step(BPF_RET, CLIENTS)];
    }
    vec![
        step(
            BPF_LD | BPF_W | BPF_ABS,
            (SKF_AD_OFF + SKF_AD_RANDOM) as u32,
        ),
        skip_if(BPF_JGE, (odds * f64::from(u32::MAX)) as u32, 1),
        step(BPF_RET, CLIENTS),
        step(BPF_RET, SHUT),
    ]
}

/// A host in 32 bits. One that shares a server's gains only a place in its queue.
fn mark(host: IpAddr) -> u32 {
    match host.to_canonical() {
        IpAddr::V4(host) => host.to_bits(),
        IpAddr::V6(host) => (host.to_bits() >> 96) as u32 ^ (host.to_bits() >> 64) as u32,
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, TcpStream};
    use std::time::Duration;

    use lanternway_format::admission::Width;

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(30);

    fn open(host: IpAddr) -> (SocketAddr, [Socket; 2], Doors) {
        let (first, _datagrams) = super::super::port::bind((host, 0).into()).unwrap();
        let address = first.local_addr().unwrap().as_socket().unwrap();
        let prepare = |door: &Socket| {
            door.set_nonblocking(false)?;
            door.set_read_timeout(Some(PATIENCE))
        };
        let (queues, doors) = Doors::open(first, address, prepare).unwrap();
        (address, queues, doors)
    }

    fn own_hosts() -> [IpAddr; 2] {
        ["127.0.0.1", "::1"].map(|it| it.parse().unwrap())
    }

    #[test]
    fn a_host_has_the_second_queue_in_either_family_wherever_it_stands_among_the_servers() {
        for host in own_hosts() {
            let (address, queues, doors) = open(host);
            for before in [0, 254, 255, 999, 1000] {
                let mut servers = Vec::from_iter(
                    (0..2000).map(|it| Ipv4Addr::from_bits(0xf000_0000 + it).into()),
                );
                servers.insert(before, host);
                doors.reserve_for(&servers);
                let _stream = TcpStream::connect(address).unwrap();
                queues[usize::from(before < MAX_SERVERS)].accept().unwrap();
            }
        }
    }

    #[test]
    fn a_handshake_has_the_odds_of_its_first_range_in_either_family_unless_it_is_a_servers() {
        let strangers = ["127.1.0.1", "0:1::"].map(|it| it.parse().unwrap());
        for host in own_hosts() {
            let (address, queues, doors) = open(host);
            let shut = doors.shut.as_ref().unwrap();
            shut.set_nonblocking(false).unwrap();
            shut.set_read_timeout(Some(PATIENCE)).unwrap();
            let assert_joins = |queue: &Socket, ranges: &[(Prefix, f64)], others| {
                let ranges = ranges.into();
                doors.answer_by(Odds { ranges, others });
                let _stream = TcpStream::connect(address).unwrap();
                queue.accept().unwrap();
            };
            for width in [Width::Host, Width::Narrow, Width::Wide] {
                let own = Prefix::of(host, width);
                let [one, other] = strangers.map(|it| Prefix::of(it, width));
                assert_joins(shut, &[(one, 1.0), (other, 1.0), (own, 0.0)], 1.0);
                assert_joins(shut, &[(one, 1.0), (other, 1.0)], 0.0);
                assert_joins(&queues[0], &[(own, 1.0), (own, 0.0)], 0.0);
                assert_joins(&queues[0], &[(one, 0.0), (other, 0.0)], 1.0);
            }
            doors.reserve_for(&[host]);
            assert_joins(&queues[1], &[], 0.0);
        }
    }

    #[test]
    #[ignore = "long"]
    fn an_option_in_the_ip_header_spares_no_handshake_its_lot() {
        let (address, _queues, doors) = open(own_hosts()[0]);
        doors.answer_by(Odds {
            ranges: Vec::new(),
            others: 0.0,
        });
        // Safe Rust can't set these options, which do nothing.
        let script = format!(
            "from socket import *; s = socket(); s.setsockopt(IPPROTO_IP, IP_OPTIONS, bytes([1] * 4)); s.connect(('{}', {}))",
            address.ip(),
            address.port()
        );
        let mut client = std::process::Command::new("python3");
        assert!(client.args(["-c", &script]).status().unwrap().success());
        let shut = doors.shut.unwrap();
        shut.set_nonblocking(false).unwrap();
        shut.set_read_timeout(Some(PATIENCE)).unwrap();
        shut.accept().unwrap();
    }

    #[test]
    fn the_shut_queue_stays_full_and_a_client_that_it_dropped_gets_in_with_its_next_try() {
        let (address, queues, doors) = open(own_hosts()[0]);
        doors.answer_by(Odds {
            ranges: Vec::new(),
            others: 0.0,
        });
        // The kernel may take a moment to queue the first two, so more may be answered.
        let dropped = (0..100).find_map(|_| {
            let client = super::super::port::open(address, Type::STREAM).unwrap();
            let answer = client.connect_timeout(&address.into(), Duration::from_millis(200));
            let is_dropped = answer.is_err_and(|it| it.kind() == io::ErrorKind::TimedOut);
            is_dropped.then_some(client)
        });
        let dropped = dropped.expect("all were answered");
        doors.answer_by(Odds::default());
        while queues[0].accept().unwrap().1 != dropped.local_addr().unwrap() {}
    }
}
