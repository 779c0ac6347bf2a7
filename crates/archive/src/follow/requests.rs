//! How much memory the replies of all sources may take.

use anyhow::Context as _;
use bytes::Bytes;
use lanternway_fetch::{SourceError, open_patiently};
use lanternway_net::Endpoint;
use lanternway_net::http::{self, HttpError};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Duration, timeout};

use crate::daemon::Shared;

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
    let bytes_came = &bytes_came;
    let get = |limit_bytes| async move {
        match open_patiently(server, http::get(path)).await? {
            Some(mut reply) => (reply.read(limit_bytes, |it| bytes_came(it.len())).await).map(Some),
            None => Ok(None),
        }
    };
    match get(USUAL_REPLY_BYTES).await {
        Err(SourceError::Http(HttpError::TooLarge { .. })) => {
            let _turn = shared.long_reply.clone().lock_owned().await;
            let time = LONG_REPLY_TIME + shared.store.network().schedule().length;
            let body = timeout(time, get(limit_bytes)).await;
            let body = body.context("its long reply didn't end")??;
            Ok(body.map(|body| Bytes::from_owner(Long { body, _turn })))
        }
        usual => Ok(usual?),
    }
}
