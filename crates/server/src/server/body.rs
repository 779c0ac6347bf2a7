//! A reply's body, released as the uplink has room.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use prometheus::IntCounter;

use super::connections::Progress;
use super::uplink::Transfer;

pub(super) struct Paced {
    left: Bytes,
    /// `None` if all of it may go at once.
    transfer: Option<Transfer>,
    sent_bytes: Option<IntCounter>,
    progress: Option<Arc<Progress>>,
}

impl Paced {
    pub(super) fn at_once(bytes: Bytes) -> Self {
        Self {
            left: bytes,
            transfer: None,
            sent_bytes: None,
            progress: None,
        }
    }

    pub(super) fn new(bytes: Bytes, transfer: Option<Transfer>, sent_bytes: IntCounter) -> Self {
        Self {
            left: bytes,
            transfer,
            sent_bytes: Some(sent_bytes),
            progress: None,
        }
    }

    /// Has `progress` told when the last bytes are handed over.
    pub(super) fn report_to(&mut self, progress: Arc<Progress>) {
        self.progress = Some(progress);
    }

    /// The bytes that the uplink knows nothing of.
    pub(super) fn unpaced_bytes(&self) -> usize {
        if self.sent_bytes.is_some() {
            0
        } else {
            self.left.len()
        }
    }
}

impl Body for Paced {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Self {
            left,
            transfer,
            sent_bytes,
            ..
        } = self.get_mut();
        if left.is_empty() {
            return Poll::Ready(None);
        }
        let length = match transfer {
            Some(transfer) => ready!(transfer.poll_turn(context, left.len())),
            None => left.len(),
        };
        if let Some(sent_bytes) = sent_bytes {
            sent_bytes.inc_by(length as u64);
        }
        Poll::Ready(Some(Ok(Frame::data(left.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.left.is_empty()
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left.len() as u64)
    }
}

impl Drop for Paced {
    fn drop(&mut self) {
        if let Some(progress) = &self.progress {
            progress.end_reply();
        }
    }
}
