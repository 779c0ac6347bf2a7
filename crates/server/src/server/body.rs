//! A reply's body, released as the uplink has room.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::{Body, Frame, SizeHint};
use lanternway_net::seal::ReplyWriter;
use prometheus::IntCounter;
use tokio::time::{Sleep, sleep};

use super::old_texts::Slot;
use super::progress::Progress;
use super::uplink::Transfer;
use crate::archive::{Content, Taking};

/// Longer than most round trips.
const RESET_WAIT: Duration = Duration::from_millis(400);

pub(super) struct Paced {
    /// What goes without a turn of its own.
    ready: Bytes,
    /// What waits for turns, and is then sealed if there is a `writer`.
    left: Content,
    /// What has been taken from that, and the most of it that may go at once.
    taking: Option<(Taking, usize)>,
    writer: Option<ReplyWriter>,
    transfer: Option<Transfer>,
    sent_bytes: Option<IntCounter>,
    progress: Option<Arc<Progress>>,
    /// If it is part of a snapshot: where it ends in that.
    pub(super) snapshot_end: Option<usize>,
    /// Held until the body has gone.
    pub(super) slot: Option<Arc<Slot>>,
    /// Runs while a peer that has closed its side is tested for having hung up.
    reset_wait: Option<Pin<Box<Sleep>>>,
}

impl Paced {
    pub(super) fn at_once(bytes: Bytes) -> Self {
        Self {
            ready: bytes,
            left: Bytes::new().into(),
            taking: None,
            snapshot_end: None,
            slot: None,
            writer: None,
            transfer: None,
            sent_bytes: None,
            progress: None,
            reset_wait: None,
        }
    }

    /// Without a `transfer`, the body has had its turn.
    pub(super) fn new(
        bytes: impl Into<Content>,
        transfer: Option<Transfer>,
        sent_bytes: IntCounter,
    ) -> Self {
        let mut body = Self::at_once(Bytes::new());
        (body.left, body.transfer, body.sent_bytes) = (bytes.into(), transfer, Some(sent_bytes));
        body
    }

    /// Sends `start` at once, and seals the rest as its turns come.
    pub(super) fn sealed(mut self, (start, writer): (Vec<u8>, ReplyWriter)) -> Self {
        (self.ready, self.writer) = (start.into(), Some(writer));
        self
    }

    /// Has `progress` told when the last bytes are handed over.
    pub(super) fn report_to(&mut self, progress: Arc<Progress>) {
        self.progress = Some(progress);
    }

    /// The place at which the body waits, if it has yet to.
    pub(super) fn place(&self) -> Option<&Transfer> {
        self.transfer.as_ref()
    }

    /// The bytes that the uplink knows nothing of.
    pub(super) fn unpaced_bytes(&self) -> usize {
        self.ready.len()
    }

    /// A client that finds a shorter queue hangs up, which looks the same as closing one side and
    /// reading on. So the reply leaves the queue, and one byte goes to see if it draws a reset.
    fn test_for_hang_up(&mut self) {
        if (self.progress.as_ref()).is_some_and(|it| it.has_input_ended())
            && self.reset_wait.is_none()
            && self.transfer.as_mut().is_some_and(Transfer::step_aside)
        {
            self.reset_wait = Some(Box::pin(sleep(RESET_WAIT)));
            self.taking = Some((self.take(1), 1));
        }
    }

    /// The next `length` bytes or, if they are to be sealed, the whole records that hold them.
    fn take(&mut self, length: usize) -> Taking {
        let length = match self.writer {
            Some(_) => length.next_multiple_of(lanternway_net::seal::RECORD_BYTES),
            None => length,
        };
        self.left.take(length.min(self.left.len()))
    }

    /// Gives what was taken, once that has come.
    fn poll_taken(&mut self, context: &mut Context<'_>) -> Poll<Option<io::Result<Bytes>>> {
        let Some((taking, most)) = &mut self.taking else {
            return Poll::Pending;
        };
        let (bytes, most) = (ready!(Pin::new(taking).poll(context)), *most);
        self.taking = None;
        let mut bytes = bytes?;
        if let Some(sent_bytes) = &self.sent_bytes {
            sent_bytes.inc_by(bytes.len() as u64);
        }
        if let Some(writer) = &mut self.writer {
            let mut sealed = Vec::new();
            writer.append(&bytes, &mut sealed);
            bytes = sealed.into();
        }
        self.ready = bytes.split_off(most.min(bytes.len()));
        Poll::Ready(Some(Ok(bytes)))
    }

    fn poll_bytes(&mut self, context: &mut Context<'_>) -> Poll<Option<io::Result<Bytes>>> {
        if self.taking.is_some() {
            return self.poll_taken(context);
        }
        if let Some(reset_wait) = &mut self.reset_wait {
            ready!(reset_wait.as_mut().poll(context));
            // The byte that went may have been the first of a sealed record, whose rest has had no turn.
            if let Some(transfer) = self.transfer.as_mut().filter(|_| !self.ready.is_empty()) {
                ready!(transfer.poll_turn(context, self.ready.len()));
            }
        }
        if !self.ready.is_empty() {
            return Poll::Ready(Some(Ok(std::mem::take(&mut self.ready))));
        }
        if self.left.len() == 0 {
            return Poll::Ready(None);
        }
        let turn = match &mut self.transfer {
            Some(transfer) => {
                if let Some(end) = self.snapshot_end {
                    transfer.go_to(end - self.left.len());
                }
                transfer.poll_turn(context, self.left.len())
            }
            None => Poll::Ready(self.left.len()),
        };
        match turn {
            Poll::Ready(length) => self.taking = Some((self.take(length), usize::MAX)),
            Poll::Pending => self.test_for_hang_up(),
        }
        self.poll_taken(context)
    }
}

impl Body for Paced {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, io::Error>>> {
        let bytes = ready!(self.get_mut().poll_bytes(context));
        Poll::Ready(bytes.map(|bytes| bytes.map(Frame::data)))
    }

    fn is_end_stream(&self) -> bool {
        self.ready.is_empty() && self.taking.is_none() && self.left.len() == 0
    }

    fn size_hint(&self) -> SizeHint {
        let left_bytes = match self.writer {
            Some(_) => ReplyWriter::sealed_bytes(self.left.len()),
            None => self.left.len(),
        };
        SizeHint::with_exact((self.ready.len() + left_bytes) as u64)
    }
}

impl Drop for Paced {
    fn drop(&mut self) {
        if let Some(progress) = &self.progress {
            if self.is_end_stream()
                && let Some(place) = self.transfer.take()
            {
                progress.keep_place(place);
            }
            if self.is_end_stream() && self.sent_bytes.is_some() {
                progress.note_served();
            }
            progress.end_reply();
        }
    }
}
