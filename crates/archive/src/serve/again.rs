//! Makes a long reply [again](super::parts) as it was, though a new list has come.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use http::Response;

use super::parts::PART_BYTES;
use crate::follow::Shared;

/// Gives a reply's body once more. One that depends on the newest list has this among its extensions.
#[derive(Clone)]
pub struct Again(Arc<Make>);

type Make = dyn Fn(&Shared) -> Option<Vec<u8>> + Send + Sync;

impl Again {
    /// What `make` holds stays in memory for as long as the reader takes, so it must be small.
    pub fn by(make: impl Fn(&Shared) -> Option<Vec<u8>> + Send + Sync + 'static) -> Self {
        Self(Arc::new(make))
    }

    /// For the answer to a query, since the index can't go back. A page has so few changes that it packs into less than a part.
    pub fn packed(body: &[u8]) -> Option<Self> {
        let packed = (body.len() > PART_BYTES).then(|| zstd::encode_all(body, 1).ok())??;
        let fits = packed.len() <= PART_BYTES;
        fits.then(|| Self::by(move |_| zstd::decode_all(&packed[..]).ok()))
    }
}

/// The work of one request. Each later call gives the first one's body, as far as it can.
pub fn repeatable(
    shared: Arc<Shared>,
    answer: impl FnOnce(&Shared) -> Response<Bytes> + Clone,
) -> impl FnOnce() -> Response<Bytes> + Clone {
    let again = Arc::new(OnceLock::new());
    move || {
        if let Some(Again(make)) = again.get() {
            return Response::new(make(&shared).unwrap_or_default().into());
        }
        let mut reply = answer(&shared);
        if let Some(given) = reply.extensions_mut().remove() {
            again.get_or_init(|| given);
        }
        reply
    }
}
