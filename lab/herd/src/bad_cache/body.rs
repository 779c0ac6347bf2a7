//! The bodies that a bad cache sends on a stream: late, cut short or endless.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use http_body_util::StreamBody;
use hyper::body::Frame;

use super::kind::BadCache;

/// The interval between the pieces of a slow body.
const PAUSE: Duration = Duration::from_millis(200);
const TRICKLE_BYTES: usize = 16;
const DAWDLE_BYTES: usize = 26 * 1024 / 5;

/// What a dawdling cache announces.
pub(super) static FILLER: [u8; 2 << 20] = [0; 2 << 20];

pub(super) type Body = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

/// `bytes`, delivered as a cache that is bad in this way does.
pub(super) fn deliver(bytes: Bytes, how: BadCache) -> Body {
    let half = bytes.len() / 2;
    match how {
        // Hyper closes a connection whose body ends short of its stated length.
        BadCache::Truncated => slowly(stream::iter([bytes.slice(..half)]), half.max(1)),
        BadCache::Trickling => slowly(stream::iter([bytes]), TRICKLE_BYTES),
        BadCache::Dawdling => dawdle(stream::iter([bytes])),
        BadCache::Expanding => of(stream::repeat(bytes)),
        _ => whole(bytes),
    }
}

pub(super) fn whole(bytes: Bytes) -> Body {
    of(stream::iter([bytes]))
}

pub(super) fn dawdle(bytes: impl Stream<Item = Bytes> + Send + 'static) -> Body {
    slowly(bytes, DAWDLE_BYTES)
}

/// `bytes` with a false bit in the middle.
pub(super) fn corrupt(bytes: &[u8]) -> Bytes {
    let mut copy = bytes.to_vec();
    if let Some(middle) = copy.get_mut(bytes.len() / 2) {
        *middle ^= 1;
    }
    copy.into()
}

/// Sends `piece_bytes` at a time, with a pause after each piece.
fn slowly(bytes: impl Stream<Item = Bytes> + Send + 'static, piece_bytes: usize) -> Body {
    let pieces = bytes.flat_map(move |mut rest| {
        stream::iter(std::iter::from_fn(move || {
            (!rest.is_empty()).then(|| rest.split_to(piece_bytes.min(rest.len())))
        }))
    });
    let paced = stream::unfold(
        (pieces.boxed(), Duration::ZERO),
        move |(mut pieces, pause)| async move {
            tokio::time::sleep(pause).await;
            let piece = pieces.next().await?;
            let pause = PAUSE.mul_f64(piece.len() as f64 / piece_bytes as f64);
            Some((piece, (pieces, pause)))
        },
    );
    of(paced)
}

fn of(pieces: impl Stream<Item = Bytes> + Send + 'static) -> Body {
    StreamBody::new(pieces.map(|piece| Ok(Frame::data(piece))).boxed())
}
