//! Asks Linux about one TCP connection, as `ss` does. It answers for a closed one that is still sending.

use std::io::{self, Read as _};
use std::net::SocketAddr;
use std::time::Duration;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP, TCP_LISTEN};
use netlink_packet_sock_diag::inet::nlas::Nla;
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use socket2::{Socket, Type};

use super::estimate::Sample;

/// Matches any socket with the addresses given.
const ANY_COOKIE: [u8; 8] = [0xff; 8];

pub(super) struct Kernel(Socket);

impl Kernel {
    pub(super) fn open() -> io::Result<Self> {
        let protocol = Some(libc::NETLINK_SOCK_DIAG.into());
        Socket::new(libc::AF_NETLINK.into(), Type::DGRAM.nonblocking(), protocol).map(Self)
    }

    /// `None` once the connection is gone.
    pub(super) fn sample(&self, own: SocketAddr, peer: SocketAddr) -> Option<Sample> {
        let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            family: if own.is_ipv4() { AF_INET } else { AF_INET6 },
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::INFO,
            states: StateFlags::all(),
            socket_id: SocketId {
                source_port: own.port(),
                destination_port: peer.port(),
                source_address: own.ip(),
                destination_address: peer.ip(),
                interface_id: 0,
                cookie: ANY_COOKIE,
            },
        }));
        request.header.flags = NLM_F_REQUEST;
        request.finalize();
        let mut buffer = [0; 2048];
        request.serialize(&mut buffer[..request.buffer_len()]);
        // The kernel has queued its answer by the time that the send returns.
        self.0.send(&buffer[..request.buffer_len()]).ok()?;
        let length = (&self.0).read(&mut buffer).ok()?;
        let NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) =
            NetlinkMessage::deserialize(&buffer[..length]).ok()?.payload
        else {
            return None;
        };
        response.nlas.iter().find_map(|part| match part {
            // With the connection gone, the addresses match its listener.
            Nla::TcpInfo(info) if info.state != TCP_LISTEN => Some(Sample {
                shortest_trip: Duration::from_micros(info.min_rtt.into()),
                usual_trip: Duration::from_micros(info.rtt.into()),
                sent_segments: info.data_segs_out,
                resent_segments: info.total_retrans,
            }),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write as _;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_connection_is_found_by_its_addresses_and_a_listener_is_not() {
        let (kernel, listener) = (
            Kernel::open().unwrap(),
            TcpListener::bind("[::]:0").unwrap(),
        );
        for host in ["127.0.0.1", "::1"] {
            let _client = TcpStream::connect((host, listener.local_addr().unwrap().port()));
            let (mut stream, mut peer) = listener.accept().unwrap();
            stream.write_all(b"one segment").unwrap();
            let own = stream.local_addr().unwrap();
            assert_eq!(kernel.sample(own, peer).unwrap().sent_segments, 1);
            peer.set_port(1);
            assert!(kernel.sample(own, peer).is_none());
        }
    }
}
