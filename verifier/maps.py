"""Reads a map's text and checks key proofs, by docs/formats/parts.md."""

import re
import struct
from base64 import b64decode
from collections import Counter
from dataclasses import dataclass
from hashlib import sha256
from ipaddress import IPv4Address, IPv6Address

from commitments import address, in_map_order, node, parts_line, spell, split, tree_root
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

    def check_proof(self, position: int, proof: bytes) -> tuple[str, ...]:
        """The id, the onion key and any second key, if they are those of the entry at this position."""
        end = 50 + int.from_bytes(proof[48:50])
        if len(proof) < end or (len(proof) - end) % 32 or not 0 <= position < len(self.entries):
            raise ValueError("false key proof")
        path = [proof[at : at + 32] for at in range(end, len(proof), 32)]
        if (
            climb(tree_root([proof[:48] + proof[50:end]]), position, len(self.entries), path)
            != self.root
        ):
            raise ValueError("false key proof")
        second = re.findall(r"\A\nsecond-key (\S{43})(?:\n|\Z)", proof[50:end].decode())
        return spell(proof[:16]), spell(proof[16:48]), *second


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


def spell_address(word: str, kind: type[IPv4Address | IPv6Address]) -> str:
    if word == "-":
        return word
    raw = address(word)
    host, port = kind(raw[1:-2]), int.from_bytes(raw[-2:])
    if isinstance(host, IPv4Address):
        return f"{host}:{port}"
    return f"[::ffff:{host.ipv4_mapped}]:{port}" if host.ipv4_mapped else f"[{host}]:{port}"


def check_spelling(entries: list[str]) -> None:
    """Only values are hashed, and with no lengths. So each must have its one text."""
    lines, ranks = [entry.split("\n")[0].split(" ") for entry in entries], Counter[str]()
    last_first = sorted(lines, key=lambda words: b64decode(words[1] + "=="), reverse=True)
    first_members = {words[9]: words[1] for words in last_first} | {"-": "-"}
    for role, name, key, ipv4, ipv6, _, weight, _, _, family, *_ in lines:
        stand_in = b64decode("unknown+") + address(ipv4).ljust(7, b"\0") + ranks[ipv4].to_bytes(3)
        ranks[ipv4] += 1
        expected = [
            spell(stand_in if role == "relay" else b64decode(name + "==")),
            spell(b64decode(key + "=")),
            spell_address(ipv4, IPv4Address),
            spell_address(ipv6, IPv6Address),
            str(int(weight)),
            first_members[family],
        ]
        if [name, key, ipv4, ipv6, weight, family] != expected or (len(name), len(key)) != (22, 43):
            raise ValueError("misspelt entry")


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
    values = b64decode(root + "="), b64decode(midstate + "==")
    if list(map(spell, values)) != [root, midstate]:
        raise ValueError("misspelt first line")
    return Map(*values, header + "\n", entries)
