//! The two ends of the wire behind one trait, so that each model is written once.
//!
//! A model passes the value it wants to send and goes on with the value it gets back. The [`Encoder`] writes the value
//! and returns it. The [`Decoder`] ignores it, and returns what it read. So when decoding, a model is given a
//! placeholder, and must only branch on what the coder returned.

use std::borrow::Borrow;
use std::num::NonZeroU16;

use constriction::UnwrapInfallible;
use constriction::stream::model::{DecoderModel, EncoderModel, EntropyModel};
use constriction::stream::queue::{DefaultRangeDecoder, DefaultRangeEncoder};
use constriction::stream::{Decode, Encode};

use crate::DecodeError;

/// Probabilities are multiples of 2^-15.
pub(crate) const PRECISION: usize = 15;

/// A probability distribution over small integers.
pub(crate) trait Distribution {
    /// Where `symbol`'s share of 2^15 starts, and how wide it is: never 0.
    fn interval(&self, symbol: u16) -> (u16, u16);
    /// The symbol whose share holds `quantile`.
    fn symbol_at(&self, quantile: u16) -> u16;
}

/// One end of the wire.
pub(crate) trait Coder {
    /// Whether the values passed in are real, and so worth searching for a cheap spelling.
    const ENCODING: bool;

    /// Passes one symbol through the range coder.
    fn symbol(&mut self, distribution: &impl Distribution, value: u16) -> u16;

    /// Passes bytes that no model could shrink, such as a key, around the range coder.
    fn raw<const N: usize>(&mut self, value: &[u8; N]) -> [u8; N];

    /// As [`raw`](Self::raw), for a length that both ends know.
    fn raw_bytes(&mut self, length: usize, value: &[u8]) -> Result<Vec<u8>, DecodeError>;

    /// Fails if anything read so far was missing or impossible. Every loop whose length was read calls this.
    fn check(&self) -> Result<(), DecodeError>;

    /// Counts `bytes` of what is being rebuilt, and fails once they pass the decoder's limit. So a
    /// short delta that would expand to too much is refused before it is written out.
    fn spend(&mut self, _bytes: usize) -> Result<(), DecodeError> {
        Ok(())
    }

    /// Passes the low `count` bits of `value`, each as likely 0 as 1.
    #[inline]
    fn bits(&mut self, count: u32, value: u64) -> u64 {
        let mut result = 0;
        let mut left = count;
        while left > 0 {
            let step = left.min(Uniform::MAX_BITS);
            left -= step;
            let part = (value >> left) as u16 & ((1 << step) - 1);
            result = result << step | u64::from(self.symbol(&Uniform { bits: step }, part));
        }
        result
    }
}

#[derive(Default)]
pub(crate) struct Encoder {
    range: DefaultRangeEncoder,
    raw: Vec<u8>,
}

impl Encoder {
    /// The coded section and the raw section.
    pub(crate) fn finish(self) -> (Vec<u8>, Vec<u8>) {
        let words = self.range.into_compressed().unwrap_infallible();
        (
            words.into_iter().flat_map(u32::to_be_bytes).collect(),
            self.raw,
        )
    }
}

impl Coder for Encoder {
    const ENCODING: bool = true;

    #[inline]
    fn symbol(&mut self, distribution: &impl Distribution, value: u16) -> u16 {
        self.range
            .encode_symbol(value, Adapter(distribution))
            .expect("every symbol has a share");
        value
    }

    fn raw<const N: usize>(&mut self, value: &[u8; N]) -> [u8; N] {
        self.raw.extend_from_slice(value);
        *value
    }

    fn raw_bytes(&mut self, _: usize, value: &[u8]) -> Result<Vec<u8>, DecodeError> {
        self.raw.extend_from_slice(value);
        Ok(value.to_vec())
    }

    fn check(&self) -> Result<(), DecodeError> {
        Ok(())
    }
}

/// Lets models learn from values that both ends know. It chooses as an encoder does, and sends nothing.
pub(crate) struct Rehearsal;

impl Coder for Rehearsal {
    const ENCODING: bool = true;

    #[inline]
    fn symbol(&mut self, _: &impl Distribution, value: u16) -> u16 {
        value
    }

    fn raw<const N: usize>(&mut self, value: &[u8; N]) -> [u8; N] {
        *value
    }

    fn raw_bytes(&mut self, _: usize, value: &[u8]) -> Result<Vec<u8>, DecodeError> {
        Ok(value.to_vec())
    }

