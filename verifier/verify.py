"""Would a Lanternway client use this document? Follows docs/formats/document.md."""

import argparse
import hashlib
import sys
import time
import tomllib
from base64 import b64decode, b64encode
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

UNITS = {"s": 1, "m": 60, "h": 3600, "day": 86400}


def require(condition: object, reason: str) -> None:
    if not condition:
        raise ValueError(reason)


def sha256(text: str) -> bytes:
    return hashlib.sha256(text.encode()).digest()


def unbase64(text: str) -> bytes:
    data = b64decode(text + "=" * (-len(text) % 4))
    require(b64encode(data).decode().rstrip("=") == text, "misspelled base64")
    return data


def rfc3339(seconds: int) -> str:
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def check(key: str, signature: str, purpose: str, network: bytes, period: int, text: str) -> None:
    statement = f"lanternway {purpose} v1\n".encode() + network + period.to_bytes(8) + sha256(text)
    try:
        Ed25519PublicKey.from_public_bytes(unbase64(key)).verify(unbase64(signature), statement)
    except InvalidSignature:
        raise ValueError(f"bad {purpose} signature") from None


def seats(words: list[str], size: int) -> list[int]:
    numbers = [seat for seat in range(size) if str(seat) in words]
    require(words == [str(seat) for seat in numbers], "seats are unknown, repeated or out of order")
    return numbers


def verify(network: dict[str, Any], document: bytes, now: float) -> tuple[int, str]:
    """Return the document's period and digest, or raise ValueError with the reason."""
    require(network["format"] == 1, "unknown network file format")
    genesis = int(datetime.fromisoformat(str(network["genesis"])).timestamp())
    spans = [(span.rstrip("smhday"), span.lstrip("0123456789")) for span in network["period"].split()]
    length = sum(int(count) * UNITS[unit] for count, unit in spans)
    quorum, members = network["quorum"], [(a["name"], a["identity"]) for a in network["authority"]]
    test = str(network.get("test_network", False)).lower()
    terms = f"{network['name']} {test} {genesis} {length} {quorum} {network['liars']}\n"
    identity = sha256("lanternway network v1\n" + terms + "".join(f"{n} {k}\n" for n, k in members))

    text = document.decode("ascii")
    require(text.endswith("\n"), "cut short")
    body = text[: text.find("\nsignature ") + 1] or text
    lines = [line.split(" ") for line in body.split("\n")]
    require(body.startswith("lanternway-directory 1\n") and len(lines) > 5, "not a document")
    require(lines[1] == ["network", identity.hex()], "another network")
    period = int(lines[2][-1])
    start, end = genesis + (period - 1) * length, genesis + period * length
    times = [["period", str(period)], ["valid-after", rfc3339(start)], ["valid-until", rfc3339(end)]]
    require(lines[2:5] == times, "not the times of its period")

    since = 0
    for epoch, words in enumerate((line[1:] for line in lines if line[0] == "handover"), 1):
        require(words[0] == str(epoch) and since < int(words[1]) <= period, "hand-over out of turn")
        since, approvers = int(words[1]), seats(words[7::2], len(members))
        require(len(approvers) >= quorum, "too few approvals of a hand-over")
        for seat, signature in zip(approvers, words[8::2], strict=True):
            check(members[seat][1], signature, "handover", identity, since, " ".join(words[:7]))
        members[seats(words[2:3], len(members))[0]] = (words[3], words[4])
        require(all(len(set(c)) == len(members) for c in zip(*members, strict=True)), "two seats")

    floors = {int(line[1]): int(line[2]) for line in lines if line[0] == "key"}
    signed = [line.split(" ") for line in text[len(body) :].split("\n")[:-1]]
    require(all(len(line) == 9 and line[0] == "signature" for line in signed), "bad signature line")
    count = 0
    for seat, line in zip(seats([line[1] for line in signed], len(members)), signed, strict=True):
        key, serial, _, valid_from, valid_until, certificate, signature = line[2:]
        check(members[seat][1], certificate, "key-certificate", bytes(32), 0, " ".join(line[2:7]))
        require(int(valid_from) < end and start < int(valid_until), "key not certified for period")
        check(key, signature, "document", identity, period, body)
        count += int(serial) >= floors.get(seat, 0)
    require(count >= quorum, f"{count} signatures count, and {quorum} are needed")
    require(start <= now, "not valid yet")
    require(now <= end + 3 * length, "expired")
    return period, sha256(body).hex()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", type=Path, required=True, help="the network file")
    parser.add_argument("--at", type=datetime.fromisoformat, help="an RFC 3339 time; default now")
    parser.add_argument("file", type=Path, help="the document")
    options = parser.parse_args()
    try:
        network = tomllib.loads(options.network.read_text("utf-8-sig"))
        now = options.at.timestamp() if options.at else time.time()
        period, digest = verify(network, options.file.read_bytes(), now)
    except (OSError, ValueError, LookupError, OverflowError) as error:
        print(f"refused: {error}", file=sys.stderr)
        return 1
    print(f"period {period}, digest {digest}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
