//! Sends a long reply in parts, so that one which nobody reads costs no more memory than a short one.
//!
//! Only a few are kept whole, and the range of addresses that has the most gives way first. Any other is made again when
//! its reader wants more. So no asker waits for another to read.

use std::collections::VecDeque;
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};

use bytes::Bytes;
use futures_util::stream::{Stream, try_unfold};
use lanternway_format::Digest;
use lanternway_net::accept::heaviest_first;

use crate::locked;

/// Twice a page of the default size. Every connection may have so much unsent.
pub const PART_BYTES: usize = 768 << 10;
const WHOLE_REPLIES: usize = 32;

/// A reply's body.
pub struct Made {
    pub bytes: Bytes,
    /// That of a long one.
    digest: Option<Digest>,
}

/// The long replies that are kept whole, the latest read first.
#[derive(Default)]
pub struct LongReplies(Mutex<VecDeque<(IpAddr, Weak<Whole>)>>);

type Whole = Mutex<Option<Bytes>>;

struct Sending<F> {
    replies: Arc<LongReplies>,
    asker: IpAddr,
    whole: Arc<Whole>,
    digest: Option<Digest>,
    length: usize,
    sent: usize,
    make_again: F,
}

impl Made {
    /// Takes milliseconds.
    pub fn new(bytes: Bytes) -> Self {
        let digest = (bytes.len() > PART_BYTES).then(|| Digest::of(&bytes));
        Self { bytes, digest }
    }

    pub fn is_long(&self) -> bool {
        self.digest.is_some()
    }
}

impl LongReplies {
    /// The parts of a long body. They end in an error if it is made again and has changed, as it may once a lost list is back.
    pub fn parts<F: Fn() -> M, M: Future<Output = Option<Made>>>(
        self: &Arc<Self>,
        asker: IpAddr,
        made: Made,
        make_again: F,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<F, M> {
        let sending = Sending {
            replies: self.clone(),
            asker,
            whole: Arc::default(),
            digest: made.digest,
            length: made.bytes.len(),
            sent: 0,
            make_again,
        };
        self.keep(asker, &sending.whole, made.bytes);
        try_unfold(sending, Sending::next_part)
    }

    fn keep(&self, asker: IpAddr, whole: &Arc<Whole>, bytes: Bytes) {
        let (mut kept, new) = (locked(&self.0), Arc::downgrade(whole));
        *locked(whole) = Some(bytes);
        kept.retain(|(_, it)| it.strong_count() > 0 && !it.ptr_eq(&new));
        kept.push_front((asker, new));
        let places = (kept.iter().enumerate()).map(|(place, (asker, _))| (0, *asker, place));
        if kept.len() > WHOLE_REPLIES
            && let Some(place) = heaviest_first(places.collect()).next()
            && let Some(oldest) = kept.remove(place).and_then(|(_, it)| it.upgrade())
        {
            *locked(&oldest) = None;
        }
    }
}

impl<F: Fn() -> M, M: Future<Output = Option<Made>>> Sending<F> {
    async fn next_part(mut self) -> io::Result<Option<(Bytes, Self)>> {
        if self.sent == self.length {
            return Ok(None);
        }
        let kept = locked(&self.whole).clone();
        let bytes = match kept {
            Some(bytes) => bytes,
            None => {
                let made = (self.make_again)().await;
                let same = made.filter(|it| it.digest == self.digest);
                same.ok_or(io::Error::other("the reply has changed"))?.bytes
            }
        };
        // A copy, since a slice would keep the whole in memory.
        let end = self.length.min(self.sent + PART_BYTES);
        let part = Bytes::copy_from_slice(&bytes[self.sent..end]);
        self.sent = end;
        self.replies.keep(self.asker, &self.whole, bytes);
        Ok(Some((part, self)))
    }
}
