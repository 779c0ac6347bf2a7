"""Verifies a Lanternway document, or its map, by the six steps of docs/formats/document.md."""

import argparse
import re
import sys
import tomllib
from base64 import b64decode, b64encode
from datetime import UTC, datetime
from fractions import Fraction
from hashlib import sha256
from pathlib import Path
from typing import Any

from Crypto.Signature import eddsa
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from commitments import check_frontier, check_log, check_parts, final_leaves, held_verdict, values
from maps import FIRST_WORD, check_spelling, read_map
from tenure import check_tenure, check_vacated

UNITS = {
    "nanos nsec ns": Fraction(1, 10**9),
    "usec us µs": Fraction(1, 10**6),
    "millis msec ms": Fraction(1, 1000),
    "seconds second secs sec s": Fraction(1),
    "minutes minute mins min m": Fraction(60),
    "hours hour hrs hr h": Fraction(3600),
    "days day d": Fraction(86400),
    "weeks week wks wk w": Fraction(604800),
    "months month M": Fraction(2630016),
    "years year yrs yr y": Fraction(31557600),
}
SECONDS = {name: seconds for names, seconds in UNITS.items() for name in names.split()}
REQUIRED_KEYS = {"format", "name", "genesis", "period", "quorum", "liars", "authority"}
OPTIONAL_KEYS = {"test_network", "fallbacks", "sealing_keys", "void"}
PRIME = 2**255 - 19
ORDER_8_Y = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
SMALL_ORDER_YS = {0, 1, PRIME - 1, ORDER_8_Y, PRIME - ORDER_8_Y}


def require(condition: object, refusal: str) -> None:
    if not condition:
        raise ValueError(refusal)


def has_small_order(point: bytes) -> bool:
    """Libraries disagree on these eight points, so the format refuses them."""
    return int.from_bytes(point, "little") % 2**255 % PRIME in SMALL_ORDER_YS


def hashed(text: str) -> bytes:
    return sha256(text.encode()).digest()


def check(purpose: str, key: str, network: bytes, period: int, digest: bytes, signature: str) -> None:
    raw = b64decode(signature + "==")
    require(b64encode(raw).decode() == signature + "==", f"misspelt {purpose} signature")
    label = f"lanternway {purpose} v1\n".encode()
    public = b64decode(key + "=")
    require(b64encode(public).decode() == key + "=", f"misspelt {purpose} key")
    message = label + network + period.to_bytes(8) + digest
    try:
        if purpose == "handover":
            # This library multiplies by the cofactor, as the rule for recorded approvals does.
            eddsa.new(eddsa.import_public_key(public), "rfc8032").verify(message, raw)
        else:
            require(not has_small_order(public) and not has_small_order(raw[:32]), "small order")
            Ed25519PublicKey.from_public_bytes(public).verify(raw, message)
    except (InvalidSignature, ValueError):
        raise ValueError(f"bad {purpose} signature") from None


def require_seats(words: list[str], count: int) -> None:
    require(words == [str(seat) for seat in range(count) if str(seat) in words], "bad or repeated seat")


def read_length(text: str) -> int:
    """Whole seconds, from such spellings as "1h", "60 s", "1.5 minutes" and "1m 30s"."""
    terms = re.findall(r"([0-9.]+)([a-zA-Zµ]+)", plain := "".join(text.split()))
    require("".join(map("".join, terms)) == plain, "misspelt period")
    length = sum(Fraction(number) * SECONDS[unit] for number, unit in terms)
    require(length.denominator == 1 and 1 <= length <= 86400, "period out of range")
    return int(length)


def read_genesis(time: str | datetime) -> int:
    """TOML has times with quotes and without."""
    genesis = datetime.fromisoformat(str(time).upper())
    require(genesis.tzinfo and not genesis.microsecond, "misspelt genesis")
    return int(genesis.timestamp())


