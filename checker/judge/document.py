"""As much of docs/formats/document.md as the checks need."""

import hashlib
import re
from base64 import b64decode, b64encode
from dataclasses import dataclass

from .network import Network, milliseconds

ENTRY_STARTS = ("relay ", "cache ")
FIRST_ENTRY = re.compile(rb"^(?:relay|cache) ", re.MULTILINE)


class NotADocument(Exception):
    """A client must refuse the file."""


@dataclass(frozen=True)
class Header:
    digest: str
    period: int
    height: int
    parent: tuple[int, str] | None
    floors: dict[int, int]
    entry_count: int
    annex: str


def read_header(network: Network, body: bytes) -> Header:
    first_entry = FIRST_ENTRY.search(body)
    end = first_entry.start() if first_entry else len(body)
    try:
        lines = [line.split(" ") for line in body[:end].decode("ascii").splitlines()]
        values = {words[0]: words[1:] for words in lines}
        period = int(values["period"][0])
        if lines[0] != ["lanternway-directory", "2"] or values["network"] != [network.identity]:
            raise NotADocument("it is of another format or network")
        validity = [milliseconds(values[name][0]) for name in ("valid-after", "valid-until")]
        if validity != [network.valid_after_ms(period), network.valid_after_ms(period + 1)]:
            raise NotADocument("its validity is not that of its period")
        if "handover" in values:
            raise NotADocument("it has a hand-over, which the checker doesn't follow")
        return Header(
            digest=hashlib.sha256(body).hexdigest(),
            period=period,
            height=int(values["height"][0]),
            parent=(int(values["parent"][0]), values["parent"][1]) if "parent" in values else None,
            floors={int(words[1]): int(words[2]) for words in lines if words[0] == "key"},
            entry_count=body.count(b"\nrelay ") + body.count(b"\ncache "),
            annex=values["annex"][0],
        )
    except (ValueError, KeyError, IndexError) as error:
        raise NotADocument(f"its header is malformed: {error!r}") from error


def check_signatures(network: Network, header: Header, block: str) -> None:
    *lines, rest = block.split("\n")
    signers = [signer for line in lines if (signer := network.signer(line, header.period, header.digest))]
    if rest or len(signers) < len(lines):
        raise NotADocument("it has a bad signature line")
    seats = [signer.seat for signer in signers]
    if seats != sorted(set(seats)):
        raise NotADocument("its signatures are repeated or out of order")
    counted = sum(signer.serial >= header.floors.get(signer.seat, 0) for signer in signers)
    if counted < network.quorum:
        raise NotADocument(f"it has {counted} signatures that count")


def read_ids(body: bytes) -> list[str]:
    return [line.split(" ")[1] for line in body.decode("ascii").splitlines() if line.startswith(ENTRY_STARTS)]


def read_entries(body: bytes, annex: bytes) -> dict[str, tuple[int, int | None]]:
    """Each identity's revision, and the height since which it is idle, from the annex that the body names."""
    if f"\nannex {hashlib.sha256(annex).hexdigest()}\n".encode() not in body:
        raise NotADocument("its annex has another digest")
    lines = [line.split(" ") for line in annex.decode("ascii").splitlines() if line.startswith("entry ")]
    if read_ids(body) != [b64encode(b64decode(words[1] + "=")[:16]).decode().rstrip("=") for words in lines]:
        raise NotADocument("its annex has other entries")
    return {words[1]: (int(words[3]), None if words[8] == "-" else int(words[8])) for words in lines}
