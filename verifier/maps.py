"""Reads a map's text and checks key proofs, by docs/formats/parts.md."""

import re
import struct
from base64 import b64decode
from dataclasses import dataclass
from hashlib import sha256

from commitments import in_map_order, node, parts_line, spell, split, tree_root
from midstate import finish

FIRST_WORD = "lanternway-map"
NO_KEY = spell(b"no key: ask this relay for proof")


@dataclass(frozen=True)
class Map:
    root: bytes
    midstate: bytes
    header: str
    entries: list[str]

    def digest(self) -> bytes:
        """That of the document which commits to it."""
        try:
            the_map, _ = split(self.entries)
        except struct.error as error:
            raise ValueError("oversized number") from error
        line = parts_line([sha256(self.header.encode()).digest(), sha256(the_map).digest(), self.root])
        return finish(self.midstate, f"\n{line}\n".encode())

    def check_proof(self, position: int, proof: bytes) -> tuple[str, str]:
        """The id and the onion key, if they are those of the entry at this position."""
        end = 50 + int.from_bytes(proof[48:50])
        if len(proof) < end or (len(proof) - end) % 32 or not 0 <= position < len(self.entries):
            raise ValueError("false key proof")
        path = [proof[at : at + 32] for at in range(end, len(proof), 32)]
        if (
            climb(tree_root([proof[:48] + proof[50:end]]), position, len(self.entries), path)
            != self.root
        ):
            raise ValueError("false key proof")
        return spell(proof[:16]), spell(proof[16:48])


def climb(leaf: bytes, position: int, count: int, path: list[bytes]) -> bytes:
    """RFC 6962, section 2.1.1."""
    if (count == 1) != (not path):
        raise ValueError("false key proof")
    if count == 1:
        return leaf
    half = 1 << (count - 1).bit_length() - 1
    if position < half:
        return node(climb(leaf, position, half, path[:-1]), path[-1])
    return node(path[-1], climb(leaf, position - half, count - half, path[:-1]))


def read_map(body: str) -> Map:
    """Refuses what no signature covers, and a reader might believe."""
    first, rest = body.removesuffix("\n").split("\n", 1)
    word, root, midstate = first.split(" ")
    header, *entries = re.split(r"\n(?=relay |cache )", rest)
    bare = re.compile(rf"relay unknown\+\S+ {re.escape(NO_KEY)} .*")
    if word != FIRST_WORD or not all(it.startswith("cache ") or bare.fullmatch(it) for it in entries):
        raise ValueError("a map with relays' keys")
    if entries != in_map_order(entries):
        raise ValueError("entries out of order")
    return Map(b64decode(root + "="), b64decode(midstate + "=="), header + "\n", entries)