def check_network(network: dict[str, Any]) -> None:
    """Refuses what could change a verdict, such as a misspelt `void`. Addresses can't."""
    require(REQUIRED_KEYS <= network.keys() <= REQUIRED_KEYS | OPTIONAL_KEYS, "unknown or missing key")
    members, runs = network["authority"], network.get("void", [])
    for tables, keys in (members, {"name", "identity", "url", "peer"}), (runs, {"first", "last"}):
        require(type(tables) is list, "not a list of tables")
        require(all(type(it) is dict and it.keys() == keys for it in tables), "unknown or missing key")
    quorum, liars = network["quorum"], network["liars"]
    numbers = [network["format"], quorum, liars, *(end for run in runs for end in run.values())]
    require(all(type(number) is int and number >= 0 for number in numbers), "not a whole number")
    require(type(network.get("test_network", False)) is bool, "neither true nor false")
    require(network["format"] == 1, "another format of network file")
    require(all(1 <= run["first"] <= run["last"] for run in runs), "void periods out of order")
    require(quorum + liars <= len(members) < 2 * quorum - liars, "unsound quorum")
    for column in "name", "identity":
        require(len({member[column] for member in members}) == len(members), "two seats")


def is_void(network: dict[str, Any], period: int) -> bool:
    return any(run["first"] <= period <= run["last"] for run in network.get("void", []))


def verify(network: dict[str, Any], document: bytes, now: float | None) -> tuple[int, str]:
    """Returns the document's period and digest, or raises ValueError or LookupError.

    Without `now`, it may have any age.
    """
    check_network(network)
    seats = [(table["name"], table["identity"]) for table in network["authority"]]
    genesis, length, quorum = (
        read_genesis(network["genesis"]),
        read_length(network["period"]),
        network["quorum"],
    )
    test = str(network.get("test_network", False)).lower()
    terms = f"{network['name']} {test} {genesis} {length} {quorum} {network['liars']}"
    founding = "\n".join(["lanternway network v1", terms, *map(" ".join, seats), ""])
    identity = sha256(founding.encode()).digest()

    text = document.decode("ascii")
    starts = "lanternway-directory 1\n", "lanternway-directory 2\n", FIRST_WORD + " "
    require(text.startswith(starts), "not a document")
    require(text.endswith("\n"), "cut short")
    body, *signed = re.split(r"(?m)^(?=signature )", text)
    held = read_map(body) if body.startswith(FIRST_WORD) else None
    digest = held.digest() if held else hashed(body)
    lines = [line.split(" ") for line in (held.header if held else body).split("\n")]
    require(signed, "0 signatures count")
    header = {line[0]: line[1:] for line in lines}
    require(header["network"] == [identity.hex()], "another network's")
    period = int(header["period"][0])
    start, end = genesis + (period - 1) * length, genesis + period * length
    stamps = [f"{datetime.fromtimestamp(time, UTC):%Y-%m-%dT%H:%M:%SZ}" for time in (start, end)]
    require(header["valid-after"] + header["valid-until"] == stamps, "wrong times")
    require(not is_void(network, period), "void period")

    last = 0
    for epoch, words in enumerate((line[1:] for line in lines if line[0] == "handover"), 1):
        require(words[0] == str(epoch) and last < int(words[1]) <= period, "hand-over out of turn")
        last, approvers = int(words[1]), words[7::2]
        require_seats(approvers, len(seats))
        require(len(approvers) >= quorum, "too few approvals")
        for seat, approval in zip(approvers, words[8::2], strict=True):
            check(
                "handover", seats[int(seat)][1], identity, last, hashed(" ".join(words[:7])), approval
            )
        seats[int(words[2])] = (words[3], words[4])
        require(all(len(set(column)) == len(seats) for column in zip(*seats, strict=True)), "two seats")

    floors = {line[1]: int(line[2]) for line in lines if line[0] == "key"}
    signatures = [line[:-1].split(" ")[1:] for line in signed]
    require(all(len(words) == 8 for words in signatures), "bad signature line")
    require_seats([words[0] for words in signatures], len(seats))
    for seat, *certificate, endorsement, signature in signatures:
        check(
            "key-certificate",
            seats[int(seat)][1],
            bytes(32),
            0,
            hashed(" ".join(certificate)),
            endorsement,
        )
        for word, bits in zip(certificate[1:], (32, 32, 64, 64), strict=True):
            require(word == str(int(word) % 2**bits), "misspelt or oversized number")
        require(int(certificate[3]) < end and start < int(certificate[4]), "key not certified")
        check("document", certificate[0], identity, period, digest, signature)
    count = sum(int(words[2]) >= floors.get(words[0], 0) for words in signatures)
    require(count >= quorum, f"{count} signatures count, and {quorum} are needed")
    if held:
        check_spelling(held.entries)
    else:
        check_parts(body)
    require(now is None or now >= start, "not valid yet")
    require(now is None or now <= end + 3 * length, "expired")
    return period, digest.hex()


