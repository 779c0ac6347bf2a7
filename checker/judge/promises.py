"""Gives each promise of promises.md a verdict, from the findings of the checks that its row names."""

import re
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from .findings import MAX_EXAMPLES, Finding, Report

PAGE = Path(__file__).resolve().parents[1] / "promises.md"
# Such as "history and trial `one-list`", or "trial `opens`, `history`, in `caches`".
MENTION = re.compile(r"\b(history and trial|history|trial) (`[\w-]+`(?:, `[\w-]+`)*)(?:, in `([^`]+)`)?")


@dataclass(frozen=True)
class Check:
    # `history` or `trial`.
    kind: str
    name: str
    # The only trial or scenario in which it bears on the promise.
    run: str | None = None


@dataclass(frozen=True)
class Outcome:
    """What was found in one trial, or in the history of one scenario."""

    kind: str
    run: str
    report: Report


@dataclass(frozen=True)
class Promise:
    text: str
    checks: list[Check]

    def findings(self, outcomes: Sequence[Outcome]) -> list[Finding]:
        return [add_up(it, outcomes) for it in self.checks]

    def verdict(self, outcomes: Sequence[Outcome]) -> str:
        verdicts = {it.verdict for it in self.findings(outcomes)}
        return "broken" if "fail" in verdicts else "held" if verdicts == {"pass"} else "not judged"


def read_promises(page: str) -> list[Promise]:
    tables = re.findall(r"(?m)^\| Promise \| Check \|\n\|---\|---\|\n((?:\|.*\n)+)", page)
    rows = (line.strip("| ").split(" | ") for table in tables for line in table.splitlines())
    return [Promise(text, read_checks(cell)) for text, cell in rows]


def read_checks(cell: str) -> list[Check]:
    return [
        Check(kind, name, Path(run).stem or None)
        for kinds, names, run in MENTION.findall(cell)
        for kind in kinds.split(" and ")
        for name in re.findall(r"[\w-]+", names)
    ]


def add_up(check: Check, outcomes: Sequence[Outcome]) -> Finding:
    """It keeps only the count that the check needs."""
    total = Finding(f"{check.kind} {check.name}", needs="run")
    for outcome in (it for it in outcomes if it.kind == check.kind and check.run in (None, it.run)):
        for part in (it for it in outcome.report.promises + outcome.report.others if it.name == check.name):
            total.needs = part.needs
            total.count(part.needs, part.counts[part.needs])
            total.violations += part.violations
            total.examples += [f"{outcome.run}: {it}" for it in part.examples]
    del total.examples[MAX_EXAMPLES:]
    return total


def as_text(promises: Sequence[Promise], outcomes: Sequence[Outcome]) -> str:
    lines = []
    for promise in promises:
        lines.append(f"{promise.verdict(outcomes):<11} {promise.text}")
        for finding in promise.findings(outcomes):
            lines.append(f"{'':<13} {finding.name}: {finding.summary}")
            lines.extend(f"{'':<13} ! {it}" for it in finding.examples)
    verdicts = Counter(it.verdict(outcomes) for it in promises)
    return "\n".join([*lines, ", ".join(f"{verdicts[it]} {it}" for it in ("held", "broken", "not judged"))])
