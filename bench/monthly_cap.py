#!/usr/bin/env python3
"""Checks a cache's monthly cap against what its clients receive, through kills, a lost folder and a wrong clock.

Build with `cargo build --release -p lanternway`. It needs libfaketime, and takes up to three minutes.
"""

import os
import re
import shutil
import tempfile
import time
from contextlib import chdir, closing
from http.client import IncompleteRead

from rig.nodes import Node, up
from rig.processes import Processes, clock_ahead
from rig.waiting import wait_for
from rig.web import ask, free_address

MB = 1_000_000
LIFE_S = 2.5
# With periods of 4 s, a shift lasts 96 s.
PATIENCE_S = 200


class Capped:
    def __init__(self, processes: Processes, node: Node, cap: str) -> None:
        self.processes, self.node, self.private = processes, node, free_address()
        self.received = 0
        wait_for("a list", node.document)
        config = node.home / "config.toml"
        settings = re.sub(r"(?m)^capacity.*", "", config.read_text())
        config.write_text(f"monthly_traffic = '{cap}'\nprivate_listen = '{self.private}'\n{settings}")
        self.restart()

    def restart(self, lose_data: bool = False, ahead_s: int = 0) -> None:
        self.node.kill()
        if lose_data:
            shutil.rmtree(self.node.data_dir)
        env = os.environ | (clock_ahead(ahead_s) if ahead_s else {})
        self.node.pid = self.processes.spawn(self.node.name, self.node.command, env).pid

    def gauge(self, name: str) -> float:
        metrics = wait_for("metrics", lambda: ask(f"http://{self.private}/metrics")[1]).decode()
        return float(metrics.split(f"\nlanternway_traffic_{name} ")[1].split()[0])

    def download(self) -> bool:
        try:
            list_bytes = len(self.node.document())
        except IncompleteRead as cut:
            self.received += len(cut.partial)
            return False
        self.received += list_bytes
        return list_bytes > 0

    def is_listed(self, authority: Node) -> bool:
        address = self.node.url.removeprefix("http://")
        lines = authority.document().decode().splitlines()
        return any(address in line.split() and "Running" in line for line in lines)


def kill_under_load(cache: Capped) -> None:
    """Of 1 GB it may spend 100 MB at once."""
    kills = 0
    while not cache.gauge("closed"):
        end = time.monotonic() + LIFE_S
        while time.monotonic() < end:
            cache.download()
        cache.restart()
        kills += 1
    counted = cache.gauge("month_bytes")
    print(f"Closed after {kills} kills: counted {counted / MB:.1f} MB, received {cache.received / MB:.1f} MB")
    assert cache.received < 120 * MB
    cache.restart(lose_data=True, ahead_s=40 * 86400)
    assert cache.gauge("closed") and cache.gauge("month_bytes") >= counted and not cache.download()
    print("It stays closed without its data folder, and with its clock 40 days ahead")


def rest_and_return(cache: Capped, authority: Node) -> None:
    wait_for("its listing", lambda: cache.is_listed(authority) and cache.download())
    while not cache.gauge("resting"):
        assert all(cache.download() for _ in range(20))
    began = time.monotonic()
    wait_for("it to leave", lambda: not cache.is_listed(authority), every_s=0.2)
    print(
        f"It rested at {cache.received / MB:.0f} MB, and left the list {time.monotonic() - began:.1f} s later"
    )
    cache.restart()
    wait_for("its return", lambda: cache.is_listed(authority), PATIENCE_S, every_s=0.5)
    print(f"After a kill it was back {time.monotonic() - began:.0f} s from the start of its rest")


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, chdir(folder), closing(Processes()) as processes:
        nodes = up(processes, "--period=4s", "--relays=300", "--caches=3", "--clients=0")
        caches = [node for node in nodes if node.role == "cache"]
        kill_under_load(Capped(processes, caches[1], "1 GB"))
        rest_and_return(Capped(processes, caches[2], "10 TB"), nodes[0])


if __name__ == "__main__":
    main()
