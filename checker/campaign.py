"""Runs scenarios on real processes, several at once, and judges each. Keeps the folders of those that fail."""

import argparse
import os
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from draw import draw
from judge import judge_history
from judge.history import HistoryError

ROOT = Path(__file__).resolve().parents[1]


def run(lab: Path, scenario: Path, seed: int | None, out: Path) -> tuple[bool, Counter[str]]:
    folder = out / scenario.stem
    options = ["--out", str(folder), "--checker", str(ROOT / "checker/check.py")]
    command = [str(lab), "run", str(scenario), *options, *(["--seed", str(seed)] if seed else [])]
    with folder.with_suffix(".log").open("w") as log:
        passed = subprocess.run(command, stdout=log, stderr=log, check=False).returncode == 0
    counts: Counter[str] = Counter()
    try:
        report = judge_history(folder / "history")
    except HistoryError as error:
        passed, details = False, str(error)
    else:
        passed, details = passed and not report.failed, report.as_text()
        for finding in report.promises + report.others:
            counts.update({f"{finding.name}: {what}": amount for what, amount in finding.counts.items()})
    outcome = "pass" if passed else f"FAIL, see {folder} and its .log\n{details}"
    print(f"{scenario.stem} (load {os.getloadavg()[0]:.0f}): {outcome}\n", end="", flush=True)
    if passed:
        shutil.rmtree(folder)
    return passed, counts


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Example: campaign.py --out /tmp/campaign --draw 8 scenarios/liars.toml"
    )
    parser.add_argument("scenarios", nargs="*", type=Path)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--draw", type=int, default=0, metavar="N", help="also run N scenarios drawn by lot")
    parser.add_argument("--seed", type=int, help="for the named scenarios, and the first drawn one")
    parser.add_argument("--jobs", type=int, default=4, help="how many run at once; each needs about a core")
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/lanternway-lab")
    arguments = parser.parse_args()
    if not arguments.scenarios and not arguments.draw:
        parser.error("name a scenario, or use --draw")
    arguments.out.mkdir(parents=True)
    runs = [(scenario, arguments.seed) for scenario in arguments.scenarios]
    first = arguments.seed or 1
    for seed in range(first, first + arguments.draw):
        scenario = arguments.out / f"drawn-{seed}.toml"
        scenario.write_text(draw(seed))
        runs.append((scenario, seed))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda job: run(arguments.lab, job[0], job[1], arguments.out), runs))
    for what, amount in sorted(sum((counts for _, counts in results), Counter[str]()).items()):
        print(f"{amount:>12,}  {what}")
    passes = sum(passed for passed, _ in results)
    print(f"{passes} of {len(results)} runs passed")
    return int(passes < len(results))


if __name__ == "__main__":
    sys.exit(main())
