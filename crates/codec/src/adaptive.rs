//! Distributions that learn from what they code: a bit, one of 16 symbols, a number, a 16-bit word.

use lanternway_format::limits::MAX_LINE_BYTES;
use wide::i16x16;

use crate::{
    DecodeError,
    coder::{Coder, Distribution, PRECISION},
};

const TOTAL: u16 = 1 << PRECISION;

/// How many observations a distribution averages over, at most.
const MEMORY: u8 = 255;

/// The weight of the next observation after `n` earlier ones, in 2^-16: 1 / (n + 3).
const RATES: [i16; MEMORY as usize + 1] = {
    let mut rates = [0; MEMORY as usize + 1];
    let mut seen = 0;
    while seen < rates.len() {
        rates[seen] = (65_536 / (seen + 3)) as i16;
        seen += 1;
    }
    rates
};

/// A yes or no.
#[derive(Clone, Copy)]
pub(crate) struct Bit {
    /// The chance of a no, in 2^-31. The extra precision lets a rare event get rare enough to cost nothing.
    no: i32,
    seen: u8,
}

impl Bit {
    pub(crate) const NEW: Self = Self {
        no: 1 << 30,
        seen: 0,
    };

    /// Expects a yes once in `times`, as firmly as if it had seen `seen` answers.
    pub(crate) const fn rarely(times: i32, seen: u8) -> Self {
        Self {
            no: i32::MAX - i32::MAX / times,
            seen,
        }
    }

    #[inline]
    pub(crate) fn code(&mut self, coder: &mut impl Coder, value: bool) -> bool {
        let value = coder.symbol(self, u16::from(value)) == 1;
        let target = if value { 0 } else { i32::MAX };
        self.no +=
            ((i64::from(target - self.no) * i64::from(RATES[usize::from(self.seen)])) >> 16) as i32;
        self.seen = self.seen.saturating_add(1);
        value
    }

    #[inline]
    fn split(&self) -> u16 {
        ((self.no >> 16) as u16).max(1)
    }
}

impl Distribution for Bit {
    #[inline]
    fn interval(&self, symbol: u16) -> (u16, u16) {
        let split = self.split();
        std::hint::select_unpredictable(symbol == 0, (0, split), (split, TOTAL - split))
    }

    #[inline]
    fn symbol_at(&self, quantile: u16) -> u16 {
        u16::from(quantile >= self.split())
    }
}

/// One of 16 symbols. All 16 shares fit one vector, so finding and learning take no branches.
#[derive(Clone, Copy)]
pub(crate) struct Nibble {
    /// `last[s]` is the last quantile of symbol `s`. It rises strictly, so no share is empty.
    last: [i16; 16],
    seen: u8,
}

/// What `last` would be if symbol `s` were certain.
const CERTAIN: [[i16; 16]; 16] = {
    let mut rows = [[0; 16]; 16];
    let mut cell = 0;
    while cell < 256 {
        let (symbol, index) = (cell / 16, cell % 16);
        rows[symbol][index] = index as i16 + if index < symbol { 0 } else { i16::MAX - 15 };
        cell += 1;
    }
    rows
};

impl Nibble {
    pub(crate) const NEW: Self = {
        let mut last = [0; 16];
        let mut symbol = 0;
        while symbol < 16 {
            last[symbol] = ((symbol + 1) * 2048 - 1) as i16;
            symbol += 1;
        }
        Self { last, seen: 0 }
    };

    /// Expects each symbol in proportion to its weight, as firmly as if it had seen `seen` symbols.
    pub(crate) fn expecting(weights: [u16; 16], seen: u8) -> Self {
        let (total, mut sum) = (weights.map(i32::from).iter().sum::<i32>(), 0);
        let last = std::array::from_fn(|symbol| {
            sum += i32::from(weights[symbol]);
            (symbol as i32 + sum * i32::from(i16::MAX - 15) / total) as i16
        });
        Self { last, seen }
    }

    /// Codes the low four bits of `value`.
    #[inline(always)]
    pub(crate) fn code(&mut self, coder: &mut impl Coder, value: usize) -> usize {
        let value = usize::from(coder.symbol(self, value as u16 & 15)) & 15;
        let (last, rate) = (
            i16x16::from_array(self.last),
            i16x16::splat(RATES[usize::from(self.seen)]),
        );
        self.last =
            (last + (i16x16::from_array(CERTAIN[value]) - last).mul_keep_high(rate)).to_array();
        self.seen = self.seen.saturating_add(1);
        value
    }
}

