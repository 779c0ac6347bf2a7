//! What an empty cache needs before it can serve, in one body that can be passed on while it arrives.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures_util::future::join_all;
use http::HeaderMap;
use lanternway_format::{Document, Period, limits::entry_bytes};
use lanternway_net::wire;
use tokio::sync::watch;

use super::{Archive, COMMON_LAG};

/// The deltas of a feed may be as long as its snapshot, or else this long.
const SPARE_BYTES: usize = 512 << 10;

/// A snapshot with its annex, and then the deltas that lead to its ancestors. Nobody may have checked it yet, so
/// it is sent only to [those who know that](wire::STARTER).
#[derive(Clone)]
pub(crate) struct Feed {
    pub(crate) head: Head,
    body: Body,
}

#[derive(Clone)]
enum Body {
    Built(Vec<Bytes>),
    Coming(watch::Receiver<BytesMut>),
}

/// What a feed says of itself.
#[derive(Clone)]
pub(crate) struct Head {
    pub(crate) period: Period,
    /// The length of each part.
    pub(crate) parts: Vec<usize>,
    /// The length of the list's body, if an authority or a fallback has stated it.
    pub(crate) list_bytes: Option<u64>,
}

/// A feed that this cache is receiving. It is on offer until this is dropped, which also ends the replies that are
/// waiting for more of it.
pub(crate) struct Offer {
    _feed: Arc<Feed>,
    so_far: watch::Sender<BytesMut>,
}

/// About the length of a document's list or of its annex, whichever is longer. Relays' contacts can make that the annex.
pub(crate) fn longer_text_bytes(document: &Document) -> usize {
    let entries = document.body().entries.iter();
    let annex_bytes = entries.map(|it| entry_bytes(&it.profile).1).sum();
    document.body_bytes().max(annex_bytes)
}

impl Archive {
    pub(crate) fn offer(&self, head: Head) -> Offer {
        let (so_far, receiver) = watch::channel(BytesMut::new());
        let body = Body::Coming(receiver);
        let _feed = Arc::new(Feed { head, body });
        self.shared.index().coming = Arc::downgrade(&_feed);
        Offer { _feed, so_far }
    }

    /// The feed that is on offer, or else one of the documents held.
    pub(crate) async fn feed(&self) -> Option<Feed> {
        if let Some(coming) = self.shared.index().coming.upgrade() {
            return Some(Feed::clone(&coming));
        }
        let text_bytes = longer_text_bytes(&self.newest()?);
        let snapshot = self.after(Period(0))?;
        let parents = (self.chain().into_iter().take(COMMON_LAG)).map_while(|it| self.before(it));
        let items = [snapshot].into_iter().chain(parents);
        let built = join_all(items.map(|item| self.finished(item))).await;
        let snapshot_bytes = built[0].as_ref()?.bytes.len();
        let mut left_bytes = snapshot_bytes + snapshot_bytes.max(SPARE_BYTES);
        let parts = Vec::from_iter(built.into_iter().map_while(|part| {
            let bytes = part?.bytes.clone();
            left_bytes = left_bytes.checked_sub(bytes.len())?;
            Some(bytes)
        }));
        let head = Head {
            period: snapshot.target,
            parts: parts.iter().map(Bytes::len).collect(),
            list_bytes: Some(text_bytes.max(snapshot_bytes) as u64),
        };
        let body = Body::Built(parts);
        Some(Feed { head, body })
    }

    /// Builds the way from a new document to its parent while both are in memory, so that no feed waits for it.
    pub(super) fn prepare_feed(&self, newest: Period) {
        if let Some(item) = self
            .before(newest)
            .filter(|it| self.is_in_memory(it.target))
        {
            self.shared.index().replies.reserve(item);
            self.shared.build(item);
        }
    }

    /// Whether its host is there to serve downloads, as a cache is and an authority isn't.
    pub(crate) fn is_a_caches(&self) -> bool {
        self.shared.index().builds_ahead
    }
}

impl Offer {
    /// `so_far` is all that has come.
    pub(crate) fn grow_to(&self, so_far: &[u8]) {
        (self.so_far).send_modify(|held| held.extend_from_slice(&so_far[held.len()..]));
    }
}

impl Feed {
    /// Waits until these bytes have come.
    pub(super) async fn read(self: Arc<Self>, range: Range<usize>) -> io::Result<Bytes> {
        match &self.body {
            Body::Built(parts) => {
                let (mut bytes, mut start) = (BytesMut::with_capacity(range.len()), 0);
                for part in parts {
                    let within = |offset: usize| offset.saturating_sub(start).min(part.len());
                    bytes.extend_from_slice(&part[within(range.start)..within(range.end)]);
                    start += part.len();
                }
                Ok(bytes.freeze())
            }
            Body::Coming(so_far) => {
                let mut so_far = so_far.clone();
                let held = so_far.wait_for(|held| held.len() >= range.end).await;
                let held = held.map_err(|_| io::ErrorKind::UnexpectedEof)?;
                Ok(Bytes::copy_from_slice(&held[range]))
            }
        }
    }
}

impl Head {
    /// That of a reply of this length. One that names no parts, or wrong ones, is taken for a bare snapshot.
    pub(crate) fn read(headers: &HeaderMap, length: usize) -> Self {
        let named = || {
            let parts = headers.get(wire::PARTS)?.to_str().ok()?.split(',');
            let parts = parts.take(1 + COMMON_LAG).map(|it| it.parse::<u32>().ok());
            let parts = parts
                .map(|it| Some(it? as usize))
                .collect::<Option<Vec<_>>>();
            parts.filter(|parts| parts.iter().sum::<usize>() == length)
        };
        Self {
            period: Period(wire::number(headers, &wire::PERIOD).unwrap_or(0)),
            parts: named().unwrap_or_else(|| vec![length]),
            list_bytes: wire::number(headers, &wire::LIST_BYTES),
        }
    }

    pub(crate) fn length(&self) -> usize {
        self.parts.iter().sum()
    }

    pub(crate) fn write(&self, headers: &mut HeaderMap) {
        let parts = Vec::from_iter(self.parts.iter().map(usize::to_string)).join(",");
        headers.insert(wire::PARTS, parts.try_into().expect("digits and commas"));
        headers.insert(wire::PERIOD, self.period.0.into());
        headers.extend(self.list_bytes.map(|it| (wire::LIST_BYTES, it.into())));
    }
}
