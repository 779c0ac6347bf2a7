"""The checker follows hand-overs, and sees that they and revocations take effect."""

import pytest
from sample import NAMES, Sample, public, secret, sha256, spell

from judge.network import statement


def install(run: Sample, seat: int, before_ms: int) -> None:
    at = run.cut(2) - before_ms
    run.fault(NAMES[:1], "hand-over", at, at, seat=NAMES[seat], starts=4, epoch=1)


def hand_over(run: Sample, seat: int) -> None:
    """Period 4 has a newcomer in this seat."""
    terms = f"1 4 {seat} newcomer {public('newcomer')} http://127.0.0.1:1 127.0.0.1:2"
    message = statement("handover", sha256(terms), run.network.identity, 4)
    approvals = " ".join(f"{approver} {spell(secret(NAMES[approver]).sign(message))}" for approver in range(6))
    run.identities[seat] = "newcomer"
    run.publish(4, with_line(run, 4, f"handover {terms} {approvals}"))


def with_line(run: Sample, period: int, line: str) -> str:
    return run.body(period).replace("\nrelay ", f"\n{line}\nrelay ")


def test_a_hand_over_takes_effect(run: Sample) -> None:
    install(run, 8, 5000)
    assert run.failures() == {"hand-overs"}
    hand_over(run, 8)
    assert (run.failures(), run.judge()["hand-overs"].verdict) == (set(), "pass")


@pytest.mark.parametrize(("seat", "failures"), [(7, {"hand-overs"}), (8, set())])
def test_a_later_hand_over_replaces_a_pending_one(run: Sample, seat: int, failures: set[str]) -> None:
    install(run, 7, 9000)
    install(run, 8, 5000)
    hand_over(run, seat)
    assert run.failures() == failures


def test_a_newcomers_signature_on_a_second_body_is_seen(run: Sample) -> None:
    install(run, 8, 5000)
    hand_over(run, 8)
    run.sign(4, sha256("another list"), range(8, 9))
    assert run.failures() == {"one-list"}


def test_a_revocation_is_in_the_next_document_and_stays(run: Sample) -> None:
    run.fault(NAMES[:1], "renew-key", run.cut(3) - 5000, run.cut(3) - 5000, revoke=True)
    assert run.failures() == {"revocations"}
    run.publish(3, with_line(run, 3, "key 0 1 103"))
    run.publish(4, run.body(4))
    assert run.failures() == {"revocations"}
    run.publish(4, with_line(run, 4, "key 0 1 103"))
    assert run.failures() == set()


def test_a_thief_keeps_no_revocation_out(run: Sample) -> None:
    run.liars = NAMES[:1]
    run.fault(run.liars, "lie", run.cut(3), run.cut(5), how="stolen-key")
    assert run.failures() == {"revocations"}
    run.publish(4, with_line(run, 4, "key 0 1 104"))
    assert (run.failures(), run.judge()["revocations"].counts["against a thief"]) == (set(), 1)


def test_a_merge_order_sets_the_next_documents_version(run: Sample) -> None:
    run.fault(NAMES[:1], "merge-order", run.cut(4) - 5000, run.cut(4) - 5000, version=3)
    assert run.failures() == {"merge-orders"}
    run.publish(4, run.body(4).replace("merge 2", "merge 3"))
    assert run.failures() == set()
