//! What the link reads from a packet: its two ends, and what it would take on a wire.

use std::io;
use std::net::SocketAddrV4;

use etherparse::{
    IpNumber, Ipv4Header, Ipv4HeaderSlice, PacketBuilder, TcpHeaderSlice, UdpHeaderSlice,
};
use tun_rs::{VIRTIO_NET_HDR_LEN, VirtioNetHdr, gso_split};

use super::FRAME_BYTES;

/// The headers of a TCP or UDP packet, which may be a burst of several segments.
pub(super) struct Headers {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    pub is_udp: bool,
    pub segments: usize,
    /// Of all its segments, with every header down to Ethernet's.
    pub wire_bytes: u64,
    offload: VirtioNetHdr,
}

impl Headers {
    /// `None` for what the link doesn't carry: other protocols, and fragments, which many real
    /// paths lose too.
    pub fn read(bytes: &[u8]) -> Option<Self> {
        let mut offload = VirtioNetHdr::decode(bytes).ok()?;
        let packet = bytes.get(VIRTIO_NET_HDR_LEN..)?;
        let ip = Ipv4HeaderSlice::from_slice(packet).ok()?;
        let rest = &packet[ip.slice().len()..];
        let (from_port, to_port, header) = match ip.protocol() {
            _ if ip.is_fragmenting_payload() => return None,
            IpNumber::TCP => {
                let tcp = TcpHeaderSlice::from_slice(rest).ok()?;
                (tcp.source_port(), tcp.destination_port(), tcp.slice())
            }
            IpNumber::UDP => {
                let udp = UdpHeaderSlice::from_slice(rest).ok()?;
                (udp.source_port(), udp.destination_port(), udp.slice())
            }
            _ => return None,
        };
        let header_bytes = ip.slice().len() + header.len();
        // The kernel's own figure is only a hint, and splitting needs the exact one.
        offload.hdr_len = header_bytes as u16;
        let payload_bytes = packet.len() - header_bytes;
        let segments = match offload.gso_size {
            0 => 1,
            size => payload_bytes.div_ceil(size.into()).max(1),
        };
        Some(Self {
            from: SocketAddrV4::new(ip.source_addr(), from_port),
            to: SocketAddrV4::new(ip.destination_addr(), to_port),
            is_udp: ip.protocol() == IpNumber::UDP,
            segments,
            wire_bytes: (payload_bytes + segments * (header_bytes + FRAME_BYTES)) as u64,
            offload,
        })
    }

    /// What the segments of the burst `bytes` carry, end to end.
    pub fn payload<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[VIRTIO_NET_HDR_LEN + usize::from(self.offload.hdr_len)..]
    }

    /// The most that one segment carries.
    pub fn segment_bytes(&self) -> usize {
        match self.offload.gso_size {
            0 => usize::MAX,
            size => size.into(),
        }
    }

    /// The segments of the burst `bytes`, each a packet of its own.
    pub fn split(&self, bytes: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        if self.segments == 1 {
            return Ok(vec![bytes.to_vec()]);
        }
        let longest = usize::from(self.offload.hdr_len) + usize::from(self.offload.gso_size);
        let mut segments = vec![vec![0; VIRTIO_NET_HDR_LEN + longest]; self.segments];
        let mut lengths = vec![0; self.segments];
        gso_split(
            &mut bytes[VIRTIO_NET_HDR_LEN..].to_vec(),
            self.offload,
            &mut segments,
            &mut lengths,
            VIRTIO_NET_HDR_LEN,
            false,
        )?;
        for (segment, length) in segments.iter_mut().zip(lengths) {
            segment.truncate(VIRTIO_NET_HDR_LEN + length);
        }
        Ok(segments)
    }
}

/// A UDP packet, as the device takes it.
pub(super) fn datagram([from, to]: [SocketAddrV4; 2], payload: &[u8]) -> anyhow::Result<Vec<u8>> {
    let headers = PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), u8::MAX)
        .udp(from.port(), to.port());
    let mut bytes = Vec::with_capacity(VIRTIO_NET_HDR_LEN + headers.size(payload.len()));
    bytes.resize(VIRTIO_NET_HDR_LEN, 0);
    headers.write(&mut bytes, payload)?;
    Ok(bytes)
}

/// Gives the packet other ends. Its TCP or UDP checksum needs no repair: the kernel left that to the
/// device, and so won't check it.
pub(super) fn readdress(bytes: &mut [u8], [from, to]: [SocketAddrV4; 2]) -> anyhow::Result<()> {
    let mut packet = &mut bytes[VIRTIO_NET_HDR_LEN..];
    let (mut ip, _) = Ipv4Header::from_slice(packet)?;
    (ip.source, ip.destination) = (from.ip().octets(), to.ip().octets());
    ip.write(&mut packet)?;
    // Both protocols begin with the two ports.
    let ports = [from, to].map(|end| end.port().to_be_bytes());
    Ok(io::Write::write_all(&mut packet, ports.as_flattened())?)
}
