#!/usr/bin/env python3
"""Measures what a history of documents costs one cache on one core. Needs taskset.

A new cache fetches its history from an origin, follows one more document, and restarts. It then
follows an hour in which a quarter of the relays change keys, and one in which a fifth leave. After
each step it is asked for the delta from every document of the last week, shortest lag first, and
then for the two steps from every older one.

Each delta must have the same bytes as the origin's. So `--program` with an earlier release and
`--documents 168` shows that they agree.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from one_cache import HISTORY, UNPACED_KB_S, build

from rig.processes import cpu_seconds, running
from rig.product import PROGRAMS
from rig.web import fetch, free_address

SLEEPERS_LAG = 48
LONG_HISTORY = 770
BAD_HOURS = {"a quarter change keys": b"key = 0.25", "a fifth leave": b"leave = 0.2"}


class Bench:
    """An origin with a history of documents, and the folder of a cache that follows it."""

    def __init__(self, stack: ExitStack, program: Path, relays: int, documents: int, has_maps: bool) -> None:
        self.documents = documents
        self.forms = ["list"] + ["map"] * has_maps
        self.publish = "/publish?key-proofs" if has_maps else "/publish"
        self.updates = ["/v1/update"] + ["/v1/map/update"] * has_maps
        self.cpu, *others = map(str, sorted(os.sched_getaffinity(0)))
        if not others:
            raise SystemExit("the cache and its origin need a CPU each")
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.origin, self.cache = free_address(), free_address()
        # The history's last document must still be usable, so no more hours fit.
        last = documents + 1 + len(BAD_HOURS)
        origin = (PROGRAMS / "examples/origin", self.folder, self.origin, str(last), str(relays))
        self.origin_pid = stack.enter_context(running(*origin, cpus=",".join(others)))
        for _ in range(documents):
            self.period = int(fetch(self.origin, self.publish, b""))
        config = self.folder / "cache.toml"
        config.write_text(
            'network = "network.toml"\nkeys = "keys"\ndata_dir = "data"\n'
            f'listen = "{self.cache}"\ncapacity = {UNPACED_KB_S}\n'
        )
        self.command = (program, "cache", "--config", config, "--log-level=error")

    def start(self, stack: ExitStack, name: str) -> None:
        self.pid = stack.enter_context(running(*self.command, cpus=self.cpu))
        self.await_documents(13)
        fetch(self.cache, f"/v1/update/{self.period - 1}")
        print(f"{name}: serves after {cpu_seconds(self.pid):.1f} s of CPU", flush=True)

    def await_documents(self, count: int) -> None:
        gauge = rb"\nlanternway_archive_documents (\d+)"
        while int(re.findall(gauge, fetch(self.cache, "/metrics"))[0]) < count:
            time.sleep(0.05)

    def follow(self, name: str, churn: bytes) -> None:
        before = cpu_seconds(self.pid)
        with ThreadPoolExecutor() as pool:
            polls = [pool.submit(next_document, server, self.period) for server in (self.origin, self.cache)]
            self.period = int(fetch(self.origin, self.publish, churn))
            (sent, _), (passed_on, size) = (poll.result() for poll in polls)
        print(f"{name}: passes on {size / 1000:.0f} kB after {passed_on - sent:.3f} s")
        self.ask_for_every_delta(name, before)

    def ask_as_absentees(self, mode: str) -> str:
        print_key = (self.command[0], "keys", "sealing", "--keys", self.folder / "keys")
        key = subprocess.check_output(print_key, text=True).strip()
        command = (PROGRAMS / "examples/absentees", self.cache, key, str(self.period), mode)
        return subprocess.check_output(command, text=True).strip()

    def ask_for_every_delta(self, name: str, before: float) -> None:
        spent, deltas = [], {}
        for lag in range(1, HISTORY):
            for path in (f"{update}/{self.period - lag}" for update in self.updates):
                deltas[path] = fetch(self.cache, path)
            spent.append(cpu_seconds(self.pid) - before)
        for path, delta in deltas.items():
            if not delta or delta != fetch(self.origin, path):
                raise SystemExit(f"{name}: {path} is not what the origin sends")
        if self.documents > HISTORY:
            for form in self.forms:
                print(f"{name}: {form}s in two steps:", self.ask_as_absentees(form))
            spent.append(cpu_seconds(self.pid) - before)
        peak_kib = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.pid}/status").read_text())[0])
        disk = sum(file.stat().st_size for file in (self.folder / "data").iterdir())
        print(
            f"{name}: lags up to {SLEEPERS_LAG} after {spent[SLEEPERS_LAG - 1]:.1f} s of CPU, "
            f"a week after {spent[HISTORY - 2]:.1f} s, all after {spent[-1]:.1f} s; "
            f"peak {peak_kib / 1024:.0f} MiB, disk {disk / 1e6:.0f} MB",
            flush=True,
        )


def next_document(server: str, held: int) -> tuple[float, int]:
    """When a follower gets it, and in how many bytes."""
    size = len(fetch(server, f"/v1/next/{held}"))
    return time.monotonic(), size


def measure(bench: Bench) -> None:
    with ExitStack() as run:
        before = cpu_seconds(bench.origin_pid)
        bench.start(run, "a new cache")
        bench.await_documents(bench.documents)
        own, source = cpu_seconds(bench.pid), cpu_seconds(bench.origin_pid) - before
        print(f"a new cache: has its history after {own:.1f} s of CPU, and {source:.1f} s of its source's")
        bench.ask_for_every_delta("a new cache", 0)
        bench.follow("an ordinary hour", b"")
        if bench.documents > HISTORY:
            before, counts = cpu_seconds(bench.pid), bench.ask_as_absentees("goals")
            print(f"updates to earlier lists: {counts}; {cpu_seconds(bench.pid) - before:.1f} s of CPU")
    with ExitStack() as run:
        bench.start(run, "a restart")
        bench.ask_for_every_delta("a restart", 0)
        for name, churn in BAD_HOURS.items():
            bench.follow(name, churn)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--relays", type=int, default=80_000)
    parser.add_argument("--documents", type=int, default=LONG_HISTORY, help="how many the origin has")
    parser.add_argument("--program", type=Path, help="the `lanternway` to measure; nothing is built then")
    parser.add_argument("--maps", action="store_true", help="relays prove their keys, so maps have deltas too")
    options = parser.parse_args()
    if options.program is None:
        build()
    with ExitStack() as stack:
        program = options.program or PROGRAMS / "lanternway"
        measure(Bench(stack, program, options.relays, options.documents, options.maps))


if __name__ == "__main__":
    main()
