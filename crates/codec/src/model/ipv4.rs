//! IPv4 addresses, as the gap from the neighbour's, and their ports.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::Likeness;
use crate::{
    adaptive::{Bit, Nibble, Number, Words},
    coder::Coder,
};

/// The ports that most relays use.
const COMMON_PORTS: [u16; 8] = [9001, 443, 9000, 80, 8443, 8080, 9002, 9003];

/// Operators number the ports of one host in these steps.
const STEPS: [u16; 3] = [0, 1, 100];

/// In place of a guess: the port is spelled out.
const OTHER: usize = 15;

pub(crate) struct Model {
    present: Bit,
    /// By the size of the last gap, since relays come in clusters.
    gap: [Number; 3],
    last_gap: usize,
    guess: [Nibble; Likeness::COUNT],
    /// By the like entry's port: the port that last followed it and had to be spelled out.
    successors: [u16; 251],
    port: Words,
}

impl Model {
    pub(crate) fn new() -> Self {
        Self {
            present: Bit::NEW,
            gap: [Number::NEW; 3],
            last_gap: 0,
            guess: [Nibble::NEW; Likeness::COUNT],
            successors: [0; 251],
            port: Words::new(11),
        }
    }

    pub(crate) fn code_ip(
        &mut self,
        coder: &mut impl Coder,
        before: Option<SocketAddrV4>,
        new: Option<SocketAddrV4>,
    ) -> Option<Ipv4Addr> {
        if !self.present.code(coder, new.is_some()) {
            return None;
        }
        let [before, new] =
            [before, new].map(|address| address.map_or(0, |address| address.ip().to_bits()));
        let gap = self.gap[self.last_gap].code(coder, new.wrapping_sub(before).into()) as u32;
        self.last_gap = usize::from(gap > 0) + usize::from(gap > 16);
        Some(Ipv4Addr::from_bits(before.wrapping_add(gap)))
    }

    /// Completes the address that [`code_ip`](Self::code_ip) gave, if it gave one.
    pub(crate) fn code_port<C: Coder>(
        &mut self,
        coder: &mut C,
        ip: Option<Ipv4Addr>,
        likeness: Likeness,
        like: Option<SocketAddrV4>,
        new: Option<SocketAddrV4>,
    ) -> Option<SocketAddrV4> {
        let ip = ip?;
        let [like, new] = [like, new].map(|address| address.map_or(0, |address| address.port()));
        let successor = &mut self.successors[usize::from(like) % 251];
        let guess = |number: usize| match number {
            ..8 => Some(COMMON_PORTS[number]),
            8..11 => Some(like.wrapping_add(STEPS[number - 8])),
            11 => Some(*successor),
            _ => None,
        };
        // If the two relays are unrelated, equal ports are more likely a popular port than a copy.
        let first = if matches!(likeness, Likeness::Nothing | Likeness::Provider) {
            0
        } else {
            8
        };
        let number = (first..12)
            .chain(0..first)
            .find(|number| C::ENCODING && guess(*number) == Some(new));
        let port = guess(self.guess[likeness as usize].code(coder, number.unwrap_or(OTHER)))
            .unwrap_or_else(|| {
                *successor = self.port.code(coder, 0, 4, new);
                *successor
            });
        Some(SocketAddrV4::new(ip, port))
    }
}
