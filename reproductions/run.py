#!/usr/bin/env python3
"""Plays the scripts of a list on real processes, each on two cores and in a network of its own.

The script of an open bug must show that bug, and any other must pass. Needs root.
"""

import argparse
import os
import queue
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
CORES_EACH = 2
# Longer than the longest script takes.
LIMIT_S = 900
ALONE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


@dataclass(frozen=True)
class Case:
    script: str
    arguments: list[str] = field(default_factory=lambda: ["{programs}/lanternway"])
    # What the script prints while its bug is open. A failed set-up doesn't print that.
    shows: str | None = None
    # Why it is left out unless `--all` is given.
    left_out: str | None = None

    def complaint(self, code: int, output: str) -> str | None:
        if self.shows is None:
            return None if code == 0 else f"it exited with {code}"
        if code == 0:
            return "the bug is gone: take it out of the list and the README"
        return None if code == 1 and self.shows in output else f"it exited with {code}, and not for its bug"


def play(case: Case, folder: Path, programs: Path, free: "queue.Queue[list[int]]") -> bool:
    words = [word.format(programs=programs) for word in case.arguments]
    cores, began = free.get(), time.monotonic()
    command = ["timeout", "--signal=KILL", str(LIMIT_S), "taskset", "--cpu-list", ",".join(map(str, cores))]
    command += [*ALONE, "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += [sys.executable, "-uB", str(folder / case.script), *words]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, check=False)
    free.put(cores)
    output = done.stdout.decode(errors="replace")
    complaint = case.complaint(done.returncode, output)
    verdict = f"FAILED, {complaint}\n{output[-3000:]}" if complaint else "open" if case.shows else "ok"
    print(f"{case.script} ({time.monotonic() - began:.0f} s): {verdict}", flush=True)
    return complaint is None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path, help="the folder of the built programs, such as target/debug")
    parser.add_argument("names", nargs="*", help="play only the scripts whose names contain one of these")
    parser.add_argument("--list", type=Path, default=HERE / "scripts/list.toml")
    parser.add_argument("--all", action="store_true", help="also play those that are slow or show by chance")
    options = parser.parse_args()
    cases = [Case(**case) for case in tomllib.loads(options.list.read_text())["case"]]
    cases = [case for case in cases if options.all or not case.left_out]
    cases = [case for case in cases if any(name in case.script for name in options.names or [""])]
    cores = sorted(os.sched_getaffinity(0))
    free: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, max(len(cores) - CORES_EACH, 0) + 1, CORES_EACH):
        free.put(cores[first : first + CORES_EACH])
    folder, programs = options.list.resolve().parent, options.programs.resolve()
    with ThreadPoolExecutor(free.qsize()) as pool:
        results = list(pool.map(lambda case: play(case, folder, programs, free), cases))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if results and all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
