//! What a reply is sent from: memory, a [`Text`] or a [`Feed`].

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::{BoxFuture, Either, Ready, ok};

use super::{Feed, Text};

/// Bytes that may have to come from the disk, or from another server.
pub(crate) type Taking = Either<Ready<io::Result<Bytes>>, BoxFuture<'static, io::Result<Bytes>>>;

/// A body, or what is left of one. Cloning is cheap.
#[derive(Clone)]
pub(crate) enum Content {
    Memory(Padded),
    Text(Arc<Text>, Range<usize>),
    /// The last field shows others that the reply hasn't ended.
    Feed(Arc<Feed>, Range<usize>, Arc<()>),
}

impl Content {
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::Text(_, range) | Self::Feed(_, range, _) => range.len(),
        }
    }

    pub(crate) fn slice(&self, part: Range<usize>) -> Self {
        match self {
            Self::Memory(bytes) => Self::Memory(bytes.slice(part)),
            Self::Text(text, Range { start, .. }) => {
                Self::Text(text.clone(), start + part.start..start + part.end)
            }
            Self::Feed(feed, Range { start, .. }, reply) => Self::Feed(
                feed.clone(),
                start + part.start..start + part.end,
                reply.clone(),
            ),
        }
    }

    /// Removes the first `length` bytes, and gives them.
    pub(crate) fn take(&mut self, length: usize) -> Taking {
        match self {
            Self::Memory(bytes) => {
                let first = bytes.read(0..length);
                *bytes = bytes.slice(length..bytes.len());
                Either::Left(ok(first))
            }
            Self::Text(text, range) => {
                let bytes = text.clone().read(range.start..range.start + length);
                range.start += length;
                Either::Right(Box::pin(bytes))
            }
            Self::Feed(feed, range, _) => {
                range.start += length;
                Either::Right(Box::pin(
                    feed.clone().read(range.start - length..range.start),
                ))
            }
        }
    }
}

impl From<Bytes> for Content {
    fn from(bytes: Bytes) -> Self {
        Self::Memory(bytes.into())
    }
}

impl From<Vec<u8>> for Content {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

/// Bytes and then zeros. The zeros are only counted: each asker chooses its own padding, and a
/// padded copy for each would let one address fill the memory.
#[derive(Clone)]
pub(crate) struct Padded {
    /// Two, so that many updates in two steps can share their second.
    pub parts: [Bytes; 2],
    pub zeros: usize,
}

impl Padded {
    pub(super) fn joined(parts: [Bytes; 2]) -> Self {
        Self { parts, zeros: 0 }
    }

    pub(crate) fn len(&self) -> usize {
        self.parts[0].len() + self.parts[1].len() + self.zeros
    }

    pub(crate) fn slice(&self, range: Range<usize>) -> Self {
        let mut offset = 0;
        let parts = self.parts.each_ref().map(|part| {
            let within = |at: usize| at.saturating_sub(offset).min(part.len());
            let slice = part.slice(within(range.start)..within(range.end));
            offset += part.len();
            slice
        });
        let zeros = range.len() - parts[0].len() - parts[1].len();
        Self { parts, zeros }
    }

    /// Spells out a part that is about to be sent.
    pub(crate) fn read(&self, range: Range<usize>) -> Bytes {
        let (length, Self { parts, zeros }) = (range.len(), self.slice(range));
        let whole = parts.iter().find(|it| it.len() == length).cloned();
        whole.unwrap_or_else(|| [&parts[0][..], &parts[1], &vec![0; zeros]].concat().into())
    }
}

impl From<Bytes> for Padded {
    fn from(bytes: Bytes) -> Self {
        Self::joined([bytes, Bytes::new()])
    }
}

impl Text {
    pub(crate) fn into_content(self: Arc<Self>) -> Content {
        let all = 0..self.length;
        Content::Text(self, all)
    }
}
