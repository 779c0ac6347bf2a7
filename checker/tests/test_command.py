"""The command's output and exit codes, and the signature check against the product's own vectors."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from sample import Sample

from judge.document import NotADocument, check_signatures, read_header
from judge.network import read_network

CHECKER = Path(__file__).parents[1]
VECTORS = CHECKER.parent / "verifier" / "vectors"


def check(run: Sample, *options: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, str(CHECKER / "check.py"), str(run.folder), *options]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_json_has_a_verdict_for_each_promise(run: Sample) -> None:
    run.write()
    result = check(run, "--json")
    verdicts = [(promise["promise"], promise["verdict"]) for promise in json.loads(result.stdout)["promises"]]
    assert (result.returncode, verdicts) == (0, [(number, "pass") for number in range(1, 6)])


def test_a_violation_is_shown_and_exits_with_1(run: Sample) -> None:
    run.use(run.network.limit_ms(2) + 7, used=True)
    run.write()
    result = check(run)
    assert result.returncode == 1
    assert "watcher1 used period 2 (memory) 7 ms past the limit" in result.stdout


def test_a_damaged_history_is_named_and_exits_with_2(run: Sample) -> None:
    del run.events[2]["period"]
    run.write()
    result = check(run)
    assert result.returncode == 2
    assert "events.jsonl, line 3" in result.stderr


def test_an_altered_body_is_noticed(run: Sample) -> None:
    run.write()
    (run.folder / "bodies" / run.digests[3]).write_text(run.body(3, revision=9))
    assert "has another digest" in check(run).stderr


def verify_vector(name: str) -> int:
    network = read_network(VECTORS / "network.toml")
    body, keyword, rest = (VECTORS / f"{name}.txt").read_text().partition("signature ")
    header = read_header(network, body.encode())
    check_signatures(network, header, keyword + rest)
    return header.period


def test_the_products_good_vector_verifies() -> None:
    assert verify_vector("six-signatures") == 2


@pytest.mark.parametrize("name", ["five-signatures", "revoked-key", "lapsed-key"])
def test_the_products_bad_vectors_are_refused(name: str) -> None:
    with pytest.raises(NotADocument):
        verify_vector(name)
