"""The network file, the schedule that follows from it, and who may sign."""

import base64
import hashlib
import re
import tomllib
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import datetime
from functools import cache
from pathlib import Path

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

UNIT_SECONDS = {"d": 86400, "h": 3600, "m": 60, "s": 1}
STALE_PERIODS = 3
MAX_SKEW_MS = 10_000
MAX_GRACE_MS = 2000
PRIME = 2**255 - 19
ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
SMALL_ORDER_YS = {0, 1, PRIME - 1, ORDER_8_Y, PRIME - ORDER_8_Y}


@dataclass(frozen=True)
class Signer:
    seat: int
    serial: int


@dataclass(frozen=True)
class Network:
    identity: str
    genesis_ms: int
    period_ms: int
    quorum: int
    names: list[str]
    identity_keys: list[str]

    @property
    def skew_ms(self) -> int:
        return min(self.period_ms // 30, MAX_SKEW_MS)

    @property
    def grace_ms(self) -> int:
        return min(self.period_ms // 120, MAX_GRACE_MS)

    @property
    def round_ms(self) -> int:
        """From the cut to the deadline."""
        return self.period_ms // 4

    def valid_after_ms(self, period: int) -> int:
        return self.genesis_ms + (period - 1) * self.period_ms

    def cut_ms(self, period: int) -> int:
        return max(self.genesis_ms, self.valid_after_ms(period) - 5 * self.period_ms // 12)

    def deadline_ms(self, period: int) -> int:
        return self.cut_ms(period) + self.round_ms

    def limit_ms(self, period: int) -> int:
        """The last moment at which a client may use the period's document."""
        return self.valid_after_ms(period + 1 + STALE_PERIODS)

    def period_at(self, time_ms: int) -> int:
        return (time_ms - self.genesis_ms) // self.period_ms + 1

    def signer(self, line: str, period: int, digest: str, identities: Sequence[str]) -> Signer | None:
        """Who signed this body with this `signature` line, or None if the line proves nothing."""
        try:
            keyword, seat, key, serial, revokes, start, until, certified, signature = line.split(" ")
            subject = hashlib.sha256(f"{key} {serial} {revokes} {start} {until}".encode()).hexdigest()
            good = (
                keyword == "signature"
                and all(is_number(word, 32) for word in (seat, serial, revokes))
                and all(is_number(word, 64) for word in (start, until))
                and int(start) * 1000 < self.valid_after_ms(period + 1)
                and self.valid_after_ms(period) < int(until) * 1000
                and is_signed(identities[int(seat)], certified, statement("key-certificate", subject))
                and is_signed(key, signature, statement("document", digest, self.identity, period))
            )
            return Signer(int(seat), int(serial)) if good else None
        except (ValueError, IndexError, OverflowError):
            return None


def is_number(word: str, bits: int) -> bool:
    return word == str(int(word)) and 0 <= int(word) < 2**bits


def statement(purpose: str, subject_digest: str, network: str = "00" * 32, period: int = 0) -> bytes:
    label = f"lanternway {purpose} v1\n".encode()
    return label + bytes.fromhex(network) + period.to_bytes(8) + bytes.fromhex(subject_digest)


@cache
def is_signed(key: str, signature: str, message: bytes) -> bool:
    public, raw = base64.b64decode(key + "=", validate=True), base64.b64decode(signature + "==", validate=True)
    if (base64.b64encode(public).decode(), base64.b64encode(raw).decode()) != (key + "=", signature + "=="):
        return False
    # Libraries disagree on points of small order, so the format refuses them.
    if any(int.from_bytes(point, "little") % 2**255 % PRIME in SMALL_ORDER_YS for point in (public, raw[:32])):
        return False
    try:
        Ed25519PublicKey.from_public_bytes(public).verify(raw, message)
    except InvalidSignature:
        return False
    return True


def milliseconds(rfc3339: str) -> int:
    return round(datetime.fromisoformat(rfc3339).timestamp() * 1000)


def duration_ms(text: str) -> int:
    return 1000 * sum(int(n) * UNIT_SECONDS[unit] for n, unit in re.findall(r"(\d+) ?([dhms])", text))


def read_network(path: Path) -> Network:
    file = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    genesis_ms = milliseconds(str(file["genesis"]))
    seconds = duration_ms(file["period"]) // 1000
    test = str(file.get("test_network", False)).lower()
    lines = [
        "lanternway network v1",
        f"{file['name']} {test} {genesis_ms // 1000} {seconds} {file['quorum']} {file['liars']}",
        *(f"{authority['name']} {authority['identity']}" for authority in file["authority"]),
    ]
    return Network(
        identity=hashlib.sha256("".join(f"{line}\n" for line in lines).encode()).hexdigest(),
        genesis_ms=genesis_ms,
        period_ms=seconds * 1000,
        quorum=file["quorum"],
        names=[authority["name"] for authority in file["authority"]],
        identity_keys=[authority["identity"] for authority in file["authority"]],
    )