def verify_annex(document: bytes, annex: bytes) -> None:
    """Raises ValueError unless a document, which `verify` has accepted, names this annex."""
    require(f"\nannex {sha256(annex).hexdigest()}\n".encode() in document, "another annex")
    check_frontier(document.decode("ascii"), annex.decode("ascii"))


def verify_parent(document: bytes, parent: bytes, annex: bytes) -> None:
    """Raises ValueError unless an accepted document builds on this parent, whose annex is given."""
    body = re.split(rb"(?m)^signature ", parent)[0]
    period = re.findall(rb"(?m)^period (.*)$", body)[0].decode()
    leaf = f"{period} {sha256(body).hexdigest()}\n".encode()
    require(b"\nparent " + leaf in document, "another parent")
    verify_annex(body, annex)
    check_log(document.decode("ascii"), leaf, body.decode("ascii"), annex.decode("ascii"))
    check_tenure(document.decode("ascii"), body.decode("ascii"), annex.decode("ascii"))


def annex_beside(document: Path) -> Path:
    """`fetch --annex` adds to a file's name, and `audit --save` changes its ending."""
    added = Path(f"{document}.annex")
    return added if added.exists() else document.with_suffix(".annex")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", type=Path, required=True)
    parser.add_argument("--at", type=datetime.fromisoformat, default=datetime.now(UTC))
    parser.add_argument("--annex", type=Path)
    parser.add_argument(
        "--parent",
        type=Path,
        help="check the log and tenures by this file and its annex, and with --annex the random value",
    )
    parser.add_argument("--proof", nargs=2, metavar=("POSITION", "FILE"), help="check it against a map")
    parser.add_argument("--log", type=Path, help="check these leaves, which `audit log --save` wrote")
    parser.add_argument("--held", type=Path, help="say what those leaves make of this earlier list")
    parser.add_argument("document", type=Path)
    options = parser.parse_args()
    if options.held and not options.log:
        parser.error("--held needs --log")
    try:
        trusted = tomllib.loads(options.network.read_text("utf-8-sig"))
        document = options.document.read_bytes()
        verdict = verify(trusted, document, options.at.timestamp())
        if options.annex:
            verify_annex(document, options.annex.read_bytes())
        if options.parent:
            parent, parent_annex = (
                options.parent.read_bytes(),
                annex_beside(options.parent).read_bytes(),
            )
            verify_parent(document, parent, parent_annex)
            require(not is_void(trusted, int(values("period", parent.decode())[0])), "void parent")
        if options.parent and options.annex:
            # Nothing else needs libsodium.
            from randomness import check_random

            texts = document.decode(), options.annex.read_text(), parent.decode(), parent_annex.decode()
            check_vacated(*texts)
            is_drawn = check_random(*texts, trusted["liars"])
        if options.log:
            leaves = final_leaves(document.decode(), options.log.read_text("utf-8-sig"))
        proved: tuple[str, ...] = ()
        if options.proof:
            require(document.startswith(FIRST_WORD.encode()), "a proof is checked against a map")
            held = read_map(re.split(r"(?m)^signature ", document.decode())[0])
            proved = held.check_proof(int(options.proof[0]), Path(options.proof[1]).read_bytes())
        print("valid: period", *verdict, *proved)
        if options.parent and options.annex:
            print("random value:", "drawn" if is_drawn else "not drawn")
        if options.held:
            found = held_verdict(
                document.decode(), leaves, *verify(trusted, options.held.read_bytes(), None)
            )
            print("held:", found)
            require(found != "contradicted", "two lists for one period")
    except (ValueError, LookupError, OverflowError, OSError) as error:
        sys.exit(f"refused: {error}")
