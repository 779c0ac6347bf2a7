"""Judges what audits, `verify` and `import` said."""

from judge.document import NotADocument
from judge.findings import Finding

from ..events import Run
from ..lists import Lists, verify
from ..record import Record


def check(record: Record, lists: Lists) -> list[Finding]:
    return [check_conventions(record), check_audits(record, lists), check_verdicts(record)]


def check_conventions(record: Record) -> Finding:
    finding = Finding("exit-codes", needs="commands")
    for run in record.all(Run):
        finding.count("commands")
        is_passed = run.said.get("check", "passed") == "passed"
        if not run.said or (run.code, "error" in run.said) != (
            (0, False) if run.code == 0 and is_passed else (1, True)
        ):
            finding.violate(f"the exit code doesn't fit the JSON: {run}")
    return finding


def check_audits(record: Record, lists: Lists) -> Finding:
    """No authority lies, so no audit may fail. One that was saved passes again from its folder."""
    finding = Finding("audits", needs="passed")
    for run in record.all(Run, "auditor"):
        answer = run.said.get("check", "refused")
        finding.count(answer)
        finding.count(f"{run.what} passed", answer == "passed")
        # Until the auditor has the new network file, the authorities may seem to have lost their lists.
        if answer == "failed" and not record.faults(run.began_ms, run.ended_ms):
            finding.violate(f"it failed an honest network: {run}")
        if "repeats" in run.given:
            finding.count("repeated")
            if answer != "passed" and not record.faults(run.began_ms - record.network.period_ms, run.ended_ms):
                finding.violate(f"it passed at first: {run}")
        elif run.what == "audit merge" and (listing := lists.of_period(run.given["period"])):
            if answer == "passed" and run.said["digest"] != listing.header.digest:
                finding.violate(f"it repeated another list: {run}")
    return finding


def check_verdicts(record: Record) -> Finding:
    """`verify` and `import` take exactly the files that this checker does, and `verify` only in their time."""
    finding, network = Finding("verifies", needs="refused"), record.network
    for run in record.all(Run, "courier"):
        try:
            period = verify(network, record.text(run.given["file"])).period
        except NotADocument:
            is_good = False
        else:
            at_ms = run.given.get("at_ms", network.valid_after_ms(period))
            is_good = network.valid_after_ms(period) <= at_ms <= network.limit_ms(period)
        finding.count("taken" if is_good else "refused")
        if is_good != (run.code == 0):
            finding.violate(f"it should be {'taken' if is_good else 'refused'}: {run}")
    return finding
