"""Episodes of faults among the authorities, which begin while relays upload."""

import os
import signal
import threading
import time
from collections.abc import Callable, Sequence
from functools import partial

from rig.disks import Snapshot
from rig.processes import clock_ahead
from rig.product import succeed
from rig.waiting import now_ms, poll, sleep_until
from rig.web import ask

from .events import ALL, Fault, Forgetting
from .stage import Stage

# Long enough for a program that has a fault of its own to restart after that.
ROLLOUT_PERIODS = 7


class Pace:
    """Wakes relays just before a fault. It holds them while uploads are late, since a new one hides a loss."""

    def __init__(self, relays: int) -> None:
        self._relays = relays
        self._rush, self.hold = threading.Condition(), threading.Lock()

    def pause(self, seconds: float, heeds_hold: bool) -> None:
        with self._rush:
            self._rush.wait(seconds)
        if heeds_hold:
            with self.hold:
                pass

    def hurry(self) -> None:
        with self._rush:
            self._rush.notify(self._relays // 2)


class Nemesis:
    def __init__(self, stage: Stage, pace: Pace) -> None:
        self._stage, self._pace, self._lot = stage, pace, stage.lot("faults")
        self._quorum, self._ahead_s = stage.network.quorum, 0
        self._period_s = stage.network.period_ms / 1000

    def play(self, *episodes: Callable[[list[str]], None]) -> None:
        """Each gets the authorities in an order of its own."""
        names = self._stage.authorities
        while True:
            for episode in self._lot.sample(episodes, len(episodes)):
                if self._stage.is_over():
                    return
                episode(self._lot.sample(names, len(names)))
                self._stage.await_lists(2)

    def mishaps(self, names: list[str], kinds: Sequence[str] = ("kill", "pause")) -> None:
        """Up to five stop in the middle of uploads, so that commands fail and leave descriptors behind."""
        lot = self._lot
        self._pace.hurry()
        plan = [(it, lot.choice(kinds), lot.uniform(0, 0.3), lot.uniform(1, 14)) for it in names]
        self._stage.fail(plan[: lot.randint(3, 5)])

    def outage(self, names: list[str]) -> None:
        """So many are away, and for so long, that every list expires."""
        kinds = [self._lot.choice(["kill", "reboot", "cut"]) for _ in names]
        plan = [(*it, 0, self._lot.uniform(5, 6) * self._period_s) for it in zip(names, kinds, strict=True)]
        self._stage.fail(plan[: self._lot.randint(len(names) - self._quorum + 1, len(names))])

    def losses(self, names: list[str], kinds: Sequence[str] = ("empty-disk",) * 3) -> None:
        """An origin freezes in the middle of uploads, while three others lose their disks in turn."""
        self._pace.hurry()
        time.sleep(self._lot.uniform(0, 0.3))
        with self._stage.failing(names[:1], "pause"):
            self._lose_disks(names[1:4], kinds)
            self._pace.hurry()
            time.sleep(2)

    def _lose_disks(self, names: list[str], kinds: Sequence[str]) -> None:
        for name, kind in zip(names, kinds, strict=True):
            self._stage.fail([(name, kind, 0, 0)])
            poll(partial(self._is_healthy, name), 5 * self._period_s)

    def _is_healthy(self, name: str) -> bool:
        return ask(self._stage.servers[name].url + "/health")[0] == 200

    def forgetting(self, names: list[str]) -> None:
        """Just six give receipts. Enough of them then go back to snapshots to make a quorum with the absent."""
        stage, absent = self._stage, names[self._quorum :]
        holders, forgetters = names[: len(absent)], names[len(absent) : self._quorum]
        with stage.failing(absent, "kill"):
            sleep_until(stage.network.deadline_ms(stage.network.period_at(now_ms()) + 1))
            began_ms, snapshots = now_ms(), []
            for name in forgetters:
                stage.processes.send(name, signal.SIGSTOP)
                snapshots.append(Snapshot(name))
                stage.processes.send(name, signal.SIGCONT)
            self._pace.hurry()
            time.sleep(0.5 * self._period_s)
            stage.kill(*holders, *forgetters)
            restored_ms = now_ms()
            for snapshot in snapshots:
                snapshot.boot()
        with self._pace.hold:
            stage.start(*forgetters)
            # After the longer absences the holders' votes can't name the uploads, which must be renewed.
            stage.await_lists(self._lot.choice([3, 15, 17]))
            stage.start(*holders)
            stage.recorder.add(
                Forgetting(node=ALL, began_ms=began_ms, ended_ms=now_ms(), restored_ms=restored_ms)
            )
            stage.await_lists(4)

    def voiding(self, names: list[str]) -> None:
        """Six start with their clocks ahead and sign for a while, and the operators then void those periods."""
        stage, six, began_ms = self._stage, names[: self._quorum], now_ms()
        self._ahead_s += self._lot.choice([3600, 3 * 86400])
        self._pace.hurry()
        time.sleep(self._lot.uniform(0.2, 1))
        stage.kill(*six)
        stage.start(*six, env=os.environ | clock_ahead(self._ahead_s))
        stage.await_lists(2)
        self._pace.hurry()
        stage.await_lists(self._lot.randint(1, 3))
        stage.kill(*names)
        first, last = (stage.network.period_at(ms + 1000 * self._ahead_s) for ms in (began_ms, now_ms()))
        declare_void(first - 1, last + 2)
        stage.recorder.add(Fault(node=six[0], began_ms=began_ms, ended_ms=now_ms(), kind="voiding"))
        stage.start(*names)

    def coming_voiding(self, _: list[str]) -> None:
        """Coming periods are voided, and every program restarts with that at a time of its own."""
        stage, began_ms = self._stage, now_ms()
        first = stage.network.period_at(began_ms) + ROLLOUT_PERIODS
        declare_void(first, last := first + self._lot.randint(0, 1))
        stage.fail([(it, "kill", self._lot.uniform(0, 2) * self._period_s, 0) for it in stage.servers])
        sleep_until(stage.network.valid_after_ms(last + 1))
        stage.recorder.add(Fault(node=ALL, began_ms=began_ms, ended_ms=now_ms(), kind="coming-voiding"))


def declare_void(first: int, last: int) -> None:
    succeed("network", "void", "--first", first, "--last", last, "--out", "new.toml", "network.toml")
    os.replace("new.toml", "network.toml")
