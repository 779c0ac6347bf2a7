//! What a reply is sent from: memory, or for a text a file. Texts are four times as long as
//! snapshots and seldom asked for, so in memory they would be a third of a cache's peak.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt as _;
use std::sync::Arc;

use bytes::Bytes;

use super::Padded;

/// A body, or what is left of one. Cloning is cheap.
#[derive(Clone)]
pub(crate) enum Content {
    Memory(Padded),
    File(Arc<File>, Range<usize>),
}

impl Content {
    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Memory(bytes) => bytes.len(),
            Self::File(_, range) => range.len(),
        }
    }

    pub(crate) fn slice(&self, part: Range<usize>) -> Self {
        match self {
            Self::Memory(bytes) => Self::Memory(bytes.slice(part)),
            Self::File(file, Range { start, .. }) => {
                Self::File(file.clone(), start + part.start..start + part.end)
            }
        }
    }

    /// Removes the first `length` bytes, and gives them.
    pub(crate) fn take(&mut self, length: usize) -> io::Result<Bytes> {
        match self {
            Self::Memory(bytes) => {
                let first = bytes.read(0..length);
                *bytes = bytes.slice(length..bytes.len());
                Ok(first)
            }
            Self::File(file, range) => {
                let mut bytes = vec![0; length];
                file.read_exact_at(&mut bytes, range.start as u64)?;
                range.start += length;
                Ok(bytes.into())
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
