"""A small record of a trial passes, and each fault that is planted in it fails the check that should see it."""

import shutil
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from sample import RELAY, Sample, sha256

from trials.events import (
    Answer,
    Command,
    Crash,
    Event,
    Fault,
    Fetch,
    Forgetting,
    Holding,
    Stall,
    Traffic,
)
from trials.record import Recorder
from trials.verdicts import judge_trial

PERIODS = range(2, 8)
# test_users.py has the others.
CHECKS = "one-list caught-up opens history exact-bytes delivered seen cap endures receipts order revoked-keys"


class Trial:
    """A cache starts empty in period 3, and a relay's revision 2 has a receipt for that period."""

    def __init__(self, sample: Sample) -> None:
        self._sample, self.recorder = sample, Recorder(sample.folder / "trial")
        self.events: dict[str, Event] = {}
        self.files: dict[int, str] = {}
        for period in PERIODS:
            self.publish(period, revision=min(period - 1, 2))
        self.add("start", Fault, "cache1", 3, 5, kind="empty-disk")
        self.add("answer", Answer, "cache1", 3, 9, status=200, file=self.files[3])
        self.add("holding", Holding, "cache1", 7, 9, periods=list(PERIODS))
        self.add("traffic", Traffic, "capped", 7, 9, cap_bytes=1000, sent_bytes=200)
        self.fetch("cold", 6, 5, is_cold=True, seen_by=caches(12))
        self.fetch("warm", 7, 5, seen_by=caches(2))
        self.add("refused", Command, RELAY[:22], 2, 1, folder="first", nickname="old", serial=1)
        terms = {"serial": 2, "revokes_below": 2, "revision": 2, "listed_from": 3}
        self.add("receipt", Command, RELAY[:22], 2, 5, folder="second", nickname="a", **terms)

    def add(self, label: str, kind: type[Event], node: str, period: int, second: int, /, **fields: Any) -> None:  # noqa: ANN401
        self.events[label] = kind(node=node, **self.during(period, second), **fields)

    def during(self, period: int, second: int) -> dict[str, Any]:
        began_ms = self._sample.network.valid_after_ms(period) + 1000 * second
        return {"began_ms": began_ms, "ended_ms": began_ms + 1000}

    def change(self, label: str, **fields: Any) -> None:  # noqa: ANN401
        self.events[label] = replace(self.events[label], **fields)

    def fetch(self, label: str, period: int, second: int, held: int = 0, **fields: Any) -> None:  # noqa: ANN401
        list_held = {"file": self.files[held or period], "digest": self._sample.digests[held or period]}
        self.add(label, Fetch, "client", period, second, code=0, **list_held, **fields)

    def publish(self, period: int, revision: int | None, nickname: str = "a", signers: int = 6) -> None:
        body = self._sample.body(period, revision)
        before = body.split("\nannex ")[1][:64]
        annex = (self._sample.folder / "bodies" / before).read_text().replace(" a ", f" {nickname} ")
        body = body.replace(before, self.recorder.keep(annex.encode()))
        digest = self._sample.digests[period] = sha256(body)
        signatures = "".join(f"{self._sample.line(seat, period, digest)}\n" for seat in range(signers))
        self.files[period] = self.recorder.keep((body + signatures).encode())
        self.add(f"list {period}", Answer, "authority1", period, 0, status=200, file=self.files[period])

    def verdicts(self) -> dict[str, str]:
        shutil.copy(self._sample.folder / "network.toml", self.recorder.folder)
        for event in self.events.values():
            self.recorder.add(event)
        verdicts = {it.name: it.verdict for it in judge_trial(self.recorder.folder).others}
        return {name: verdicts[name] for name in CHECKS.split()}

    def failures(self) -> set[str]:
        return {name for name, verdict in self.verdicts().items() if verdict == "fail"}


def caches(count: int) -> list[str]:
    return [f"cache{number}" for number in range(count)]


def second_list(trial: Trial) -> None:
    trial.events["twin"] = trial.events["list 2"]
    trial.publish(2, revision=None)


