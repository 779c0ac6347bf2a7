"""Map clients in a made-up history."""

import pytest
from sample import Sample

from judge.commitments import parts, parts_line, spell

IN_FORCE = "param key-proofs 1\nrequired-version 0.5.0 1970-01-01T00:00:00Z\n"


def publish(run: Sample, lines: str = IN_FORCE, is_true: bool = True) -> list[str]:
    """Gives period 4 a list that commits to its parts, and returns them."""
    start = run.body(4).replace("\nrelay ", f"\n{lines}relay ")[:-1]
    hashes = parts(start)
    run.publish(4, f"{start}\n{parts_line(hashes if is_true else hashes[::-1])}\n")
    return [spell(part) for part in hashes]


def hold(run: Sample, held: list[str], period: int = 4) -> None:
    run.refresh(period, run.digests[4])
    run.events[-1]["parts"] = held


def test_the_map_that_the_list_commits_to_passes(run: Sample) -> None:
    hold(run, publish(run))
    assert run.failures() == set()
    assert run.judge()["exact-bytes"].counts["maps"] == 1000


@pytest.mark.parametrize("part", range(3))
def test_another_header_map_or_root_fails(run: Sample, part: int) -> None:
    held = publish(run)
    held[part] = spell(bytes(32))
    hold(run, held)
    assert run.failures() == {"exact-bytes"}


def test_the_map_of_another_period_fails(run: Sample) -> None:
    hold(run, publish(run), period=3)
    assert run.failures() == {"exact-bytes"}


def test_a_map_that_no_line_commits_to_fails(run: Sample) -> None:
    hold(run, publish(run, is_true=False))
    assert run.failures() == {"exact-bytes"}


@pytest.mark.parametrize(("old", "new"), [("key-proofs", "other"), ("0.5.0", "0.4.9"), ("1970", "2999")])
def test_a_map_fails_where_relays_prove_nothing(run: Sample, old: str, new: str) -> None:
    hold(run, publish(run, IN_FORCE.replace(old, new)))
    assert run.failures() == {"exact-bytes"}


@pytest.mark.parametrize(("word", "failures"), [(" since=4", set()), (" since=3", {"chain"}), ("", {"chain"})])
def test_a_relay_that_has_moved_must_say_since_when(run: Sample, word: str, failures: set[str]) -> None:
    body = run.body(4).replace("merge 2", "merge 7").replace("\nrelay ", f"\n{IN_FORCE}relay ")
    run.publish(4, body.replace("127.0.0.1:1", "127.0.0.2:1")[:-1] + f"{word}\n")
    assert run.failures() == failures
