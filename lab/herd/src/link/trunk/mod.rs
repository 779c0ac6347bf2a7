//! One stream between the link and each generator, for all its light clients' datagrams.
//!
//! A real client has a machine of its own. Here a socket for each exchange, and a pass through the
//! kernel for each datagram, would take most of a generator's time. The servers' ends are still
//! the kernel's sockets, and so are both ends of every connection, and of real clients' datagrams.

mod client_end;
mod link_end;

use std::io;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::os::linux::net::SocketAddrExt as _;
use std::os::unix::net::SocketAddr;

use bytes::{Buf as _, BufMut as _, Bytes, BytesMut};
use tokio_util::codec::{Decoder as _, LengthDelimitedCodec};

pub use self::client_end::Trunk;
pub(super) use self::link_end::LinkEnd;

/// The clients' ports that a trunk carries. The kernel chooses only higher ones.
pub(super) const PORTS: Range<u16> = 1024..32_768;
/// Two addresses, each with its port.
const ENDS_BYTES: usize = 12;
/// The most that one read takes.
const READ_BYTES: usize = 256 * 1024;

/// A datagram, with its sender and its receiver.
pub(super) struct Frame {
    pub ends: [SocketAddrV4; 2],
    pub payload: Bytes,
}

/// What has been read from a trunk.
#[derive(Default)]
struct Frames {
    buffer: BytesMut,
    codec: LengthDelimitedCodec,
}

impl Frames {
    fn next(&mut self) -> io::Result<Option<Frame>> {
        Ok(self.codec.decode(&mut self.buffer)?.map(|mut frame| Frame {
            ends: [(); 2].map(|()| SocketAddrV4::new(frame.get_u32().into(), frame.get_u16())),
            payload: frame.freeze(),
        }))
    }
}

fn put_frame(buffer: &mut BytesMut, ends: [SocketAddrV4; 2], payload: &[u8]) {
    buffer.put_u32((ENDS_BYTES + payload.len()) as u32);
    for end in ends {
        buffer.put_u32(end.ip().to_bits());
        buffer.put_u16(end.port());
    }
    buffer.put_slice(payload);
}

/// Such a name is known only inside the run's network namespace.
fn address(shard: usize) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("lanternway-herd-trunk-{shard}"))
}
