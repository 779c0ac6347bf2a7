#!/usr/bin/env python3
"""Writes a JSON line of this host's counters at each tick, for `phases.py`. Start it beside `lanternway-lab host`."""

import argparse
import contextlib
import json
import os
import re
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")
PROC = Path("/proc")


def machine(interface: str) -> dict[str, float]:
    user, nice, system, idle, disk, irq, soft, stolen = map(int, (PROC / "stat").read_text().split()[1:9])
    traffic = Path("/sys/class/net", interface, "statistics")
    disks = [int(file.read_text().split()[9]) for file in Path("/sys/block").glob("*/stat")]
    return {
        "busy": user + nice + system + irq + soft,
        "stolen": stolen,
        "idle": idle + disk,
        "disk_ms": max(disks, default=0),
        "sent": int((traffic / "tx_bytes").read_text()),
    }


def roles() -> dict[str, Path]:
    """The lab's processes in this network namespace, by their names in a history."""
    found = {}
    for folder in PROC.glob("[0-9]*"):
        with contextlib.suppress(OSError):
            role = re.search(r'\0role\0.*\{"(\w+)":(\d+)\}', (folder / "cmdline").read_text(errors="replace"))
            if role and (folder / "ns/net").samefile(PROC / "self/ns/net"):
                found[f"{role[1]}{int(role[2]) + 1}"] = folder
    return found


def processor_ms(folder: Path) -> float:
    return sum(map(int, (folder / "stat").read_text().rpartition(")")[2].split()[11:13])) * TICK_MS


def ask_cache(config: Path, name: str, into: dict[str, float]) -> None:
    """Caches can share a host's link, so each says what it has sent."""
    port = str(tomllib.loads(config.read_text())["listen"]).rpartition(":")[2]
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        with contextlib.suppress(OSError), direct.open(f"http://127.0.0.1:{port}/metrics", timeout=1) as reply:
            for sent in re.findall(
                r"^lanternway_download_bytes_total (\d+)", reply.read().decode(), re.MULTILINE
            ):
                into[f"{name}.sent"] = int(sent)
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the prepared folder")
    parser.add_argument("--interface", required=True, help="the one that the run's packets pass")
    parser.add_argument("--every", type=float, default=0.25, help="seconds between samples")
    parser.add_argument("--until", type=float, required=True, help="when to stop, in seconds since 1970")
    options = parser.parse_args()
    counters: dict[str, float] = {}
    known: dict[str, Path] = {}
    looked = 0.0
    while (now := time.time()) < options.until:
        if now > looked + 2:
            running, looked = roles(), now
            for name in running.keys() - known.keys():
                if name.startswith("cache"):
                    config = options.dir / name / "config.toml"
                    threading.Thread(target=ask_cache, args=(config, name, counters), daemon=True).start()
            known |= running
        for name, folder in known.items():
            with contextlib.suppress(OSError):
                counters[f"{name}.cpu_ms"] = processor_ms(folder)
        line = {"time_ms": int(time.time() * 1000), **machine(options.interface), **counters}
        print(json.dumps(line, separators=(",", ":")), flush=True)
        time.sleep(options.every)


if __name__ == "__main__":
    main()
