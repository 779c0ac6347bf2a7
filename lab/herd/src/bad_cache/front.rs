//! The port of a bad cache, or of a mirror, on the kernel's sockets.

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll, ready};

use lanternway_net::Stream;
use lanternway_server::Carrier;
use tokio::io::ReadBuf;
use tokio::net::{TcpListener, UdpSocket};

pub(crate) struct Front {
    listener: TcpListener,
    datagrams: UdpSocket,
}

impl Front {
    pub async fn new(listener: TcpListener) -> io::Result<Self> {
        let datagrams = UdpSocket::bind(listener.local_addr()?).await?;
        datagrams.writable().await?;
        Ok(Self {
            listener,
            datagrams,
        })
    }
}

impl Carrier for Front {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<(Box<dyn Stream>, SocketAddr)> {
        let accepted = ready!(self.listener.poll_accept(context));
        match accepted.and_then(|(stream, peer)| stream.set_nodelay(true).map(|()| (stream, peer)))
        {
            Ok((stream, peer)) => Poll::Ready((Box::new(stream), peer)),
            // Out of files, with so many clients left hanging. Some will give up.
            Err(_) => try_again(context),
        }
    }

    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        let mut buffer = ReadBuf::new(buffer);
        match ready!(self.datagrams.poll_recv_from(context, &mut buffer)) {
            Ok(peer) => Poll::Ready((buffer.filled().len(), peer)),
            Err(_) => try_again(context),
        }
    }

    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        let _lost = self.datagrams.try_send_to(datagram, to);
    }
}

fn try_again<T>(context: &Context<'_>) -> Poll<T> {
    context.waker().wake_by_ref();
    Poll::Pending
}
