"""The authorities' operators, who keep changing what they vote for, and seldom agree."""

import json
import time
from pathlib import Path

from rig.operators import FOUNDERS, identity, keys
from rig.waiting import now_ms

from ..events import Setting
from ..stage import Stage
from .auditors import any_list
from .clients import MIRROR
from .hosts import write_whole

PROOFS = "param key-proofs"


class Voters:
    def __init__(self, stage: Stage, suspects: dict[str, str]) -> None:
        self._stage, self._lot = stage, stage.lot("votes")
        mover, bad_exit, rejected = suspects
        # All name the mover by its first address, which it then leaves.
        self._patterns = {mover: suspects[mover].rsplit(":", 1)[0]}
        self._disputed = [f"bad-exit {bad_exit}", f"reject {rejected}", f"fallback {MIRROR}", "param trial"]
        self._bases = {name: Path(name, "authority.toml").read_text() for name in FOUNDERS}
        self._values: dict[str, dict[str, int]] = {name: {} for name in FOUNDERS}
        agreed = {"param production-rules": 1, f"bad-exit {mover}": 1, PROOFS: self._lot.randint(0, 1)}
        for name in FOUNDERS:
            self._write(name, dict.fromkeys(self._disputed, 0) | agreed)

    def vote(self) -> None:
        lot = self._lot
        while not self._stage.is_over():
            for setting in lot.sample(self._disputed, 2):
                value = lot.randint(0, 3 if setting.startswith("param") else 1)
                for name in lot.sample(FOUNDERS, lot.choice([2, 4, 5, 7, 9])):
                    self._write(name, {setting: value})
            if lot.random() < 0.2:
                value = 1 - self._values[FOUNDERS[0]][PROOFS]
                for name in FOUNDERS:
                    self._write(name, {PROOFS: value})
            time.sleep(lot.uniform(0.5, 3) * self._stage.network.period_ms / 1000)

    def renew_keys(self) -> None:
        """Without a restart. A thief counts as a liar for three more lists, so they take their time."""
        stage, lot = self._stage, self._stage.lot("signing keys")
        while not stage.is_over():
            time.sleep(lot.uniform(4, 8) * stage.network.period_ms / 1000)
            if document := any_list(stage, lot, 0):
                Path("current.txt").write_text(document.text)
                name, verb = lot.choice(FOUNDERS), lot.choice(["rotate", "revoke"])
                stage.note(
                    name, verb, ["keys", verb, *identity(name), *keys(name), "--document", "current.txt"]
                )

    def _write(self, name: str, changes: dict[str, int]) -> None:
        began_ms = now_ms()
        self._values[name] |= changes
        values = [(it.split()[0], it.split()[1], value) for it, value in self._values[name].items()]

        def named(kind: str) -> str:
            return json.dumps(
                [self._patterns.get(it, it) for its, it, value in values if its == kind and value]
            )

        params = ", ".join(f"{it} = {value}" for kind, it, value in values if kind == "param")
        write_whole(
            Path(name, "authority.toml"),
            f"{self._bases[name]}params = {{ {params} }}\n"
            f"bad_exits = {named('bad-exit')}\nreject = {named('reject')}\nfallbacks = {named('fallback')}\n"
            'required_version = { version = "0.5.0", from = "2020-01-01T00:00:00Z" }\n',
        )
        for setting, value in changes.items():
            self._stage.recorder.add(
                Setting(node=name, began_ms=began_ms, ended_ms=now_ms(), name=setting, value=value)
            )
