"""Hosts of many running relays, whose operators keep editing their files, and relays that retire their keys."""

import itertools
import json
import time
from dataclasses import replace
from pathlib import Path

from judge.commitments import spell
from rig.product import succeed
from rig.waiting import now_ms

from ..events import Retirement, Section
from ..stage import Stage

HOSTS, FOUNDERS_ON_A_HOST = 3, 30
# Of each host's founders, the first are edited, and the last share one wide range with those of other hosts.
EDITED, NEIGHBOURS = 8, 8
# After the founding, each host adds this many on one address that all share.
LATECOMERS = 7
POLICIES = ["reject:1-65535", "reject:1-65535", "accept:80,443", "accept:22,443"]
BANDWIDTH = 5000
# Each relay listens on a port of its own, by which an app finds its folder.
FIRST_PORT = 7000


def folder_at(address: str) -> Path:
    number = int(address.rsplit(":", 1)[1]) - FIRST_PORT
    return Path(f"host{number % HOSTS}", "data", f"r{number}")


def write_whole(path: Path, text: str) -> None:
    draft = path.with_suffix(".draft")
    draft.write_text(text)
    draft.replace(path)


def make_identities(*folders: Path) -> list[str]:
    return [it["id"] for it in json.loads(succeed("relay-keys", "init", "--json", *folders))["relays"]]


class RelayHost:
    def __init__(self, stage: Stage, number: int) -> None:
        self.name, self._stage, self._lot = f"host{number}", stage, stage.lot(f"host {number}")
        self.file, self.data_dir = Path(self.name, "relays.toml"), Path(self.name, "data")
        numbers = range(number, HOSTS * (FOUNDERS_ON_A_HOST + LATECOMERS), HOSTS)
        ids = make_identities(*(Path(self.name, "keys", f"r{it}") for it in numbers))
        self._numbers = dict(zip(ids, numbers, strict=True))
        self._sections: dict[str, Section] = {}
        self._edited, self._latecomers = ids[:EDITED], ids[FOUNDERS_ON_A_HOST:]
        # By id, with their first addresses: those that the authorities' operators sanction. The first moves.
        self.suspects = {it: self._address(it, 1) for it in (ids[0], ids[EDITED], ids[EDITED + 1])}
        self._write(*(self._new_section(it) for it in ids[:FOUNDERS_ON_A_HOST]))

    def edit(self) -> None:
        stage, lot = self._stage, self._lot
        for turn in itertools.count():
            time.sleep(lot.uniform(0.2, 1.4) * stage.network.period_ms / 1000)
            if stage.is_over():
                return
            if turn > 2 and self._latecomers:
                self._write(self._new_section(self._latecomers.pop()))
            old = self._sections[lot.choice(self._edited)]
            moved = replace(old, address=self._address(old.node, lot.randint(1, 3)))
            changes = [
                replace(old, nickname=f"r{self._numbers[old.node]}t{turn}"),
                replace(old, key=self._new_key()),
                replace(old, policy=lot.choice(POLICIES)),
                replace(old, address=None),
                moved,
            ]
            self._write(lot.choice(changes) if old.address else moved)

    def _address(self, relay: str, host_part: int) -> str:
        number = self._numbers[relay]
        if number >= HOSTS * FOUNDERS_ON_A_HOST:
            return f"127.201.0.1:{FIRST_PORT + number}"
        wide = 200 if number >= HOSTS * (FOUNDERS_ON_A_HOST - NEIGHBOURS) else 30 + number
        return f"127.{wide}.{number}.{host_part}:{FIRST_PORT + number}"

    def _new_key(self) -> str:
        # A key has one spelling only if it is below the prime.
        return spell(self._lot.randbytes(31) + b"\1")

    def _new_section(self, relay: str) -> Section:
        return Section(
            node=relay,
            began_ms=0,
            ended_ms=0,
            host=self.name,
            address=self._address(relay, 1),
            nickname=f"r{self._numbers[relay]}",
            key=self._new_key(),
            policy=self._lot.choice(POLICIES),
        )

    def _write(self, *sections: Section) -> None:
        began_ms = now_ms()
        for section in sections:
            self._sections[section.node] = section
            write_whole(Path(self.name, f"r{self._numbers[section.node]}.onion"), f"{section.key}=\n")
        text = 'network = "../network.toml"\ndata_dir = "data"\n'
        for it in (it for it in self._sections.values() if it.address):
            number = self._numbers[it.node]
            text += (
                f'[relay.r{number}]\nlisten = "{it.address}"\nnickname = "{it.nickname}"\n'
                f'exit_policy = "{it.policy}"\nbandwidth = {BANDWIDTH}\nonion_key = "r{number}.onion"\n'
                f'identity_key = "keys/r{number}/identity.key"\nfamily_key = "family{number // 12}.key"\n'
            )
        write_whole(self.file, text)
        for section in sections:
            self._stage.recorder.add(replace(section, began_ms=began_ms, ended_ms=now_ms()))


def retire_keys(stage: Stage) -> None:
    """Each key uploads, is retired from an empty folder, and then tries to return."""
    for number in itertools.takewhile(lambda _: not stage.is_over(), itertools.count()):
        home = Path(f"retired/{number}")
        (relay,) = make_identities(home / "keys")
        words = ["relay", "--identity-key", home / "keys/identity.key", "--timeout", "6s", "--dir"]
        upload = [*words, home / "first", "--once", "--listen", f"127.202.{number}.1:7000"]
        stage.note(relay, "upload", upload)
        time.sleep(stage.lot(relay).uniform(0, 2) * stage.network.period_ms / 1000)
        run = stage.note(relay, "retire", [*words, home / "second", f"--retire={relay}"])
        if run.code == 0:
            times = {"began_ms": run.began_ms, "ended_ms": run.ended_ms}
            stage.recorder.add(Retirement(node=relay, listed_from=run.said["listed_from"], **times))
        for _ in range(2):
            stage.note(relay, "upload", upload)
            time.sleep(stage.network.period_ms / 1000)
