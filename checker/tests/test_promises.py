"""A promise's verdict follows from the checks that its row of promises.md names."""

from collections import Counter
from pathlib import Path

import pytest
from sample import Sample
from users_sample import Users

from judge.findings import Finding, Report
from judge.promises import PAGE, Check, Outcome, read_checks, read_promises

TABLE = "| Promise | Check |\n|---|---|\n| It holds | {} |\n"


def outcome(kind: str, run: str, name: str, count: int = 1, violations: int = 0) -> Outcome:
    return Outcome(kind, run, Report([], [Finding(name, "lists", Counter(lists=count), violations)]))


def test_a_cell_names_checks_of_both_kinds_and_their_runs() -> None:
    cell = "history and trial `a`; trial `b`, `c`, in `keys`; history `d`, in `scenarios/x.toml`; `test_y.py`"
    assert read_checks(cell) == [
        Check("history", "a"),
        Check("trial", "a"),
        Check("trial", "b", "keys"),
        Check("trial", "c", "keys"),
        Check("history", "d", "x"),
    ]


@pytest.mark.parametrize(
    ("cell", "outcomes", "verdict"),
    [
        ("trial `a`", [outcome("trial", "keys", "a"), outcome("trial", "users", "a", count=0)], "held"),
        ("trial `a`", [outcome("trial", "keys", "a"), outcome("trial", "users", "a", violations=1)], "broken"),
        ("trial `a`, `b`", [outcome("trial", "keys", "a", violations=1)], "broken"),
        ("trial `a`, `b`", [outcome("trial", "keys", "a")], "not judged"),
        ("trial `a`", [outcome("trial", "keys", "a", count=0)], "not judged"),
        ("trial `a`", [outcome("history", "liars", "a")], "not judged"),
        ("trial `a`, in `streams`", [outcome("trial", "keys", "a")], "not judged"),
        ("`test_a.py`", [outcome("trial", "keys", "a")], "not judged"),
    ],
)
def test_a_promise_holds_only_if_each_of_its_checks_had_something_to_pass(
    cell: str, outcomes: list[Outcome], verdict: str
) -> None:
    (promise,) = read_promises(TABLE.format(cell))
    assert promise.verdict(outcomes) == verdict


def test_the_page_names_every_check_and_no_other(tmp_path: Path) -> None:
    sample = Sample(tmp_path)
    checks = {("history", it) for it in sample.judge()} | {("trial", it) for it in Users(sample).verdicts()}
    named = {(it.kind, it.name) for promise in read_promises(PAGE.read_text()) for it in promise.checks}
    assert named == checks
