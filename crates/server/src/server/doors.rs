//! Two queues of connections on one port: one for the network's other servers, and one for all others.
//!
//! The kernel hands out connections in order of arrival, and drops them when its queue is full. With one
//! queue, a cache that asks for the new list would wait there behind a crowd, whatever its precedence later.

use std::io;
use std::net::{IpAddr, SocketAddr};

use libc::{
    BPF_ALU, BPF_B, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_MISC, BPF_RET, BPF_TAX, BPF_W, BPF_X,
    BPF_XOR,
};
use socket2::{Socket, Type};

use super::steering::{load_from_ip, skip_if, steer, step};

/// Each takes up to 16 bytes of a program, which kernels before 6.9 limit to 20 kB.
const MAX_SERVERS: usize = 1000;

/// The clients' socket, which is `first`, and one for servers at the same address. They must listen in this order.
///
/// No second server can share the port in this way, since it can't bind the port for datagrams.
pub(super) fn pair(first: Socket, address: SocketAddr) -> io::Result<[Socket; 2]> {
    let second = super::port::open(address, Type::STREAM)?;
    first.set_reuse_port(true)?;
    second.set_reuse_port(true)?;
    second.set_reuse_address(true)?;
    second.bind(&first.local_addr()?)?;
    Ok([first, second])
}

/// Sends connections from these hosts, and no others, to the second socket of the pair.
pub(super) fn reserve(socket: &Socket, servers: &[IpAddr]) {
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
        steps.extend([step(BPF_JMP | BPF_JA, 1), step(BPF_RET, 1)]);
    }
    steps.push(step(BPF_RET, 0));
    if let Err(error) = steer(socket, &mut steps) {
        tracing::debug!("the kernel won't keep servers' connections apart: {error}");
    }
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

    use super::*;

    #[test]
    fn a_host_has_the_second_queue_in_either_family_wherever_it_stands_among_the_servers() {
        for host in ["127.0.0.1", "::1"].map(|it| it.parse::<IpAddr>().unwrap()) {
            let (first, _datagrams) = super::super::port::bind((host, 0).into()).unwrap();
            let address = first.local_addr().unwrap().as_socket().unwrap();
            let doors = pair(first, address).unwrap();
            for door in &doors {
                door.listen(8).unwrap();
                door.set_nonblocking(false).unwrap();
                door.set_read_timeout(Some(Duration::from_secs(30)))
                    .unwrap();
            }
            for before in [0, 254, 255, 999, 1000] {
                let mut servers = Vec::from_iter(
                    (0..2000).map(|it| Ipv4Addr::from_bits(0xf000_0000 + it).into()),
                );
                servers.insert(before, host);
                reserve(&doors[0], &servers);
                let _stream = TcpStream::connect(address).unwrap();
                doors[usize::from(before < MAX_SERVERS)].accept().unwrap();
            }
        }
    }
}
