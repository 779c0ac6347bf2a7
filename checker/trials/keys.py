"""Relays with offline keys upload from several machines, through voidings, snapshots and lost disks."""

import itertools
import json
import os
import shutil
from dataclasses import dataclass
from pathlib import Path

from judge.network import read_network
from rig.network import Network
from rig.operators import FOUNDERS, NETWORK, Operators
from rig.processes import clock_ahead
from rig.product import program, succeed
from rig.waiting import now_ms

from .events import Command
from .nemesis import Nemesis, Pace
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
    pace = Pace(RELAYS)
    relays = [Relay(stage, number, pace) for number in range(RELAYS)]
    stage.await_lists(2)
    stage.begin(*(relay.live for relay in relays))
    stage.await_lists(1)
    nemesis = Nemesis(stage, pace)
    nemesis.play(nemesis.forgetting, nemesis.voiding, nemesis.losses, nemesis.mishaps)
    stage.finish()
