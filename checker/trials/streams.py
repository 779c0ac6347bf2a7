"""Clients on bad lines, most without datagrams, are killed and put to sleep while their servers fail."""

import itertools
import random
import signal
import subprocess
import time
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from .lines import Line, Quality
from .stage import Stage

NETWORK = "--period 15s --relays 3000 --caches 22"
# Roughly. A mishap should come while the snapshot is on its way.
SNAPSHOT_KBIT = 1400
CLIENTS = 32
TROUBLES = [None] * 3 + ["slowness", *["cut flows"] * 2, *["trickles"] * 2, "a policer", "a censor"]
# Between the spells of faults, so that exposure can be judged.
CALM_S = 70
# These never fail: two that are listed as fallbacks, and two that `--from` names, with a known key and without.
LISTED, PINNED = ["cache21", "cache22"], ["fallback8", "cache20"]


class Client:
    def __init__(self, stage: Stage, number: int) -> None:
        self._stage, self._number, self._lot = stage, number, stage.lot(f"client {number}")
        self._line = Line(number)
        self._names = {int(it.url.rsplit(":", 1)[1]): name for name, it in stage.servers.items()}

    def live(self) -> None:
        """Each life has its own line and folder, and begins cold."""
        lot = self._lot
        for life in itertools.count():
            name, trouble = f"client{self._number}-{life}", lot.choice(TROUBLES)
            quality = Quality(
                lot.choice([450, 450, 1000, 4000]), lot.choice(["drop", "drop", "reject", "accept"])
            )
            only_from = lot.choice(PINNED) if trouble != "a censor" and lot.random() < 0.2 else None
            for visit in range(lot.choice([1, 2, 5])):
                if self._stage.is_over():
                    return
                # A client learns the listed fallbacks from its first list.
                present = None if (trouble, visit) == ("a censor", 0) else trouble
                self._line.become(spoilt := self._spoilt(quality, present, random.Random(name)))
                span_s = 0.1 if visit else max(SNAPSHOT_KBIT / spoilt.kbit_s, 10 * bool(present))
                mishaps = lot.choices(["kill", "kill", "sleep", "an outage"], k=lot.choice([0, 1, 2, 5]))
                for mishap in [*mishaps, None]:
                    if self._fetch(name, present, only_from, mishap, span_s * lot.random()):
                        break
                time.sleep(0 if self._stage.is_over() else lot.choice([8, 15, 30]))

    def _spoilt(self, quality: Quality, trouble: str | None, lot: random.Random) -> Quality:
        caches = [port for port, name in self._names.items() if not name.startswith("authority")]
        match trouble:
            case "slowness":
                return replace(quality, kbit_s=lot.choice([120, 250]))
            case "cut flows":
                return replace(quality, cut_bytes=lot.choice([6000, 16000, 30000]))
            case "trickles":
                return replace(
                    quality, trickling=lot.sample(caches, lot.choice([len(caches) // 2, len(caches)]))
                )
            case "a policer":
                return replace(quality, policed_kb_s=lot.choice([20, 60]))
            case "a censor":
                return replace(quality, reaches=[it for it in caches if self._names[it].startswith("listed")])
        return quality

    def _fetch(
        self, name: str, trouble: str | None, only_from: str | None, mishap: str | None, delay_s: float
    ) -> bool:
        words = ["--from", self._stage.servers[only_from].url] if only_from else []
        meddle = partial(self._meddle, mishap, delay_s)
        fetch = self._stage.fetch(name, *words, prefix=self._line.host.prefix, meddle=meddle)
        seen_by = sorted(self._names.get(port, f"port {port}") for port in self._line.take_ports())
        mishap = None if mishap == "kill" else mishap
        self._stage.recorder.add(
            replace(fetch, trouble=trouble, mishap=mishap, seen_by=seen_by, only_from=only_from)
        )
        return fetch.code == 0

    def _meddle(self, mishap: str | None, delay_s: float, process: subprocess.Popen[bytes]) -> None:
        length_s = self._lot.uniform(1, 8)
        with suppress(subprocess.TimeoutExpired):
            if not mishap or process.wait(delay_s) is not None:
                return
        if mishap == "kill":
            process.kill()
        elif mishap == "sleep":
            process.send_signal(signal.SIGSTOP)
            time.sleep(4 * length_s)
            process.send_signal(signal.SIGCONT)
        else:
            with self._line.down():
                time.sleep(length_s)


def play(stage: Stage) -> None:
    stage.adopt(NETWORK, listed=LISTED)
    urls = ", ".join(f'"{stage.servers[it].url}"' for it in stage.named("listed"))
    for name in stage.named("authority"):
        config = Path(stage.servers[name].command[-1])
        config.write_text(f"fallbacks = [{urls}]\n{config.read_text()}")
    stage.await_lists(3)
    stage.begin(*(Client(stage, number).live for number in range(CLIENTS)))
    lot, caches = stage.lot("faults"), [it for it in stage.named("cache", "fallback") if it not in PINNED]
    while not stage.is_over():
        time.sleep(CALM_S)
        for _ in range(3):
            kinds = [(it, lot.choice(["kill", "pause", "empty-disk"])) for it in lot.sample(caches, 9)]
            kinds += [(it, lot.choice(["kill", "pause"])) for it in lot.sample(stage.named("authority"), 2)]
            stage.fail([(*it, lot.uniform(0, 6), lot.uniform(0, 10)) for it in kinds])
    stage.finish()
