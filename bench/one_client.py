#!/usr/bin/env python3
"""Measures what a list costs one client: peak memory, time, and writes. Needs GNU time.

fetch    a cold `fetch`, a warm one, and one that finds nothing new, with and without `--out`
follow   `follow` and the embedding example across periods
writes   the blocks that reach the disk of FOLDER in a period. Nothing else may write to that disk

Give several folders of programs to compare them in alternating runs. Build each with
`cargo build --release -p lanternway -p lanternway-server -p lanternway-client --bins --examples`.
"""

import argparse
import os
import shutil
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections import defaultdict
from contextlib import ExitStack, chdir
from datetime import datetime
from pathlib import Path

from rig.processes import running
from rig.product import PROGRAMS
from rig.waiting import until
from rig.web import fetch, free_address


class Origin:
    """A server that publishes each list before its period starts."""

    def __init__(self, stack: ExitStack, relays: int, seconds: int, holds: str) -> None:
        self.holds, self.path = holds, "/publish" if holds == "list" else "/publish?key-proofs"
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.address, self.seconds, self.period = free_address(), seconds, 0
        words = (self.folder, self.address, "1", str(relays), str(seconds))
        stack.enter_context(running(PROGRAMS / "examples/origin", *words))
        fetch(self.address, self.path, b"")
        self.network = self.folder / "network.toml"
        self.genesis = datetime.fromisoformat(
            str(tomllib.loads(self.network.read_text())["genesis"])
        ).timestamp()

    def next_period(self) -> None:
        """Waits for the top of the period that was published last."""
        until(self.genesis + self.period * self.seconds + 0.02)
        self.period += 1

    def publish(self) -> None:
        until(self.genesis + (self.period - 0.5) * self.seconds)
        fetch(self.address, self.path, b"")

    def words(self, state: Path) -> list[str | Path]:
        options = ["--from", f"http://{self.address}", "--log-level", "error"] + ["--map"] * (
            self.holds == "map"
        )
        return ["--network", self.network, "--state", state, *options]


def measure_fetch(origin: Origin, builds: list[Path], folder: Path, periods: int) -> None:
    runs: dict[tuple[str, str, Path], list[list[float]]] = defaultdict(list)
    for turn in range(periods):
        origin.next_period()
        for number, build in enumerate(builds):
            shutil.rmtree(folder / "cold", ignore_errors=True)
            for state in (folder / str(number), folder / str(number), folder / "cold"):
                out = ["--out", f"{state}/list.txt"] * (turn % 4 >= 2)
                command = ["time", "-f", "%M", build / "lanternway", "fetch", *origin.words(state), *out]
                began = time.monotonic()
                with subprocess.Popen(
                    command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
                ) as child:
                    _, _, usage = os.wait4(child.pid, 0)
                    elapsed, said = time.monotonic() - began, child.communicate()[0]
                via = said.rpartition("; ")[2].split()[0]
                figures = [
                    int(said.split()[-1]) / 1024,
                    1000 * elapsed,
                    1000 * (usage.ru_utime + usage.ru_stime),
                ]
                runs[via, "--out" * bool(out), build].append(figures)
        origin.publish()
    for (via, option, build), rows in sorted(runs.items()):
        columns = zip(("MiB", "ms", "ms of CPU"), zip(*rows, strict=True), strict=True)
        text = "; ".join(
            f"{statistics.median(all):.1f} {unit}, at most {max(all):.1f}" for unit, all in columns
        )
        print(f"{via:9} {option:5} {build}, {len(rows)} runs: {text}")


def measure_follow(stack: ExitStack, origin: Origin, builds: list[Path], folder: Path, periods: int) -> None:
    pids = {}
    origin.next_period()
    for number, build in enumerate(builds):
        home = folder / str(number)
        home.mkdir()
        shutil.copy(origin.network, home)
        words = ["follow", *origin.words(home / "follow"), "--out", home / "list.txt"]
        pids[f"follow {build}"] = stack.enter_context(running(build / "lanternway", *words))
        with chdir(home):
            pids[f"embed  {build}"] = stack.enter_context(running(build / "examples/embed"))
    for _ in range(periods):
        origin.publish()
        origin.next_period()
    for name, pid in sorted(pids.items()):
        lines = Path(f"/proc/{pid}/status").read_text().splitlines()
        print(
            name,
            *(" ".join(line.split()) for line in lines if line.startswith(("VmHWM", "RssAnon", "RssFile"))),
        )


def measure_writes(stack: ExitStack, origin: Origin, build: Path, folder: Path, periods: int) -> None:
    def written_bytes() -> tuple[int, int]:
        """By the client, and by the disk. In an hour the system would have written all that is pending."""
        subprocess.run(["sync", "--file-system", folder], check=True)
        device = folder.stat().st_dev
        sectors = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()[6]
        return int(Path(f"/proc/{pid}/io").read_text().split("write_bytes:")[1].split()[0]), 512 * int(sectors)

    origin.next_period()
    pid = stack.enter_context(running(build / "lanternway", "follow", *origin.words(folder / "state")))
    counts = []
    for _ in range(periods + 1):
        origin.publish()
        origin.next_period()
        time.sleep(origin.seconds / 4)
        counts.append(written_bytes())
    own, disk = ((last - first) / periods / 1000 for first, last in zip(counts[0], counts[-1], strict=True))
    held = sum(file.stat().st_blocks for file in (folder / "state").iterdir()) * 512 // 1000
    print(
        f"{build}: {own:.0f} kB a period, {disk:.0f} with the file system's journal; the folder has {held} kB"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["fetch", "follow", "writes"])
    parser.add_argument("builds", nargs="*", type=Path, default=[PROGRAMS])
    parser.add_argument("--relays", type=int, default=8000)
    parser.add_argument("--periods", type=int, default=32)
    parser.add_argument("--seconds", type=int, default=4, help="the length of a period")
    parser.add_argument(
        "--holds", choices=["list", "map", "both"], default="list", help="both: a list, with key proofs"
    )
    parser.add_argument("--folder", help="where the state folders go")
    options = parser.parse_args()
    builds = [build.resolve() for build in options.builds]
    for group in [[build] for build in builds] if options.what == "writes" else [builds]:
        with ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.folder)))
            origin = Origin(stack, options.relays, options.seconds, options.holds)
            if options.what == "fetch":
                measure_fetch(origin, group, folder, options.periods)
            elif options.what == "follow":
                measure_follow(stack, origin, group, folder, options.periods)
            else:
                measure_writes(stack, origin, group[0], folder, options.periods)


if __name__ == "__main__":
    main()
