"""Checks a document's `parts` line by docs/formats/parts.md, and its `log` line by document.md."""

import re
import struct
from base64 import b64decode, b64encode
from hashlib import sha256
from ipaddress import ip_address


def spell(digest: bytes) -> str:
    return b64encode(digest).decode().rstrip("=")


def node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def tree_root(leaves: list[bytes]) -> bytes:
    """RFC 6962, section 2.1."""
    if len(leaves) < 2:
        return sha256(b"".join(b"\0" + leaf for leaf in leaves)).digest()
    half = 1 << (len(leaves) - 1).bit_length() - 1
    return node(tree_root(leaves[:half]), tree_root(leaves[half:]))


def address(word: str) -> bytes:
    if word == "-":
        return b"\0"
    host, port = word.rsplit(":", 1)
    return b"\1" + ip_address(host.strip("[]")).packed + int(port).to_bytes(2)


def counted(items: list[bytes]) -> bytes:
    return len(items).to_bytes(4) + b"".join(items)


def sized(items: list[bytes]) -> list[bytes]:
    return [len(item).to_bytes(4) + item for item in items]


def in_map_order(entries: list[str]) -> list[str]:
    return sorted(entries, key=lambda entry: [address(word) for word in entry.split(" ")[3:5]])


def split(entries: list[str]) -> tuple[bytes, list[bytes]]:
    """The map's bytes and the key tree's leaves, given each entry's lines in map order."""
    records, leaves, cache_leaves = [], [], []
    families, traits = {"-": 0}, dict[bytes, int]()
    for entry in entries:
        line = entry.split("\n")[0]
        role, name, key, ipv4, ipv6, flags, weight, version, policy, family, *words = line.split(" ")
        kind = traits.setdefault(" ".join([role, flags, version, policy, *words]).encode(), len(traits))
        numbers = struct.pack(">III", int(weight), families.setdefault(family, len(families)), kind)
        records.append(address(ipv4) + address(ipv6) + numbers)
        leaves.append(b64decode(name + "==") + b64decode(key + "=") + entry[len(line) :].encode())
        if role == "cache":
            cache_leaves.append(leaves[-1])
    return counted(records) + counted(sized(list(traits))) + counted(sized(cache_leaves)), leaves


def parts(start: str) -> list[bytes]:
    """HEADER, MAP and KEYS, given a body up to the line feed before its `parts` line."""
    header, *entries = re.split(r"\n(?=relay |cache )", start)
    header = re.sub(r"(?m)^(votes|annex) \w+", r"\1 " + "0" * 64, header) + "\n"
    the_map, leaves = split(in_map_order(entries))
    return [sha256(header.encode()).digest(), sha256(the_map).digest(), tree_root(leaves)]


def parts_line(hashes: list[bytes]) -> str:
    return "parts " + spell(sha256(b"".join([b"lanternway parts v1\n", *hashes])).digest())


def check_parts(body: str) -> None:
    start, last = body[:-1].rsplit("\n", 1)
    if last.split(" ")[0] != "parts":
        return
    if last != parts_line(parts(start)):
        raise ValueError("false parts line")


def values(keyword: str, text: str) -> list[str]:
    return re.findall(rf"(?m)^{keyword} (.*)$", text)


def fold(nodes: list[bytes]) -> bytes:
    """The root of a tree, given its frontier, or that of the tree before and the new leaf's hash."""
    return node(nodes[0], fold(nodes[1:])) if len(nodes) > 1 else nodes[0] if nodes else tree_root([])


def frontier(document: str, annex: str) -> tuple[int, list[bytes]]:
    """The log's size and the annex's nodes. A document without a log has an empty one."""
    for log in values("log", document):
        return int(log.split(" ")[0]), [b64decode(word + "=") for word in values("log-node", annex)]
    return 0, []


def check_frontier(document: str, annex: str) -> None:
    size, nodes = frontier(document, annex)
    if len(nodes) != size.bit_count() or values("log", document) not in (
        [],
        [f"{size} {spell(fold(nodes))}"],
    ):
        raise ValueError("false frontier")


def check_log(document: str, leaf: bytes, parent: str, parent_annex: str) -> None:
    """Any log of the document's must be the parent's, with the parent's leaf added."""
    size, nodes = frontier(parent, parent_annex)
    if values("log", document) not in ([], [f"{size + 1} {spell(fold([*nodes, tree_root([leaf])]))}"]):
        raise ValueError("false log line")


def final_leaves(document: str, log: str) -> dict[int, str]:
    """The digest of each final ancestor, by period, given leaves that begin with the document's log."""
    if not values("log", document):
        raise ValueError("no log line")
    size, root = values("log", document)[0].split(" ")
    leaves = [line.split() for line in log.splitlines()][: int(size)]
    if spell(tree_root([f"{period} {digest}\n".encode() for period, digest in leaves])) != root:
        raise ValueError("false leaves")
    period, height = (int(values(keyword, document)[0]) for keyword in ("period", "height"))
    if leaves and int(leaves[-1][0]) != period - 1:
        final_height = int((values("final-height", document) or ["0"])[0])
        leaves = leaves[: max(0, final_height + 1 - (height - len(leaves)))]
    return {int(period): digest for period, digest in leaves}


def log_verdict(leaves: dict[int, str], period: int, digest: str) -> str:
    """As docs/audits.md names them."""
    if period in leaves:
        return "logged" if leaves[period] == digest else "contradicted"
    return "later" if period > max(leaves, default=0) else "earlier" if period < min(leaves) else "gap"


def held_verdict(document: str, leaves: dict[int, str], period: int, digest: str) -> str:
    """The same, unless the document calls that period void. Its list would look passed over."""
    for first, last, _ in map(str.split, values("voided", document)):
        if int(first) <= period <= int(last):
            raise ValueError(f"period {period} is void by the document; get the new network file")
    return log_verdict(leaves, period, digest)
