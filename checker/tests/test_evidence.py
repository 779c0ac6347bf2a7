"""A history with events missing fails the checks that rest on them."""

from collections import Counter

import pytest
from sample import NAMES, Sample

from judge.events import KINDS
from judge.evidence import RELIED_ON_BY


@pytest.mark.parametrize("nodes", [NAMES, NAMES[3:4]], ids=["all", "one"])
@pytest.mark.parametrize("kind", ["signature", "vote", "in-use", "started", "finished"])
def test_events_that_were_never_recorded_are_missed(run: Sample, kind: str, nodes: list[str]) -> None:
    for node in nodes:
        run.remove(event=kind, node=node)
    assert run.failures() == set(RELIED_ON_BY[kind])


@pytest.mark.parametrize("kind", KINDS)
def test_one_event_of_any_kind_that_was_lost_is_missed(run: Sample, kind: str) -> None:
    run.written = dict(Counter([kind, *(event["event"] for event in run.events)]))
    assert run.failures() == set(RELIED_ON_BY[kind]) != set()


def test_a_start_needs_an_end_before_it(run: Sample) -> None:
    run.add(run.cut(3), NAMES[0], "started", journal="kept", disk="kept")
    assert "crashes" in run.failures()


def test_a_pause_does_not_excuse_a_node_that_votes(run: Sample) -> None:
    run.add(run.cut(2), NAMES[0], "fault", id=1, kind="pause")
    assert "on-time" in run.failures()


def test_one_that_still_waits_for_its_peers_need_not_say_what_is_in_use(run: Sample) -> None:
    run.restart(NAMES[:1], run.cut(2) + 20_000, "lost", "old")
    run.fault(NAMES[6:], "silence", run.cut(2) + 20_000, run.cut(5))
    run.unpublish(3)
    run.unpublish(4)
    run.remove(event="in-use", during=4)
    run.in_use(4, 2, NAMES[1:])
    assert "lacks `in-use`" in run.judge()["on-time"].examples[-1]
    for period in (3, 4):
        run.remove(event="vote", node=NAMES[0], period=period)
    assert run.failures() == set()


def test_one_that_never_votes_among_sound_peers_must_still_say_what_is_in_use(run: Sample) -> None:
    run.remove(event="vote", node=NAMES[0])
    run.remove(event="in-use", node=NAMES[0], during=4)
    assert any("lacks `in-use`" in it for it in run.judge()["on-time"].examples)
