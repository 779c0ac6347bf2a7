"""Relays with offline keys upload from several machines, through voidings, snapshots and lost disks."""

import itertools
import json
import os
import shutil
import signal
import threading
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from judge.network import read_network
from rig.disks import Snapshot
from rig.network import Network
from rig.operators import FOUNDERS, NETWORK, Operators
from rig.processes import clock_ahead
from rig.product import program, succeed
from rig.waiting import now_ms, poll, sleep_until
from rig.web import ask

from .record import Command, Fault, Forgetting
from .stage import Server, Stage

PERIOD_S = 6
RELAYS = 48
MEAN_PAUSE_S = 25
# The short one ends while an upload is late, or void.
LIFETIMES = ["90d", "90d", "40s"]
CLOCKS_S = [0, 0, 0, -600, 20, -86400]


@dataclass(frozen=True)
class Key:
    serial: int = 0
    revokes_below: int = 0


class Pace:
    """Wakes relays just before a fault. It holds them while uploads are late, since a new one hides a loss."""

    def __init__(self) -> None:
        self._rush, self.hold = threading.Condition(), threading.Lock()

    def pause(self, seconds: float, heeds_hold: bool) -> None:
        with self._rush:
            self._rush.wait(seconds)
        if heeds_hold:
            with self.hold:
                pass

    def hurry(self) -> None:
        with self._rush:
            self._rush.notify(RELAYS // 2)


class Relay:
    """Its commands never overlap. A quarter keep their identity keys online, and another quarter are robbed."""

    def __init__(self, stage: Stage, number: int, pace: Pace) -> None:
        self._stage, self._number, self._pace = stage, number, pace
        self._lot, self._nicknames = stage.lot(f"relay {number}"), (f"n{it}" for it in itertools.count())
        self._home, self._newest = Path(f"relays/{number}"), Key()
        self._keys = {"first": Key(), "second": Key()}
        self._id = json.loads(succeed("relay-keys", "init", "--json", self._home / "offline"))["relays"][0][
            "id"
        ]
        if number % 4:
            self._renew()

    def live(self) -> None:
        lot = self._lot
        while not self._stage.is_over():
            if self._newest.serial and lot.random() < 0.4:
                if is_robbed := self._number % 4 == 1 and lot.random() < 0.6:
                    self._install("thief")
                    self._command("thief")
                self._renew(revoke=is_robbed)
            self._command(lot.choice(sorted(self._keys)), leaves=lot.random() < 0.25)
            self._pace.pause(min(lot.expovariate(1 / MEAN_PAUSE_S), 2 * MEAN_PAUSE_S), lot.random() < 0.8)

    def _renew(self, revoke: bool = False) -> None:
        options = ["--lifetime", self._lot.choice(LIFETIMES), *["--revoke"] * revoke]
        succeed("relay-keys", "renew", *NETWORK, *options, "--out", self._home / "new", self._home / "offline")
        serial = self._newest.serial + 1
        self._newest = Key(serial, serial if revoke else self._newest.revokes_below)
        self._install("first")
        self._install("second")

    def _install(self, folder: str) -> None:
        (self._home / folder).mkdir(exist_ok=True)
        shutil.copy(self._home / "new/offline/signing.key", self._home / folder)
        self._keys[folder] = self._newest

    def _command(self, folder: str, leaves: bool = False) -> None:
        key, nickname = self._keys[folder], None if leaves else next(self._nicknames)
        address = f"127.{10 + self._number}.{int(folder == 'thief')}.1:7000"
        words: list[object] = [
            "relay",
            "--dir",
            self._home / folder,
            "--timeout",
            self._lot.choice(["1s", "6s"]),
        ]
        words += ["--once", "--nickname", nickname, "--listen", address] if nickname else ["--leave"]
        words += [] if key.serial else ["--identity-key", self._home / "offline/identity.key"]
        began_ms = now_ms()
        code, said = self._stage.run(words, env=os.environ | clock_ahead(self._lot.choice(CLOCKS_S)))
        receipt = said if code == 0 else {}
        self._stage.recorder.add(
            Command(
                node=self._id,
                began_ms=began_ms,
                ended_ms=now_ms(),
                folder=folder,
                nickname=nickname,
                serial=key.serial,
                revokes_below=key.revokes_below,
                revision=receipt.get("revision"),
                listed_from=receipt.get("listed_from"),
            )
        )


class Nemesis:
    def __init__(self, stage: Stage, pace: Pace) -> None:
        self._stage, self._pace, self._lot = stage, pace, stage.lot("faults")
        self._quorum, self._ahead_s = stage.network.quorum, 0

    def play(self) -> None:
        episodes = [self._forgetting, self._voiding, self._losses, self._mishaps]
        while True:
            for episode in self._lot.sample(episodes, len(episodes)):
                if self._stage.is_over():
                    return
                episode(self._lot.sample(sorted(self._stage.servers), len(self._stage.servers)))
                self._stage.await_lists(2)

    def _mishaps(self, names: list[str]) -> None:
        """Up to five stop in the middle of uploads, so that commands fail and leave descriptors behind."""
        lot = self._lot
        self._pace.hurry()
        plan = [(it, lot.choice(["kill", "pause"]), lot.uniform(0, 0.3), lot.uniform(1, 14)) for it in names]
        self._stage.fail(plan[: lot.randint(3, 5)])

    def _losses(self, names: list[str]) -> None:
        """An origin freezes in the middle of uploads, while three others lose their disks in turn."""
        self._pace.hurry()
        time.sleep(self._lot.uniform(0, 0.3))
        with self._stage.failing(names[:1], "pause"):
            self._lose_disks(names[1:4])
            self._pace.hurry()
            time.sleep(2)

    def _lose_disks(self, names: list[str]) -> None:
        for name in names:
            self._stage.fail([(name, "empty-disk", 0, 0)])
            poll(partial(self._is_healthy, name), 5 * PERIOD_S)

    def _is_healthy(self, name: str) -> bool:
        return ask(self._stage.servers[name].url + "/health")[0] == 200

    def _forgetting(self, names: list[str]) -> None:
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
            time.sleep(0.5 * PERIOD_S)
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
                Forgetting(node="all", began_ms=began_ms, ended_ms=now_ms(), restored_ms=restored_ms)
            )
            stage.await_lists(4)

    def _voiding(self, names: list[str]) -> None:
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
        succeed(
            "network", "void", "--first", first - 1, "--last", last + 2, "--out", "new.toml", "network.toml"
        )
        os.replace("new.toml", "network.toml")
        stage.recorder.add(Fault(node=six[0], began_ms=began_ms, ended_ms=now_ms(), kind="voiding"))
        stage.start(*names)


def play(stage: Stage) -> None:
    vacant = stage.lot("seats").randint(0, 1)
    operators = Operators(stage.processes, Network(PERIOD_S))
    operators.assemble(vacant=vacant)
    stage.network = read_network(stage.network_file)
    for name in FOUNDERS[: len(FOUNDERS) - vacant]:
        command = [program(), "authority", "--config", f"{name}/authority.toml"]
        stage.add(
            name, Server(f"http://127.0.0.1:{operators.network.ports[name]}", command, Path(name, "data"))
        )
    pace = Pace()
    relays = [Relay(stage, number, pace) for number in range(RELAYS)]
    stage.await_lists(2)
    stage.begin(*(relay.live for relay in relays))
    stage.await_lists(1)
    Nemesis(stage, pace).play()
    stage.finish()
