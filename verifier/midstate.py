"""Finishes a SHA-256 from its midstate, which `hashlib` can't. It follows FIPS 180-4."""

import struct
from decimal import Decimal

MASK = 2**32 - 1
PRIMES = [n for n in range(2, 312) if all(n % d for d in range(2, n))]
ROUND_CONSTANTS = [int(Decimal(prime) ** (Decimal(1) / 3) % 1 * 2**32) for prime in PRIMES]


def turn(word: int, bits: int) -> int:
    return (word >> bits | word << 32 - bits) & MASK


def compress(state: list[int], block: bytes) -> list[int]:
    w = list(struct.unpack(">16I", block))
    while len(w) < 64:
        s0 = turn(w[-15], 7) ^ turn(w[-15], 18) ^ w[-15] >> 3
        s1 = turn(w[-2], 17) ^ turn(w[-2], 19) ^ w[-2] >> 10
        w.append(w[-16] + s0 + w[-7] + s1 & MASK)
    a, b, c, d, e, f, g, h = state
    for constant, word in zip(ROUND_CONSTANTS, w, strict=True):
        t1 = h + (turn(e, 6) ^ turn(e, 11) ^ turn(e, 25)) + (e & f ^ ~e & g) + constant + word
        t2 = (turn(a, 2) ^ turn(a, 13) ^ turn(a, 22)) + (a & b ^ a & c ^ b & c)
        a, b, c, d, e, f, g, h = t1 + t2 & MASK, a, b, c, d + t1 & MASK, e, f, g
    return [old + new & MASK for old, new in zip(state, (a, b, c, d, e, f, g, h), strict=True)]


def finish(midstate: bytes, end: bytes) -> bytes:
    """The digest of the text that the midstate has taken in, followed by `end`."""
    length = int.from_bytes(midstate[:4])
    if len(midstate) != 36 + length % 64:
        raise ValueError("misshapen midstate")
    state, tail = list(struct.unpack(">8I", midstate[4:36])), midstate[36:] + end + b"\x80"
    tail += bytes(-(len(tail) + 8) % 64) + (8 * (length + len(end))).to_bytes(8)
    for at in range(0, len(tail), 64):
        state = compress(state, tail[at : at + 64])
    return struct.pack(">8I", *state)
