"""The map and the key proofs of the committed vectors, which the product wrote."""

import tomllib
from base64 import b64decode

import pytest

from commitments import spell
from maps import NO_KEY, read_map
from test_commitments import AT, DOCUMENT
from test_verify import VECTORS, judge

MAP = (VECTORS / "parts-map.txt").read_text()
PROOFS = [bytes.fromhex(it) for it in tomllib.loads((VECTORS / "parts.toml").read_text())["proofs"]]


def test_a_map_has_the_digest_of_its_list() -> None:
    assert judge(MAP.encode(), AT) == judge(DOCUMENT, AT)
    with pytest.raises(ValueError, match="expired"):
        judge(MAP.encode(), "2027-01-01T00:10:01Z")


@pytest.mark.parametrize(
    ("old", "new", "refusal"),
    [
        (" 1010 ", " 1011 ", "bad document signature"),
        ("192.0.2.10:443", "192.0.2.11:443", "bad document signature"),
        ("accept:80,443", "accept:80", "bad document signature"),
        ("height 7", "height 8", "bad document signature"),
        (MAP.split(" ")[1], "A" * 43, "bad document signature"),
        (MAP.split(" ")[1], "." + MAP.split(" ")[1], "misspelt first line"),
        (NO_KEY, "A" * 43, "a map with relays' keys"),
        ("192.0.2.10:443", "192.0.2.2:443", "out of order"),
    ],
)
def test_a_changed_map_is_refused(old: str, new: str, refusal: str) -> None:
    with pytest.raises(ValueError, match=refusal):
        judge(MAP.replace(old, new, 1).encode(), AT)


def test_a_byte_of_a_caches_key_does_not_pass_for_one_of_its_id() -> None:
    name, key = MAP.split("\ncache ")[1].split(" ")[:2]
    leaf = b64decode(name + "==") + b64decode(key + "=")
    with pytest.raises(ValueError, match="misspelt entry"):
        judge(MAP.replace(f"{name} {key}", f"{spell(leaf[:17])} {spell(leaf[17:])}=").encode(), AT)


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (" 1010 ", " 01010 "),
        (" 1010 ", " 1_010 "),
        ("192.0.2.10:443", "192.0.2.10:0443"),
        ("192.0.2.10:443", "[192.0.2.10]:443"),
        ("db8::9]", "db8::9%eth0]"),
        ("db8::9]", "DB8:0::9]"),
        ("unknown+AAAAAAAAAAAAAQ", "unknown+AAAAAAAAAAAAAA"),
        ("unknown+AAAAAAAAAAAAAQ", "unknown+anything"),
        (" unknown+AcAAAgkjKQAAAA\n", " fuL8//PEULKeJ5GwSaULKQ\n"),
        ("cache fuL8", "cache f.u.L.8"),
    ],
)
def test_text_that_the_maps_hash_does_not_cover_is_refused(old: str, new: str) -> None:
    with pytest.raises(ValueError, match="misspelt entry"):
        judge(MAP.replace(old, new).encode(), AT)


def test_a_proof_holds_at_its_own_position_only() -> None:
    held = read_map(MAP.split("signature ")[0])
    for own, proof in enumerate(PROOFS):
        name, key = held.check_proof(own, proof)
        assert f" {name} {key} {held.entries[own].split(' ')[3]} ".encode() in DOCUMENT
        others = [(position, proof) for position in range(-1, 12) if position != own]
        for position, false in [*others, (own, proof[:-32]), (own, proof + bytes(32)), (own, b"")]:
            with pytest.raises(ValueError, match="false key proof"):
                held.check_proof(position, false)
