"""Caches start empty and are referred to each other, while some of them die and clients keep asking."""

import itertools
import shutil
import time
from functools import partial
from pathlib import Path

from rig.product import program
from rig.waiting import now_ms
from rig.web import ask_tag

from .checks.servers import OPENING_MS
from .events import Holding, Traffic
from .stage import Server, Stage, whole

NETWORK = "--period 12s --relays 1000 --caches 3"
CACHES, CLIENTS = 60, 4
# In kB/s. An authority then feeds two caches and refers the rest, and faults come in the middle of feeds.
CAPACITIES, AUTHORITIES_CAPACITY = [300, 600, 1200], 80
CAP_BYTES = 10**9


def add_cache(stage: Stage, name: str, address: str, settings: str, group: int | None = None) -> None:
    config = Path(f"{name}.toml")
    config.write_text(
        f'network = "{stage.network_file}"\nkeys = "{name}-keys"\ndata_dir = "{name}"\n'
        f'listen = "{address}"\n{settings}\n'
    )
    command = [program(), "cache", "--config", str(config)]
    stage.add(name, Server(f"http://{address}", command, Path(name), group))


def ask_for_lists(stage: Stage, number: int) -> None:
    lot = stage.lot(f"client {number}")
    for life in itertools.count():
        for _ in range(lot.choice([1, 1, 8])):
            if stage.is_over():
                return
            stage.recorder.add(stage.fetch(f"client{number}-{life}"))
            time.sleep(lot.expovariate(1 / 3))


def drain(stage: Stage, name: str) -> None:
    began_ms, sent_bytes = now_ms(), 0
    while not stage.is_over():
        status, text = whole(stage.servers[name].url + "/v1/document")
        sent_bytes += len(text)
        time.sleep(0 if status == 200 else 0.2)
    stage.recorder.add(
        Traffic(node=name, began_ms=began_ms, ended_ms=now_ms(), cap_bytes=CAP_BYTES, sent_bytes=sent_bytes)
    )


def wave(stage: Stage, number: int) -> None:
    """All or most caches start empty at once. Within seconds a third of them fail, and some authorities too."""
    lot, caches = stage.lot(f"wave {number}"), stage.named("cache", "fallback")
    emptied = lot.sample(caches, round(lot.choice([1, 1, 0.7]) * len(caches)))
    with stage.failing(emptied, "empty-disk"):
        time.sleep(lot.uniform(0, stage.network.period_ms / 1000))
    victims = emptied[: len(emptied) // 3] + lot.sample(stage.named("authority"), lot.randint(0, 3))
    kinds = (lot.choice(["kill", "pause", *["empty-disk"] * (it in caches)]) for it in victims)
    stage.fail([(*it, lot.expovariate(1), lot.choice([0, 5, 25])) for it in zip(victims, kinds, strict=True)])
    stage.await_service(caches, OPENING_MS / 1000)


def play(stage: Stage) -> None:
    stage.adopt(NETWORK)
    with stage.failing(stage.named("authority"), "kill"):
        for name in stage.named("authority"):
            config = Path(stage.servers[name].command[-1])
            config.write_text(f"download_capacity = {AUTHORITIES_CAPACITY}\n{config.read_text()}")
    lot = stage.lot("capacities")
    for number in range(CACHES):
        add_cache(
            stage, f"cache{number}", f"127.{130 + number}.0.251:9030", f"capacity = {lot.choice(CAPACITIES)}"
        )
    add_cache(stage, "capped", "127.129.0.251:9030", f'monthly_traffic = "{CAP_BYTES // 10**9} GB"')
    stage.await_lists(3)
    stage.begin(partial(drain, stage, "capped"), *(partial(ask_for_lists, stage, it) for it in range(CLIENTS)))
    for number in itertools.takewhile(lambda _: not stage.is_over(), itertools.count()):
        # Neither a kill nor an empty data folder may give it more to spend. It needn't open again.
        stage.kill("capped")
        shutil.rmtree("capped")
        stage.start("capped")
        wave(stage, number)
    stage.finish()
    for name in stage.named("cache", "fallback"):
        began_ms, url = now_ms(), stage.servers[name].url
        periods = range(1, stage.network.period_at(began_ms) + 1)
        held = [it for it in periods if ask_tag(f"{url}/v1/document/{it}")[0] == 200]
        stage.recorder.add(Holding(node=name, began_ms=began_ms, ended_ms=now_ms(), periods=held))
