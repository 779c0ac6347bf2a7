"""A client is on the new list from its top, if an honest fallback had it on time."""

import pytest
from sample import Sample


def watch(run: Sample, last_old_ms: int) -> None:
    """A watcher's last use of period 3 is this long after the top of period 4."""
    run.remove(event="use")
    run.add(run.cut(4) - 1, "watcher1", "running", clock_offset_ms=0)
    for period, after_ms in ((3, last_old_ms), (4, last_old_ms + 1000)):
        at = run.network.valid_after_ms(4) + after_ms
        run.add(at, "watcher1", "use", period=period, clock_ms=at, held="rebuilt", used=True, cause=None)


@pytest.mark.parametrize(("last_old_ms", "verdict"), [(-1, "pass"), (0, "fail")])
def test_a_running_client_switches_at_the_top(run: Sample, last_old_ms: int, verdict: str) -> None:
    watch(run, last_old_ms)
    assert run.judge()["current"].verdict == verdict


def test_a_watcher_that_recorded_no_use_fails(run: Sample) -> None:
    watch(run, -1)
    run.remove(event="use")
    assert run.failures() == {"current"}


@pytest.mark.parametrize(("cache", "verdict"), [("cache2", "fail"), ("cache1", "untested")])
def test_only_the_lack_of_an_honest_fallback_excuses_it(run: Sample, cache: str, verdict: str) -> None:
    watch(run, 5000)
    run.fault([cache], "bad-cache", run.cut(4), run.cut(5))
    assert run.judge()["current"].verdict == verdict


@pytest.mark.parametrize(
    ("name", "ms", "unfinished", "verdict"),
    [
        ("ahead", 250, 0, "pass"),
        ("ahead", 251, 0, "fail"),
        ("warm", 10_000, 0, "pass"),
        ("warm", 10_001, 0, "fail"),
        ("cold", 10_001, 0, "fail"),
        ("cold", 1, 1, "fail"),
    ],
)
def test_a_fetch_takes_seconds(run: Sample, name: str, ms: int, unfinished: int, verdict: str) -> None:
    waits = {each: {"ms_counts": [], "unfinished": 0} for each in ("ahead", "warm", "cold")}
    waits[name] = {"ms_counts": [[ms, 5]], "unfinished": unfinished}
    run.add(run.cut(5), "clients1", "wave", period=4, record={each: {"waits": waits[each]} for each in waits})
    assert run.judge()["current"].verdict == verdict
