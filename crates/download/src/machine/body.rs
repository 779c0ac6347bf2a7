//! The body of one reply, as it comes.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use lanternway_net::http::HttpError;
use lanternway_net::wire::MAX_UPDATE_BYTES;

use super::message::Head;
use crate::Offence;

/// A body slower than this counts as silence.
const MIN_LIVE_BYTES_PER_SECOND: u32 = 512;
/// The most memory that a server's word alone makes the client set aside.
const MAX_RESERVED_BYTES: u64 = 256 * 1024;

pub(super) const TOO_LARGE: Offence = Offence::Http(HttpError::TooLarge {
    limit_bytes: MAX_UPDATE_BYTES,
});

/// Every stated length is checked first, since times are reckoned from it, and would overflow.
pub(super) fn is_too_large(head: &Head) -> bool {
    head.length > Some(MAX_UPDATE_BYTES as u64)
}

pub(super) struct Body {
    pub length: Option<u64>,
    pub received_bytes: u64,
    bytes: BytesMut,
}

impl Body {
    pub fn new(length: Option<u64>) -> Self {
        Self {
            length,
            received_bytes: 0,
            bytes: BytesMut::new(),
        }
    }

    pub fn push(
        &mut self,
        bytes: &[u8],
        wire_bytes: usize,
        limit_bytes: usize,
    ) -> Result<(), Offence> {
        let total = self.bytes.len() + bytes.len();
        if self.length.is_some_and(|length| total as u64 > length) {
            return Err(Offence::WrongRange);
        }
        if total > limit_bytes {
            return Err(Offence::Outsized);
        }
        if self.bytes.is_empty() {
            self.bytes
                .reserve(self.length.unwrap_or(0).min(MAX_RESERVED_BYTES) as usize);
        }
        self.bytes.extend_from_slice(bytes);
        self.received_bytes += wire_bytes as u64;
        Ok(())
    }

    pub fn finish(&mut self) -> Result<Bytes, Offence> {
        if self
            .length
            .is_some_and(|length| self.bytes.len() as u64 != length)
        {
            return Err(Offence::WrongRange);
        }
        Ok(std::mem::take(&mut self.bytes).freeze())
    }
}

/// How much longer a link may live for having brought these bytes. So a trickle runs out of time
/// as surely as silence.
pub(super) fn time_earned(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64) / MIN_LIVE_BYTES_PER_SECOND
}