def thief_returns(trial: Trial) -> None:
    trial.add("theft", Command, RELAY[:22], 3, 5, folder="thief", nickname="thief", serial=1)
    trial.publish(4, revision=3, nickname="thief")


def refused_upload_wins(trial: Trial) -> None:
    trial.change("receipt", revokes_below=0)
    trial.publish(4, revision=3, nickname="old")


def forget(trial: Trial, missing_in: range) -> None:
    """The holders are back for the cut of period 4, so period 6 must show the upload."""
    began_ms, ended_ms = trial.during(2, 4)["began_ms"], trial.during(3, 0)["began_ms"]
    trial.events["loss"] = Forgetting(
        node="all", began_ms=began_ms, ended_ms=ended_ms, restored_ms=began_ms + 3000
    )
    for period in missing_in:
        trial.publish(period, revision=None)
    trial.change("answer", file=trial.files[3])
    trial.fetch("cold", 6, 5, is_cold=True)


PLANTED: dict[str, tuple[str, Callable[[Trial], None]]] = {
    "a second list": ("one-list", second_list),
    "five signatures": ("one-list", lambda it: it.publish(4, revision=2, signers=5)),
    "another period's list": ("one-list", lambda it: it.change("list 4", asked=5)),
    "an answer before catching up": ("caught-up", lambda it: it.change("answer", file=it.files[2])),
    "a denial": ("caught-up", lambda it: it.add("404", Answer, "cache1", 3, 20, status=404, file=None)),
    "a list too early": ("caught-up", lambda it: it.change("answer", file=it.files[4])),
    "a cache that stays closed": ("opens", lambda it: it.change("answer", status=503, file=None)),
    "a hole in the history": ("history", lambda it: it.change("holding", periods=[2, 4, 5, 6, 7])),
    "other bytes": ("exact-bytes", lambda it: it.change("warm", digest=sha256("other"))),
    "a list ahead of its time": ("exact-bytes", lambda it: it.fetch("cold", 6, 5, held=7, is_cold=True)),
    "a kill that sets back": ("exact-bytes", lambda it: it.change("warm", code=None, file=it.files[5])),
    "no list": ("delivered", lambda it: it.change("warm", code=1)),
    "no list after a sleep": (
        "delivered",
        lambda it: it.change("warm", code=1, mishap="sleep"),
    ),
    "a stale list": ("delivered", lambda it: it.fetch("warm", 7, 5, held=6)),
    "13 see a new client": ("seen", lambda it: it.change("cold", seen_by=caches(13))),
    "3 see a refresh": ("seen", lambda it: it.change("warm", seen_by=caches(3))),
    "9 guards": ("seen", lambda it: it.change("warm", seen_by=caches(9), trouble="trickles")),
    "a server beside --from": ("seen", lambda it: it.change("warm", only_from="cache0")),
    "a cap that is overrun": ("cap", lambda it: it.change("traffic", sent_bytes=201)),
    "a crash": ("endures", lambda it: it.add("crash", Crash, "cache1", 4, 0)),
    "a stall": ("endures", lambda it: it.add("stall", Stall, "all", 4, 0)),
    "a relay that is dropped early": ("receipts", lambda it: it.publish(5, revision=None)),
    "a late upload that is too late": ("receipts", lambda it: forget(it, range(3, 7))),
    "a refused upload that wins": ("order", refused_upload_wins),
    "a revoked key that wins": ("revoked-keys", thief_returns),
}


@pytest.fixture
def trial(tmp_path: Path) -> Trial:
    return Trial(Sample(tmp_path))


def test_every_check_judges_the_sample_and_passes(trial: Trial) -> None:
    assert set(trial.verdicts().values()) == {"pass"}


def test_a_forgotten_upload_may_be_late(trial: Trial) -> None:
    forget(trial, range(3, 6))
    assert trial.failures() == set()


@pytest.mark.parametrize("name", PLANTED)
def test_a_planted_fault_fails_its_own_check(trial: Trial, name: str) -> None:
    check, plant = PLANTED[name]
    plant(trial)
    assert trial.failures() == {check}
