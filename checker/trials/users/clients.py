"""`fetch` and `follow`, for lists and maps, from servers and from a mirror."""

import itertools
import sys
import time
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from rig.waiting import now_ms

from ..events import View
from ..stage import Stage

MIRROR_PORT, MIRROR_FOLDER = 8080, Path("www/lists")
MIRROR = f"http://127.0.0.1:{MIRROR_PORT}/lists/"
FOLLOWED = Path("followed.txt")
# In periods. After the longest, a client's list has expired.
PAUSES = [0.2, 0.5, 1, 2, 7]


def serve_mirror(stage: Stage) -> None:
    """Any web server must do, so it is the simplest."""
    options = ["--bind", "127.0.0.1", "--directory", str(MIRROR_FOLDER.parent), str(MIRROR_PORT)]
    stage.processes.spawn("web", [sys.executable, "-m", "http.server", *options])


def load(stage: Stage) -> list[Callable[[], None]]:
    kinds = itertools.product([False, True], [False, False, True])
    return [partial(watch_follower, stage), *(partial(fetch, stage, n, *it) for n, it in enumerate(kinds))]


def fetch(stage: Stage, number: int, wants_map: bool, uses_mirror: bool) -> None:
    lot = stage.lot(f"client {number}")
    words = ["--map"] * wants_map + ["--from", MIRROR] * uses_mirror
    for life in itertools.count():
        for _ in range(lot.choice([1, 3, 12])):
            if stage.is_over():
                return
            done = stage.fetch(f"client{number}-{life}", *words)
            stage.recorder.add(replace(done, only_from="mirror" if uses_mirror else None))
            time.sleep(lot.choice(PAUSES) * lot.random() * stage.network.period_ms / 1000)


def watch_follower(stage: Stage) -> None:
    while not stage.is_over():
        began_ms = now_ms()
        try:
            file = stage.recorder.keep(FOLLOWED.read_bytes())
        except FileNotFoundError:
            file = None
        stage.recorder.add(
            View(node="follower", began_ms=began_ms, ended_ms=now_ms(), file=file, is_out_file=True)
        )
        time.sleep(0.5)