impl Distribution for Nibble {
    #[inline]
    fn interval(&self, symbol: u16) -> (u16, u16) {
        let symbol = usize::from(symbol) & 15;
        // For symbol 0 the index wraps to symbol 15, which ends at `TOTAL - 1`, so the start wraps to 0.
        let start = (self.last[(symbol + 15) & 15] as u16 + 1) % TOTAL;
        (start, self.last[symbol] as u16 + 1 - start)
    }

    #[inline]
    fn symbol_at(&self, quantile: u16) -> u16 {
        // Only a comparison's result may be given to `to_bitmask`: on ARM it reads more than the signs.
        let before = i16x16::from_array(self.last).simd_lt(i16x16::splat(quantile as i16));
        before.to_bitmask().trailing_ones() as u16
    }
}

/// Any `u64`, cheap when it is about as large as the earlier ones: its length in bits, then its bits.
#[derive(Clone)]
pub(crate) struct Number {
    /// The length is a sum of nibbles, which goes on while they are 15.
    length: [Nibble; 5],
}

impl Number {
    pub(crate) const NEW: Self = Self {
        length: [Nibble::NEW; 5],
    };

    #[inline]
    pub(crate) fn code(&mut self, coder: &mut impl Coder, value: u64) -> u64 {
        let wanted = (u64::BITS - value.leading_zeros()) as usize;
        let mut length = 0;
        for nibble in &mut self.length {
            let step = nibble.code(coder, wanted.saturating_sub(length).min(15));
            length += step;
            if step < 15 {
                break;
            }
        }
        if length < 2 {
            return length as u64;
        }
        let rest = length.min(64) as u32 - 1;
        1 << rest | coder.bits(rest, value)
    }

    /// Codes the length of up to a line and its end, and passes its bytes as they are.
    pub(crate) fn code_bytes(
        &mut self,
        coder: &mut impl Coder,
        bytes: &[u8],
    ) -> Result<Vec<u8>, DecodeError> {
        let length = self.code(coder, bytes.len() as u64);
        if length > MAX_LINE_BYTES as u64 + 1 {
            return Err(DecodeError::Invalid("length of a line"));
        }
        coder.raw_bytes(length as usize, bytes)
    }

    /// As [`code_bytes`](Self::code_bytes), for text.
    pub(crate) fn code_text(
        &mut self,
        coder: &mut impl Coder,
        text: &str,
    ) -> Result<String, DecodeError> {
        String::from_utf8(self.code_bytes(coder, text.as_bytes())?)
            .map_err(|_| DecodeError::Invalid("text"))
    }

    /// Codes `value` by its distance from `guess`, in either direction.
    #[inline]
    pub(crate) fn code_near(&mut self, coder: &mut impl Coder, guess: u64, value: u64) -> u64 {
        let distance = value.wrapping_sub(guess) as i64;
        let folded = self.code(coder, (distance << 1 ^ distance >> 63) as u64);
        guess.wrapping_add(folded >> 1 ^ (folded & 1).wrapping_neg())
    }
}

/// 16-bit words of which some recur, such as ports: each nibble is predicted from the context and those before it.
pub(crate) struct Words {
    slots: Vec<Nibble>,
    slot_bits: u32,
}

impl Words {
    /// Contexts are hashed into 2^`slot_bits` distributions.
    pub(crate) fn new(slot_bits: u32) -> Self {
        Self {
            slots: vec![Nibble::NEW; 1 << slot_bits],
            slot_bits,
        }
    }

    /// Codes the low `nibbles` nibbles of `value`.
    #[inline]
    pub(crate) fn code(
        &mut self,
        coder: &mut impl Coder,
        context: u16,
        nibbles: u32,
        value: u16,
    ) -> u16 {
        let mut path = 1;
        for index in (0..nibbles).rev() {
            let slot = (u32::from(context) << 16 | path).wrapping_mul(0x9E37_79B1)
                >> (32 - self.slot_bits);
            path = path << 4
                | self.slots[slot as usize].code(coder, usize::from(value >> (4 * index))) as u32;
        }
        (path ^ 1 << (4 * nibbles)) as u16
    }
}
