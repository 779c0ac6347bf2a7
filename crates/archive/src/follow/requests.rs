//! How much memory the replies of all sources may take.

use anyhow::Context as _;
use bytes::Bytes;
use lanternway_fetch::{SourceError, open_patiently};
use lanternway_net::Endpoint;
use lanternway_net::http::{self, HttpError};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Duration, timeout};

use super::shared::Shared;

/// What every source may make it hold at once. The votes of 8,000 relays have a fiftieth of this.
pub const USUAL_REPLY_BYTES: usize = 16 << 20;
/// A longer reply keeps others of its kind waiting, so it has only this and a period.
const LONG_REPLY_TIME: Duration = Duration::from_secs(120);

/// The body at a server's path, or `None` if it doesn't have it. It goes on while `bytes_came` agrees.
///
/// Only one reply at a time may be longer than usual, or each lying source could fill the limit.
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
    let open = || open_patiently(server, http::get(path));
    let goes_on = |so_far: &[u8]| bytes_came(so_far.len());
    let Some(mut reply) = open().await? else {
        return Ok(None);
    };
    let is_stated = reply.length().is_some();
    match reply.read(USUAL_REPLY_BYTES, goes_on).await {
        Err(SourceError::Http(HttpError::TooLarge { .. })) => {}
        usual => return Ok(Some(usual?)),
    }
    // Nothing has been read of one whose length was stated, so it can go on if it needn't wait.
    let turn = (shared.long_reply.clone().try_lock_owned().ok()).filter(|_| is_stated);
    let (_turn, reply) = match turn {
        Some(turn) => (turn, Some(reply)),
        None => {
            drop(reply);
            (shared.long_reply.clone().lock_owned().await, open().await?)
        }
    };
    let Some(mut reply) = reply else {
        return Ok(None);
    };
    let time = LONG_REPLY_TIME + shared.store.network().schedule().length;
    let body = timeout(time, reply.read(limit_bytes, goes_on)).await;
    let body = body.context("its long reply didn't end")??;
    Ok(Some(Bytes::from_owner(Long { body, _turn })))
}
