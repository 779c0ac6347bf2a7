//! One layer of a circuit: a Noise session inside another stream.

use std::io;
use std::time::Duration;

use lanternway_client::Stream;
use snow::{HandshakeState, StatelessTransportState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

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

    /// The stream inside the session. A failure closes it.
    pub fn finish(self) -> anyhow::Result<Tunnel> {
        let noise = self.noise.into_stateless_transport_mode()?;
        let (near, far) = tokio::io::duplex(CHUNK_BYTES);
        let (sealed_in, sealed_out) = tokio::io::split(self.stream);
        let (plain_in, plain_out) = tokio::io::split(far);
        tokio::spawn(async move {
            tokio::try_join!(
                seal(&noise, plain_in, sealed_out),
                open(&noise, sealed_in, plain_out)
            )
        });
        Ok(Box::new(near))
    }
}

/// An empty message says that no more will follow.
async fn seal(
    noise: &StatelessTransportState,
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
) -> anyhow::Result<()> {
    let (mut chunk, mut message) = (vec![0; CHUNK_BYTES], vec![0; MAX_MESSAGE_BYTES]);
    for nonce in 0.. {
        let read = from.read(&mut chunk).await?;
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
    Ok(to.shutdown().await?)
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
