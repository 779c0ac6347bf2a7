//! One layer of a circuit: a Noise session inside another stream.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use lanternway_client::Stream;
use snow::{HandshakeState, StatelessTransportState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

/// In `NX` the responder sends its key, so the client needs none beforehand.
const PROTOCOL: &str = "Noise_NX_25519_ChaChaPoly_SHA256";
const MAX_MESSAGE_BYTES: usize = u16::MAX as usize;
const CHUNK_BYTES: usize = 16 << 10;
/// For one hop's handshake and its next connection.
pub const PATIENCE: Duration = Duration::from_secs(5);

/// The bytes that a circuit carries, both ways.
pub type Tunnel = Box<dyn Stream>;

pub fn noise() -> snow::Builder<'static> {
    snow::Builder::new(PROTOCOL.parse().expect("a protocol's name"))
}

pub struct Handshake {
    pub stream: Tunnel,
    pub noise: HandshakeState,
}

impl Handshake {
    pub async fn send(&mut self, payload: &[u8]) -> anyhow::Result<()> {
        let mut message = vec![0; MAX_MESSAGE_BYTES];
        let length = self.noise.write_message(payload, &mut message)?;
        Ok(write_frame(&mut self.stream, &message[..length]).await?)
    }

    pub async fn receive(&mut self) -> anyhow::Result<Vec<u8>> {
        let (message, mut payload) = (
            read_frame(&mut self.stream).await?,
            vec![0; MAX_MESSAGE_BYTES],
        );
        let length = self.noise.read_message(&message, &mut payload)?;
        payload.truncate(length);
        Ok(payload)
    }

    /// The stream inside the session. A failure closes it, and its reader then gets an error.
    pub fn finish(self) -> anyhow::Result<Tunnel> {
        let noise = self.noise.into_stateless_transport_mode()?;
        let (near, far) = tokio::io::duplex(CHUNK_BYTES);
        let (sealed_in, sealed_out) = tokio::io::split(self.stream);
        let (mut plain_in, mut plain_out) = tokio::io::split(far);
        let (from, to) = tokio::io::split(near);
        let ending = Arc::new(OnceLock::new());
        let incoming = Incoming {
            from,
            ending: ending.clone(),
        };
        let is_whole = Arc::new(AtomicBool::new(false));
        let outgoing = Outgoing {
            to,
            is_whole: is_whole.clone(),
        };
        tokio::spawn(async move {
            let send = seal(&noise, &mut plain_in, sealed_out, &is_whole);
            let receive = async {
                open(&noise, sealed_in, &mut plain_out).await?;
                let _ = ending.set(Ok(()));
                anyhow::Ok(plain_out.shutdown().await?)
            };
            if let Err(cause) = tokio::try_join!(send, receive) {
                let _ = ending.set(Err(cause.root_cause().to_string()));
            }
        });
        Ok(Box::new(tokio::io::join(incoming, outgoing)))
    }
}

/// What comes out of a session. It ends without an error only where the other side has said so.
struct Incoming<R> {
    from: R,
    ending: Arc<OnceLock<Result<(), String>>>,
}

impl<R: AsyncRead + Unpin> AsyncRead for Incoming<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let room = buffer.remaining();
        ready!(Pin::new(&mut self.from).poll_read(context, buffer))?;
        Poll::Ready(match self.ending.get() {
            _ if room == 0 || buffer.remaining() < room => Ok(()),
            Some(ending) => ending.clone().map_err(io::Error::other),
            None => Err(io::ErrorKind::ConnectionAborted.into()),
        })
    }
}

/// What goes into a session. It is whole only once it is shut down, since a failure drops it too.
struct Outgoing<W> {
    to: W,
    is_whole: Arc<AtomicBool>,
}

impl<W: AsyncWrite + Unpin> AsyncWrite for Outgoing<W> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.to).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.to).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.is_whole.store(true, SeqCst);
        Pin::new(&mut self.to).poll_shutdown(context)
    }
}

/// An empty message says that no more will follow.
async fn seal(
    noise: &StatelessTransportState,
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    is_whole: &AtomicBool,
) -> anyhow::Result<()> {
    let (mut chunk, mut message) = (vec![0; CHUNK_BYTES], vec![0; MAX_MESSAGE_BYTES]);
    for nonce in 0.. {
        let read = from.read(&mut chunk).await?;
        anyhow::ensure!(read > 0 || is_whole.load(SeqCst), "it was broken off");
        let length = noise.write_message(nonce, &chunk[..read], &mut message)?;
        write_frame(&mut to, &message[..length]).await?;
        if read == 0 {
            break;
        }
    }
    Ok(to.shutdown().await?)
}

async fn open(
    noise: &StatelessTransportState,
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> anyhow::Result<()> {
    let mut chunk = vec![0; MAX_MESSAGE_BYTES];
    for nonce in 0.. {
        match noise.read_message(nonce, &read_frame(&mut from).await?, &mut chunk)? {
            0 => break,
            length => to.write_all(&chunk[..length]).await?,
        }
    }
    Ok(())
}

pub async fn write_frame(to: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    let length = u16::try_from(bytes.len()).map_err(io::Error::other)?;
    to.write_all(&[&length.to_be_bytes(), bytes].concat()).await
}

pub async fn read_frame(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; from.read_u16().await?.into()];
    from.read_exact(&mut bytes).await?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn shake_hands() -> [Handshake; 2] {
        let (near, far) = tokio::io::duplex(CHUNK_BYTES);
        let responder = noise()
            .local_private_key(&[7; 32])
            .unwrap()
            .build_responder();
        let [mut client, mut relay] =
            [(near, noise().build_initiator()), (far, responder)].map(|(stream, noise)| {
                Handshake {
                    stream: Box::new(stream),
                    noise: noise.unwrap(),
                }
            });
        client.send(&[]).await.unwrap();
        relay.receive().await.unwrap();
        relay.send(&[]).await.unwrap();
        client.receive().await.unwrap();
        [client, relay]
    }

    #[tokio::test]
    async fn only_a_stream_that_was_shut_down_has_ended() {
        for is_whole in [false, true] {
            let [mut client, mut relay] = shake_hands().await.map(|it| it.finish().unwrap());
            relay.write_all(b"half").await.unwrap();
            if is_whole {
                relay.shutdown().await.unwrap();
            }
            drop(relay);
            let mut text = Vec::new();
            let read = client.read_to_end(&mut text).await;
            assert_eq!((&*text, read.is_ok()), (&b"half"[..], is_whole));
        }
    }

    #[tokio::test]
    async fn a_stream_that_ends_without_its_marker_is_an_error() {
        for messages in [&["half"][..], &["half", ""]] {
            let [client, mut relay] = shake_hands().await;
            let (mut session, mut sealed) = (relay.noise.into_transport_mode().unwrap(), [0; 99]);
            for message in messages {
                let length = session
                    .write_message(message.as_bytes(), &mut sealed)
                    .unwrap();
                write_frame(&mut relay.stream, &sealed[..length])
                    .await
                    .unwrap();
            }
            drop(relay.stream);
            let mut text = Vec::new();
            let read = client.finish().unwrap().read_to_end(&mut text).await;
            assert_eq!((&*text, read.is_ok()), (&b"half"[..], messages.len() == 2));
        }
    }
}
