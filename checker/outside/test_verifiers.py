"""The product, `verifier/` and the checker give one verdict on whatever one signer can put in its own line."""

import hashlib
import subprocess
import sys
import tomllib
from base64 import b64encode
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from judge.document import NotADocument, check_signatures, read_header
from judge.network import read_network, statement
from rig.product import lanternway

from .testnet import Testnet

VERIFIER = Path(__file__).parents[2] / "verifier"


def verdicts(network_file: Path, path: Path) -> tuple[bool, bool, bool]:
    network, file = read_network(network_file), path.read_bytes()
    start = file.index(b"\nsignature ") + 1
    header = read_header(network, file[:start])
    at = datetime.fromtimestamp(network.valid_after_ms(header.period) / 1000, UTC).isoformat()
    words = ["--network", str(network_file), "--at", at, str(path)]
    verifier = subprocess.run(
        [sys.executable, VERIFIER / "verify.py", *words], capture_output=True, check=False
    )
    try:
        check_signatures(network, header, file[start:].decode())
        checker = True
    except NotADocument:
        checker = False
    return lanternway("verify", *words).returncode == 0, verifier.returncode == 0, checker


def spell(raw: bytes) -> str:
    return b64encode(raw).decode().rstrip("=")


def with_spare_bit(word: str) -> str:
    """The same bytes to a lenient reader of base64."""
    return word[:-1] + chr(ord(word[-1]) + 1)


def test_odd_points_and_scalars() -> None:
    vectors = VERIFIER / "vectors"
    found = {path.stem: verdicts(vectors / "network.toml", path) for path in vectors.glob("odd-*.txt")}
    assert found.pop("odd-mixed-key") == (True, True, True)
    assert list(found.values()) == [(False, False, False)] * 4


def test_odd_spellings(net: Testnet) -> None:
    file = net.published(net.authorities[0])
    header, (body, _, block) = net.verified(file), file.decode().partition("\nsignature ")
    own, *others = f"signature {block}".splitlines()
    seat = int(own.split()[1])
    secret = tomllib.loads((net.authorities[seat].home / "identity.key").read_text())["secret"]
    identity, key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(secret)), Ed25519PrivateKey.generate()

    def respelt(index: int, change: Callable[[str], str]) -> tuple[bool, bool, bool]:
        words = [str(seat), spell(key.public_key().public_bytes_raw()), "7", "0", "1", "4000000000"]
        words = [change(word) if place == index else word for place, word in enumerate(words)]
        subject = hashlib.sha256(" ".join(words[1:]).encode()).hexdigest()
        signatures = [
            identity.sign(statement("key-certificate", subject)),
            key.sign(statement("document", header.digest, net.network.identity, header.period)),
        ]
        words += [
            change(spell(raw)) if place == index else spell(raw) for place, raw in enumerate(signatures, 6)
        ]
        (net.folder / "odd.txt").write_text("\n".join([body, " ".join(["signature", *words]), *others, ""]))
        return verdicts(net.network_file, net.folder / "odd.txt")

    assert respelt(0, str) == (True, True, True)
    found = {f"word {index} with a spare bit": respelt(index, with_spare_bit) for index in (1, 6, 7)}
    for index in (0, 2, 3, 4, 5):
        for form in ("0{}", "+{}", "-{}", "{}_0", "x"):
            found[f"word {index} as {form}"] = respelt(index, form.format)
        for number in (2**32 - 1, 2**32, 2**63, 2**64 - 1, 2**64):
            found[f"word {index} as {number}"] = respelt(index, str(number).format)
    assert {name: each for name, each in found.items() if len(set(each)) > 1} == {}
