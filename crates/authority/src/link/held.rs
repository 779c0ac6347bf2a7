//! Telling a handshake that a proxy holds from one that is slow.
//!
//! A proxy may accept a connection during a partition, and never pass it on. More handshakes would show when
//! the path is back, but they keep an overloaded peer overloaded. A *knock* costs neither end a signature: it
//! is a few bytes that aren't TLS, which the listener answers with an alert.

use std::{io, time::Duration};

use lanternway_net::{Endpoint, Stream, Transport};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    time::{Instant, sleep_until, timeout_at},
};

/// How long each knock has, before the next.
const KNOCK_TIME: Duration = Duration::from_secs(1);

/// Opens a connection once the address answers a knock promptly. A slow link or a busy peer doesn't.
pub(super) async fn connect_once_answered(
    transport: &dyn Transport,
    address: &Endpoint,
) -> io::Result<Box<dyn Stream>> {
    loop {
        let next = Instant::now() + KNOCK_TIME;
        if let Ok(Ok(_)) = timeout_at(next, knock(transport, address)).await {
            return transport.connect(address).await;
        }
        sleep_until(next).await;
    }
}

async fn knock(transport: &dyn Transport, address: &Endpoint) -> io::Result<u8> {
    let mut socket = transport.connect(address).await?;
    socket.write_all(&[0; 5]).await?;
    socket.read_u8().await
}
