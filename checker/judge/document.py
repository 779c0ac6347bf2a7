"""As much of docs/formats/document.md as the checks need."""

import hashlib
import re
from base64 import b64decode, b64encode
from dataclasses import dataclass

from .network import Network, is_signed, milliseconds, statement

ENTRY_STARTS = ("relay ", "cache ")
FIRST_ENTRY = re.compile(rb"^(?:relay|cache) ", re.MULTILINE)


class NotADocument(Exception):
    """A client must refuse the file."""


@dataclass(frozen=True)
class Handover:
    epoch: int
    starts: int
    seat: int
    identity: str


@dataclass(frozen=True)
class Header:
    digest: str
    period: int
    height: int
    parent: tuple[int, str] | None
    floors: dict[int, int]
    entry_count: int
    merge: int
    annex: str
    voters: list[int]
    handovers: list[Handover]
    next_handover: Handover | None
    # By seat, the identity keys of the committee that signs it.
    identities: tuple[str, ...]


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
        handovers = [words[1:] for words in lines if words[0] == "handover"]
        return Header(
            digest=hashlib.sha256(body).hexdigest(),
            period=period,
            height=int(values["height"][0]),
            parent=(int(values["parent"][0]), values["parent"][1]) if "parent" in values else None,
            floors={int(words[1]): int(words[2]) for words in lines if words[0] == "key"},
            entry_count=body.count(b"\nrelay ") + body.count(b"\ncache "),
            merge=int(values["merge"][0]),
            annex=values["annex"][0],
            voters=[int(seat) for seat in values["votes"][1:]],
            handovers=[read_handover(words) for words in handovers],
            next_handover=read_handover(values["next-handover"][1:]) if "next-handover" in values else None,
            identities=follow_handovers(network, period, handovers),
        )
    except (ValueError, KeyError, IndexError, OverflowError) as error:
        raise NotADocument(f"its header is malformed: {error!r}") from error


def read_handover(words: list[str]) -> Handover:
    return Handover(epoch=int(words[0]), starts=int(words[1]), seat=int(words[2]), identity=words[4])


def follow_handovers(network: Network, period: int, handovers: list[list[str]]) -> tuple[str, ...]:
    names, identities, last_start = list(network.names), list(network.identity_keys), 0
    for epoch, words in enumerate(handovers, 1):
        handover = read_handover(words)
        if handover.epoch != epoch or not last_start < handover.starts <= period:
            raise NotADocument("it has a hand-over out of turn")
        seats = [int(seat) for seat in words[7::2]]
        if seats != sorted(set(seats)) or len(seats) < network.quorum or min(*seats, handover.seat) < 0:
            raise NotADocument("it has a hand-over with too few approvals")
        subject = hashlib.sha256(" ".join(words[:7]).encode()).hexdigest()
        message = statement("handover", subject, network.identity, handover.starts)
        approvals = zip(seats, words[8::2], strict=True)
        if not all(is_signed(identities[seat], signature, message) for seat, signature in approvals):
            raise NotADocument("it has a hand-over with a bad approval")
        names[handover.seat], identities[handover.seat] = words[3], handover.identity
        last_start = handover.starts
        if len(set(names)) < len(names) or len(set(identities)) < len(identities):
            raise NotADocument("it gives one authority two seats")
    return tuple(identities)


def check_signatures(network: Network, header: Header, block: str) -> None:
    *lines, rest = block.split("\n")
    found = (network.signer(line, header.period, header.digest, header.identities) for line in lines)
    signers = [signer for signer in found if signer]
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
