"""The verifier against the committed vectors, which the Rust tests judge the same way."""

import subprocess
import sys
import tomllib
from datetime import datetime
from pathlib import Path

import pytest

from verify import verify, verify_annex

HERE = Path(__file__).parent
VECTORS = HERE / "vectors"
NETWORK = tomllib.loads((VECTORS / "network.toml").read_text())
CASES = tomllib.loads((VECTORS / "cases.toml").read_text())["case"]
GOOD = next(case for case in CASES if case["file"] == "six-signatures.txt")


def judge(document: bytes, at: str) -> tuple[int, str]:
    return verify(NETWORK, document, datetime.fromisoformat(at).timestamp())


@pytest.mark.parametrize("case", CASES, ids=lambda case: f"{case['file']} at {case['at']}")
def test_each_vector_gets_its_verdict(case: dict[str, str]) -> None:
    document = (VECTORS / case["file"]).read_bytes()
    if "digest" in case:
        assert judge(document, case["at"])[1] == case["digest"]
    else:
        with pytest.raises(ValueError, match=case["refusal"]):
            judge(document, case["at"])


def test_only_the_annex_that_a_document_names_is_accepted() -> None:
    document, annex = ((VECTORS / (GOOD["file"] + end)).read_bytes() for end in ("", ".annex"))
    verify_annex(document, annex)
    with pytest.raises(ValueError, match="another annex"):
        verify_annex(document, annex.replace(b"relay1", b"relay7"))


def judge_under(**changes: object) -> str:
    now = datetime.fromisoformat(GOOD["at"]).timestamp()
    return verify(NETWORK | changes, (VECTORS / GOOD["file"]).read_bytes(), now)[1]


def test_the_document_of_a_void_period_is_refused() -> None:
    assert judge_under(void=[{"first": 1, "last": 1}, {"first": 3, "last": 9}]) == GOOD["digest"]
    with pytest.raises(ValueError, match="void period"):
        judge_under(void=[{"first": 2, "last": 2}])


@pytest.mark.parametrize(
    ("line", "refusal"),
    [
        ("format = 2", "another format"),
        ("viod = [{ first = 2, last = 2 }]", "unknown or missing key"),
        ("void = [{ first = 3, last = 1 }]", "out of order"),
        ("void = [{ first = 0, last = 1 }]", "out of order"),
        ("void = [{ first = 1, last = 1, lsat = 2 }]", "unknown or missing key"),
        ("void = { first = 2, last = 2 }", "not a list"),
        ("void = [{ first = 1, last = 1.5 }]", "not a whole number"),
        ("test_network = 'true'", "neither true nor false"),
        ("quorum = 5", "unsound quorum"),
        ("quorum = 8", "unsound quorum"),
    ],
)
def test_a_network_file_that_the_product_refuses_is_refused(line: str, refusal: str) -> None:
    with pytest.raises(ValueError, match=refusal):
        judge_under(**tomllib.loads(line))


@pytest.mark.parametrize("period", ["60 s", "1 minute", "0.5m 30sec", "60000ms"])
def test_a_period_may_be_spelled_as_the_product_allows(period: str) -> None:
    assert judge_under(period=period) == GOOD["digest"]


def test_the_genesis_needs_no_quotes() -> None:
    assert judge_under(**tomllib.loads(f"genesis = {NETWORK['genesis']}")) == GOOD["digest"]


def test_a_change_to_any_byte_is_refused() -> None:
    document = (VECTORS / GOOD["file"]).read_bytes()
    for index in range(len(document)):
        altered = document[:index] + bytes([document[index] ^ 1]) + document[index + 1 :]
        with pytest.raises((ValueError, LookupError)):
            judge(altered, GOOD["at"])


def test_a_cut_at_any_byte_is_refused() -> None:
    document = (VECTORS / GOOD["file"]).read_bytes()
    for length in range(len(document)):
        with pytest.raises(ValueError, match="cut short|not a document|signatures count"):
            judge(document[:length], GOOD["at"])


def test_a_repeated_signature_does_not_count_twice() -> None:
    document = (VECTORS / "five-signatures.txt").read_bytes()
    with pytest.raises(ValueError, match="repeated"):
        judge(document + document.splitlines(keepends=True)[-1], GOOD["at"])


def test_a_line_after_the_signatures_is_refused() -> None:
    document = (VECTORS / GOOD["file"]).read_bytes()
    relay = next(line for line in document.splitlines(True) if line.startswith(b"relay "))
    with pytest.raises(ValueError, match="bad signature line"):
        judge(document + relay, GOOD["at"])


@pytest.mark.parametrize(("file", "status"), [(GOOD["file"], 0), ("five-signatures.txt", 1)])
def test_the_command_exits_with_its_verdict(file: str, status: int) -> None:
    options = ["--network", "network.toml", "--at", GOOD["at"], file]
    command = [sys.executable, str(HERE / "verify.py"), *options]
    assert subprocess.run(command, cwd=VECTORS, check=False).returncode == status
