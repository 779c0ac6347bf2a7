//! IPv6 addresses: how many first groups are those of a known address, then the form and digits of each other group.

use std::net::{Ipv6Addr, SocketAddrV4, SocketAddrV6};

use super::Likeness;
use crate::{
    adaptive::{Bit, Nibble, Words},
    coder::Coder,
};

/// Forms 0 to 4 are a group of so many hexadecimal digits. Forms from here on are one of [`guesses`].
const FIRST_GUESS: usize = 5;

/// This group and all after it are the known address's.
const REST_AS_KNOWN: usize = 14;

/// This group and all after it but the last are zero.
const ZEROS: usize = 15;

pub(crate) struct Model {
    present: [[Bit; 2]; Likeness::COUNT],
    second_known: Bit,
    shared: [Nibble; Likeness::COUNT],
    /// By position and by the form before.
    form: [[Nibble; 16]; 8],
    digits: Words,
    same_port: Bit,
}

impl Model {
    pub(crate) fn new() -> Self {
        Self {
            present: [[Bit::NEW; 2]; Likeness::COUNT],
            second_known: Bit::NEW,
            shared: [Nibble::NEW; Likeness::COUNT],
            form: [[Nibble::NEW; 16]; 8],
            digits: Words::new(12),
            same_port: Bit::NEW,
        }
    }

    /// `ipv4` is the entry's own, and the address probably starts as one of `known` does.
    pub(crate) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        likeness: Likeness,
        ipv4: Option<SocketAddrV4>,
        like: Option<SocketAddrV6>,
        known: [Option<SocketAddrV6>; 2],
        new: Option<SocketAddrV6>,
    ) -> Option<SocketAddrV6> {
        if !self.present[likeness as usize][usize::from(like.is_some())].code(coder, new.is_some())
        {
            return None;
        }
        let ip = |address: Option<SocketAddrV6>| {
            address.map_or(Ipv6Addr::UNSPECIFIED, |address| *address.ip())
        };
        let (known, wanted) = (known.map(ip), ip(new));
        let shared =
            known.map(|known| (known.to_bits() ^ wanted.to_bits()).leading_zeros() as usize / 16);
        let choice = usize::from(
            known[0] != known[1] && self.second_known.code(coder, shared[1] >= shared[0]),
        );
        let shared = self.shared[likeness as usize].code(coder, shared[choice]);
        let octets = ipv4.map_or([0; 4], |address| address.ip().octets());
        let groups = self.code_groups(
            coder,
            shared,
            known[choice].segments(),
            octets,
            wanted.segments(),
        );

        let (usual, port) = (
            ipv4.map_or(0, |address| address.port()),
            new.map_or(0, |address| address.port()),
        );
        let port = if self.same_port.code(coder, port == usual) {
            usual
        } else {
            self.digits.code(coder, 1, 4, port)
        };
        Some(SocketAddrV6::new(groups.into(), port, 0, 0))
    }

    fn code_groups<C: Coder>(
        &mut self,
        coder: &mut C,
        shared: usize,
        known: [u16; 8],
        octets: [u8; 4],
        wanted: [u16; 8],
    ) -> [u16; 8] {
        let (mut groups, mut position, mut form) = (known, shared, REST_AS_KNOWN);
        while position < 8 {
            let guesses = guesses(known[position], octets);
            let best = if C::ENCODING {
                best_form(position, &known, &guesses, &wanted)
            } else {
                0
            };
            form = self.form[position][form].code(coder, best);
            match form {
                REST_AS_KNOWN => break,
                ZEROS => {
                    groups[position..7].fill(0);
                    position = position.max(6);
                }
                FIRST_GUESS.. => groups[position] = guesses[form - FIRST_GUESS],
                // Providers' prefixes recur. The rest is mostly random, unless it is short.
                digits => {
                    groups[position] = match (position, digits as u32) {
                        (0, digits) => self.digits.code(coder, 0, digits, wanted[0]),
                        (1, digits) => self.digits.code(
                            coder,
                            groups[0] ^ (digits as u16 * 0x1111),
                            digits,
                            wanted[1],
                        ),
                        (_, digits @ ..3) => self.digits.code(
                            coder,
                            8 * digits as u16 + position as u16,
                            digits,
                            wanted[position],
                        ),
                        (_, digits) => coder.bits(4 * digits, wanted[position].into()) as u16,
                    };
                }
            }
            position += 1;
        }
        groups
    }
}

/// What operators and their tools put in a group: the known address's or the next, or part of the IPv4 address, also
/// with its decimal digits read as hexadecimal ones.
#[inline]
fn guesses(known: u16, octets: [u8; 4]) -> [u16; REST_AS_KNOWN - FIRST_GUESS] {
    let [a, b, c, d] = octets.map(u16::from);
    let decimal = |octet: u16| (octet / 100) << 8 | (octet / 10 % 10) << 4 | (octet % 10);
    [
        known,
        known.wrapping_add(1),
        decimal(d),
        decimal(c),
        decimal(b),
        decimal(a),
        a << 8 | b,
        c << 8 | d,
        d,
    ]
}

fn best_form(position: usize, known: &[u16; 8], guesses: &[u16], wanted: &[u16; 8]) -> usize {
    let digits = (u16::BITS - wanted[position].leading_zeros()).div_ceil(4) as usize;
    if wanted[position..] == known[position..] {
        REST_AS_KNOWN
    } else if position < 7 && wanted[position..7].iter().all(|group| *group == 0) {
        ZEROS
    } else {
        let guess = guesses
            .iter()
            .position(|guess| digits > 0 && *guess == wanted[position]);
        guess.map_or(digits, |guess| FIRST_GUESS + guess)
    }
}
