"""Plays the trials and some scenarios on one seed, and prints a verdict for each promise of promises.md.

It exits with 1 if one is broken, and otherwise with 2 if something couldn't be played. A run whose folder is
already there is only judged again.
"""

import argparse
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from judge import judge_history
from judge.history import HistoryError
from judge.promises import PAGE, Outcome, as_text, read_promises
from rig.hosts import ISOLATED, isolate
from rig.product import ROOT
from trials.verdicts import judge_trial

# The lab's scenarios as one, and the trials.
PARTS = ["scenarios", "users", "keys", "streams", "caches"]
# Beside two that are drawn, these have what no trial has: liars, hand-overs, stolen keys and merge orders.
SCENARIOS = ["scenarios/hand-overs.toml", "scenarios/upgrade-liars.toml", "checker/scenarios/stolen-key.toml"]
DRAWN = 2


def play(part: str, options: argparse.Namespace) -> None:
    folder = options.out / part
    if part == "scenarios":
        lab = ["--lab", options.program.with_name("lanternway-lab"), "--keep", "--draw", DRAWN]
        words = [ROOT / "checker/campaign.py", *lab, "--jobs", options.jobs, *(ROOT / it for it in SCENARIOS)]
    else:
        words = [ROOT / "checker/trial.py", options.program, part, "--seconds", options.seconds]
    if not folder.exists():
        with folder.with_suffix(".txt").open("w") as log:
            command = [sys.executable, *words, "--seed", options.seed, "--out", folder]
            subprocess.run(list(map(str, command)), stdout=log, stderr=log, check=False)


def judge(part: str, options: argparse.Namespace) -> list[Outcome | None]:
    """A run that left no whole record is reported, and has no outcome."""
    folder, outcomes = options.out / part, list[Outcome | None]()
    drawn = [f"drawn-{options.seed + it}" for it in range(DRAWN)]
    for run in [*(Path(it).stem for it in SCENARIOS), *drawn] if part == "scenarios" else [part]:
        try:
            if part == "scenarios":
                outcomes.append(Outcome("history", run, judge_history(folder / run / "history")))
            else:
                outcomes.append(Outcome("trial", run, judge_trial(folder)))
        except (FileNotFoundError, HistoryError) as error:
            print(f"`{run}` wasn't played to its end, see {folder}.txt: {error}")
            outcomes.append(None)
    return outcomes


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=absolute, help="lanternway, with the lab and the C library beside it")
    parser.add_argument("--out", type=absolute, required=True, help="a folder, which isn't in /dev/shm")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=360, help="for which each trial has faults")
    parser.add_argument("--only", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--jobs", type=int, default=max(1, 2 * len(os.sched_getaffinity(0)) // 3))
    options = parser.parse_args()
    isolate()
    # Each trial needs namespaces of its own.
    del os.environ[ISOLATED]
    options.out.mkdir(parents=True, exist_ok=True)
    # The scenarios judge deadlines, so they have the machine to themselves.
    if "scenarios" in options.only:
        play("scenarios", options)
        print(*re.findall(r"(?m)^\S+ \(\d+ s, .*", (options.out / "scenarios.txt").read_text()), sep="\n")
    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(lambda part: play(part, options), options.only))
    runs = [it for part in options.only for it in judge(part, options)]
    outcomes = [it for it in runs if it]
    print(as_text(read_promises(PAGE.read_text()), outcomes))
    return 1 if any(it.report.failed for it in outcomes) else 0 if all(runs) else 2


def absolute(path: str) -> Path:
    return Path(path).absolute()


if __name__ == "__main__":
    sys.exit(main())
