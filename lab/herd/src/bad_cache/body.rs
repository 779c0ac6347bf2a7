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
/// A corrupt body has a false bit this often, so that no range of it is true.
const FALSE_BIT_EVERY_BYTES: usize = 1000;

/// What a dawdling cache announces.
pub(super) static FILLER: [u8; 2 << 20] = [0; 2 << 20];

pub(super) type Body = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

/// `bytes`, delivered as a cache that is bad in this way does.
pub(super) fn deliver(bytes: Bytes, how: BadCache) -> Body {
    let half = bytes.len() / 2;
    match how {
        // Hyper closes a connection whose body ends short of its stated length.
        BadCache::Truncated => slowly(stream::iter([bytes.slice(..half)]), half.max(1)),
        BadCache::Expanding => of(stream::repeat(bytes)),
        _ => paced(stream::iter([bytes]), how),
    }
}

pub(super) fn whole(bytes: Bytes) -> Body {
    of(stream::iter([bytes]))
}

/// At the pace of a cache that is bad in this way, if it has one.
pub(super) fn paced(bytes: impl Stream<Item = Bytes> + Send + 'static, how: BadCache) -> Body {
    match how.bytes_per_s() {
        Some(rate) => slowly(bytes, (f64::from(rate) * PAUSE.as_secs_f64()) as usize),
        None => of(bytes),
    }
}

/// `bytes` with a false bit in the middle.
pub(super) fn corrupt(bytes: &[u8]) -> Bytes {
    let mut copy = bytes.to_vec();
    if let Some(middle) = copy.get_mut(bytes.len() / 2) {
        *middle ^= 1;
    }
    copy.into()
}

/// `bytes` with a false bit in every part.
pub(super) fn corrupt_throughout(bytes: &[u8]) -> Bytes {
    bytes
        .chunks(FALSE_BIT_EVERY_BYTES)
        .flat_map(corrupt)
        .collect()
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