    fn check(&self) -> Result<(), DecodeError> {
        Ok(())
    }
}

/// What a [`Decoder`] reads.
#[derive(Clone, Copy)]
pub(crate) struct Sections<'a> {
    pub(crate) coded: &'a [[u8; 4]],
    pub(crate) raw: &'a [u8],
}

pub(crate) struct Decoder<'a> {
    range: DefaultRangeDecoder,
    raw: &'a [u8],
    failure: Option<DecodeError>,
    /// How much more may be rebuilt.
    room_bytes: usize,
}

impl<'a> Decoder<'a> {
    pub(crate) fn new(Sections { coded, raw }: Sections<'a>, room_bytes: usize) -> Self {
        let words: Vec<u32> = coded.iter().copied().map(u32::from_be_bytes).collect();
        Self {
            range: DefaultRangeDecoder::from_compressed(words).unwrap_infallible(),
            raw,
            failure: None,
            room_bytes,
        }
    }

    /// How many raw bytes are still unread.
    pub(crate) fn raw_left(&self) -> usize {
        self.raw.len()
    }

    /// Fails unless both sections were read to their ends.
    pub(crate) fn finish(self) -> Result<(), DecodeError> {
        self.check()?;
        if self.raw.is_empty() && self.range.maybe_exhausted() {
            Ok(())
        } else {
            Err(DecodeError::TrailingBytes)
        }
    }

    #[cold]
    fn fail(&mut self, error: DecodeError) {
        self.failure.get_or_insert(error);
    }
}

impl Coder for Decoder<'_> {
    const ENCODING: bool = false;

    #[inline]
    fn spend(&mut self, bytes: usize) -> Result<(), DecodeError> {
        let left = self.room_bytes.checked_sub(bytes);
        self.room_bytes = left.ok_or(DecodeError::DocumentTooLarge)?;
        Ok(())
    }

    #[inline]
    fn symbol(&mut self, distribution: &impl Distribution, _: u16) -> u16 {
        self.range
            .decode_symbol(Adapter(distribution))
            .unwrap_or_else(|_| {
                self.fail(DecodeError::Invalid("range coder state"));
                0
            })
    }

    #[inline]
    fn raw<const N: usize>(&mut self, _: &[u8; N]) -> [u8; N] {
        let Some((bytes, rest)) = self.raw.split_first_chunk() else {
            self.fail(DecodeError::Truncated);
            return [0; N];
        };
        self.raw = rest;
        *bytes
    }

    fn raw_bytes(&mut self, length: usize, _: &[u8]) -> Result<Vec<u8>, DecodeError> {
        Ok(self
            .raw
            .split_off(..length)
            .ok_or(DecodeError::Truncated)?
            .to_vec())
    }

    #[inline]
    fn check(&self) -> Result<(), DecodeError> {
        self.failure.clone().map_or(Ok(()), Err)
    }
}

struct Uniform {
    bits: u32,
}

impl Uniform {
    const MAX_BITS: u32 = PRECISION as u32;
}

impl Distribution for Uniform {
    #[inline]
    fn interval(&self, symbol: u16) -> (u16, u16) {
        let shift = Self::MAX_BITS - self.bits;
        (symbol << shift, 1 << shift)
    }

    #[inline]
    fn symbol_at(&self, quantile: u16) -> u16 {
        quantile >> (Self::MAX_BITS - self.bits)
    }
}

/// Presents a [`Distribution`] as the model that `constriction` takes.
struct Adapter<'a, D>(&'a D);

impl<D> EntropyModel<PRECISION> for Adapter<'_, D> {
    type Symbol = u16;
    type Probability = u16;
}

impl<D: Distribution> EncoderModel<PRECISION> for Adapter<'_, D> {
    #[inline]
    fn left_cumulative_and_probability(
        &self,
        symbol: impl Borrow<u16>,
    ) -> Option<(u16, NonZeroU16)> {
        let (start, width) = self.0.interval(*symbol.borrow());
        Some((start, NonZeroU16::new(width)?))
    }
}

impl<D: Distribution> DecoderModel<PRECISION> for Adapter<'_, D> {
    #[inline]
    fn quantile_function(&self, quantile: u16) -> (u16, u16, NonZeroU16) {
        let symbol = self.0.symbol_at(quantile);
        let (start, width) = self.0.interval(symbol);
        (
            symbol,
            start,
            NonZeroU16::new(width).expect("every symbol has a share"),
        )
    }
}
