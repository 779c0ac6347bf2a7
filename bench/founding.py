#!/usr/bin/env python3
"""Measures an authority's memory through a founding, and what it writes in each period after that.

With 22 cores or more, each authority has two to itself. `LANTERNWAY` names another program, and `TMPDIR` the disk.
"Written" is what the kernel counts for the disk, in whole pages. "Passed" also has the journal and the peers' sockets.
"""

import argparse
import os
import re
import subprocess
import tempfile
import time
import tomllib
from contextlib import closing
from datetime import datetime
from pathlib import Path

from rig.network import Network
from rig.nodes import up
from rig.processes import Processes, cpu_seconds

CORES_EACH = 2
# The fewest that the simulated relays and the caches need.
OTHER_CORES = 4


def field(pid: int, file: str, name: str) -> int:
    found = re.search(rf"^{name}:\s+(\d+)", Path(f"/proc/{pid}/{file}").read_text(), re.MULTILINE)
    assert found, f"/proc/{pid}/{file} has no {name}"
    return int(found[1])


def pin(authorities: list[int], others: list[int]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    taken = CORES_EACH * len(authorities)
    if len(cores) < taken + OTHER_CORES:
        return
    shares = {pid: cores[CORES_EACH * seat :][:CORES_EACH] for seat, pid in enumerate(authorities)}
    for pid, share in (shares | dict.fromkeys(others, cores[taken:])).items():
        command = ["taskset", "--all-tasks", "-pc", ",".join(map(str, share)), str(pid)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


def used(pid: int) -> tuple[float, float, float]:
    return field(pid, "io", "write_bytes") / 1e6, field(pid, "io", "wchar") / 1e6, cpu_seconds(pid)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--relays", type=int, default=50_000)
    parser.add_argument("--period", type=int, default=24, help="in seconds")
    parser.add_argument("--periods", type=int, default=4)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, closing(Processes(Path(folder))) as processes:
        nodes = up(processes, "--relays", options.relays, "--period", f"{options.period}s", "--clients", 0)
        pids = [node.pid for node in nodes if node.role == "authority"]
        pin(pids, [processes.process("up").pid, *(node.pid for node in nodes if node.pid not in pids)])
        genesis = tomllib.loads(Path(folder, "net/network.toml").read_text())["genesis"]
        network = Network(options.period, datetime.fromisoformat(genesis).timestamp())
        before = [(0.0, 0.0, 0.0)] * len(pids)
        print("The most of any authority, by the start of each period:")
        for period in range(1, options.periods + 1):
            time.sleep(max(0, network.top(period) - time.time()))
            now = [used(pid) for pid in pids]
            written, passed, cpu = (
                max(new[kind] - old[kind] for new, old in zip(now, before, strict=True)) for kind in range(3)
            )
            resident, peak = (max(field(pid, "status", it) for pid in pids) >> 10 for it in ("VmRSS", "VmHWM"))
            print(
                f"{period}: {resident} MiB, peak {peak}; {written:.1f} MB written, {passed:.1f} passed; {cpu:.1f} s of CPU"
            )
            before = now
        print(*re.findall(r"^period .* after the cut", processes.log("up"), re.MULTILINE), sep="\n")


if __name__ == "__main__":
    main()
