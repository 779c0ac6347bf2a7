"""The checker gives the format's vectors the verdicts that the product and the verifier give."""

from pathlib import Path

import pytest

from judge.document import NotADocument, check_signatures, read_entries, read_header
from judge.network import read_network

VECTORS = Path(__file__).parents[2] / "verifier" / "vectors"


def check(name: str) -> None:
    network = read_network(VECTORS / "network.toml")
    body, separator, block = (VECTORS / name).read_bytes().partition(b"signature 0 ")
    check_signatures(network, read_header(network, body), (separator + block).decode())


@pytest.mark.parametrize(
    "name", ["nine-signatures.txt", "odd-mixed-key.txt", "unknown-parts.txt", "handover.txt"]
)
def test_a_good_document_is_accepted(name: str) -> None:
    check(name)


@pytest.mark.parametrize("oddity", ["mixed-point", "small-point", "small-key", "large-scalar"])
def test_an_odd_signature_is_refused(oddity: str) -> None:
    with pytest.raises(NotADocument, match="bad signature line"):
        check(f"odd-{oddity}.txt")


@pytest.mark.parametrize(
    ("flaw", "words"),
    [("too-early", "out of turn"), ("five-approvals", "too few"), ("retired-signers", "bad signature line")],
)
def test_a_bad_hand_over_is_refused(flaw: str, words: str) -> None:
    with pytest.raises(NotADocument, match=words):
        check(f"handover-{flaw}.txt")


def test_revisions_come_only_from_the_annex_that_is_named() -> None:
    document = (VECTORS / "six-signatures.txt").read_bytes()
    annex = (VECTORS / "six-signatures.txt.annex").read_bytes()
    assert sorted(read_entries(document, annex).values(), key=str) == [(1, 2), *[(1, None)] * 3]
    with pytest.raises(NotADocument, match="another digest"):
        read_entries(document, annex.replace(b" 1 active", b" 2 active"))
