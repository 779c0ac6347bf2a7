//! One request to a source, and its limits of time and memory.

use std::time::Duration;

use ::http::{Request, Response, header::IF_NONE_MATCH};
use anyhow::{Context, bail, ensure};
use bytes::{Bytes, BytesMut};
use lanternway_net::http::{self, HttpError, StatusCode};
use lanternway_net::{Endpoint, Tcp};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep, timeout_at};

use crate::daemon::Shared;

const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const BODY_TIMEOUT: Duration = Duration::from_secs(120);
/// What a reply of the usual limit may take beyond that, so it needs 37 kbit/s. A slow source holds up only itself.
const USUAL_REPLY_TIME: Duration = Duration::from_hours(1);
const BUSY_PAUSE: Duration = Duration::from_millis(100);
/// What every source may make it hold at once. The votes of 8,000 relays have a fiftieth of this.
const USUAL_REPLY_BYTES: usize = 16 << 20;

/// As [`get`], but it waits for a slow link, and goes on while `bytes_came` agrees. Only one reply at a time may be
/// longer than usual, or each lying source could fill the limit.
pub async fn download(
    shared: &Shared,
    server: &Endpoint,
    path: &str,
    limit_bytes: usize,
    bytes_came: impl Fn(usize) -> bool,
) -> anyhow::Result<Option<Bytes>> {
    struct Long {
        body: Bytes,
        _turn: OwnedMutexGuard<()>,
    }
    impl AsRef<[u8]> for Long {
        fn as_ref(&self) -> &[u8] {
            &self.body
        }
    }
    // The sources divide a slow link. With a fixed limit they could all fail, again and again.
    let time = BODY_TIMEOUT + shared.progress().usual_time(server).min(USUAL_REPLY_TIME);
    match get_slowly(
        server,
        path,
        USUAL_REPLY_BYTES,
        time,
        USUAL_REPLY_TIME,
        &bytes_came,
    )
    .await
    {
        Err(error) if matches!(error.downcast_ref(), Some(HttpError::TooLarge { .. })) => {
            let _turn = shared.long_reply.clone().lock_owned().await;
            let period = shared.store.network().schedule().length;
            let body =
                get_slowly(server, path, limit_bytes, BODY_TIMEOUT, period, bytes_came).await?;
            Ok(body.map(|body| Bytes::from_owner(Long { body, _turn })))
        }
        usual => usual,
    }
}

/// The body at a server's path, or `None` if it doesn't have it. A busy one is asked again.
pub async fn get(
    server: &Endpoint,
    path: &str,
    limit_bytes: usize,
) -> anyhow::Result<Option<Bytes>> {
    get_slowly(
        server,
        path,
        limit_bytes,
        BODY_TIMEOUT,
        Duration::ZERO,
        |_| true,
    )
    .await
}

/// The body has `time`. It earns `more_time` as it comes, and all of it at the limit.
async fn get_slowly(
    server: &Endpoint,
    path: &str,
    limit_bytes: usize,
    time: Duration,
    more_time: Duration,
    bytes_came: impl Fn(usize) -> bool,
) -> anyhow::Result<Option<Bytes>> {
    let reply = ask(server, || http::get(path)).await?;
    let mut body = match reply.status() {
        StatusCode::OK => reply.into_body(),
        StatusCode::NOT_FOUND | StatusCode::NO_CONTENT => return Ok(None),
        status => bail!("it answered {status}"),
    };
    let (start, mut whole) = (Instant::now(), BytesMut::new());
    let earned = |bytes| start + time + more_time.mul_f64(bytes as f64 / limit_bytes as f64);
    // A dead connection would otherwise keep its source from all else.
    let due = |bytes| earned(bytes).min(Instant::now() + BODY_TIMEOUT);
    while timeout_at(due(whole.len()), body.read_into(&mut whole, limit_bytes)).await?? {
        ensure!(bytes_came(whole.len()), "another source answered first");
    }
    Ok(Some(whole.freeze()))
}

/// Whether the server has a body at this path that may not be the one with this `etag`.
pub async fn has_other(server: &Endpoint, path: &str, etag: &str) -> anyhow::Result<bool> {
    let mut request = http::get(path);
    request.headers_mut().insert(IF_NONE_MATCH, etag.parse()?);
    match ask(server, || request.clone()).await?.status() {
        StatusCode::OK => Ok(true),
        StatusCode::NOT_MODIFIED | StatusCode::NOT_FOUND => Ok(false),
        status => bail!("it answered {status}"),
    }
}

async fn ask(
    server: &Endpoint,
    request: impl Fn() -> Request<Bytes>,
) -> anyhow::Result<Response<http::Body>> {
    let head = async {
        loop {
            match http::send(&Tcp, server, request()).await {
                Ok(reply) if reply.status() == StatusCode::SERVICE_UNAVAILABLE => {
                    sleep(BUSY_PAUSE).await
                }
                reply => return reply,
            }
        }
    };
    Ok(http::within(&Tcp, server, HEAD_TIMEOUT, head)
        .await
        .context("it is busy or silent")??)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};
    use tokio::sync::Notify;
    use tokio::time;

    use super::*;

    /// Fetches a body that comes in ten pieces, so many minutes apart.
    async fn in_pieces_of(bytes: usize, minutes: u64) -> anyhow::Result<Option<Bytes>> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let server = format!("http://{}", listener.local_addr()?).parse()?;
        let came = Notify::new();
        let send = async {
            let (mut stream, _) = listener.accept().await?;
            let _request = stream.read(&mut [0; 1024]).await?;
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", 10 * bytes);
            stream.write_all(head.as_bytes()).await?;
            for _ in 0..10 {
                stream.write_all(&vec![0; bytes]).await?;
                came.notified().await;
                time::pause();
                time::advance(Duration::from_mins(minutes)).await;
                tokio::task::yield_now().await;
                time::resume();
            }
            std::future::pending().await
        };
        let got = get_slowly(&server, "/", 10_000, BODY_TIMEOUT, USUAL_REPLY_TIME, |_| {
            came.notify_one();
            true
        });
        tokio::select! { failed = send => failed, got = got => got }
    }

    #[tokio::test]
    async fn a_reply_on_a_slow_link_is_waited_for_and_a_trickle_is_not() {
        assert_eq!(in_pieces_of(200, 1).await.unwrap().unwrap().len(), 2000);
        assert!(in_pieces_of(20, 1).await.is_err());
    }

    #[tokio::test]
    async fn a_reply_that_stalls_is_given_up_whatever_time_it_has_earned() {
        assert!(in_pieces_of(1000, 3).await.is_err());
    }
}
