"""Runs scenarios on real processes, several at once, and judges each. Keeps the folders of those that fail."""

import argparse
import shutil
import subprocess
import sys
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from draw import draw
from judge import judge_history
from judge.history import HistoryError
from judge.network import duration_ms
from stalls import watch

ROOT = Path(__file__).resolve().parents[1]
TOTALS = {
    "periods due": ["on-time: periods due"],
    "lists that a proven wait cost": ["on-time: missed for a reboot", "on-time: missed for a lost disk"],
    "lists that one delayed": ["on-time: late for a reboot", "on-time: late for a lost disk"],
    "receipts": ["uploads: receipts judged"],
    "refreshes": ["exact-bytes: refreshes by delta", "exact-bytes: refreshes by snapshot"],
}


def length_ms(scenario: Path) -> int:
    settings = tomllib.loads(scenario.read_text()).get("run", {})
    return int(settings.get("periods", 3)) * duration_ms(settings.get("period", "60s"))


def run(scenario: Path, seed: int | None, arguments: argparse.Namespace) -> tuple[bool, Counter[str]]:
    folder, start = arguments.out / scenario.stem, time.monotonic()
    options = ["--out", str(folder), "--checker", str(ROOT / "checker/check.py")]
    command = [str(arguments.lab), "run", str(scenario), *options, *(["--seed", str(seed)] if seed else [])]
    with folder.with_suffix(".log").open("w") as log:
        lab = subprocess.Popen(command, stdout=log, stderr=log)
    stalls = watch(lab, folder.with_suffix(".stalls"))
    passed = lab.returncode == 0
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
    print(f"{scenario.stem} ({time.monotonic() - start:.0f} s, {stalls}): {outcome}\n", end="", flush=True)
    if passed and not arguments.keep:
        shutil.rmtree(folder)
    return passed, counts


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Example: campaign.py --out /tmp/campaign --draw 8 scenarios/liars.toml"
    )
    parser.add_argument("scenarios", nargs="*", type=Path)
    parser.add_argument("--out", type=Path, required=True, help="a new folder")
    parser.add_argument("--draw", type=int, default=0, metavar="N", help="also run N scenarios drawn by lot")
    parser.add_argument("--vacancy", action="store_true", help="the drawn ones have liars beside a vacant seat")
    parser.add_argument("--seed", type=int, help="for the named scenarios, and the first drawn one")
    parser.add_argument("--jobs", type=int, default=4, help="how many run at once; each needs about a core")
    parser.add_argument("--keep", action="store_true", help="also keep the folders of those that pass")
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/lanternway-lab")
    arguments = parser.parse_args()
    if not arguments.scenarios and not arguments.draw:
        parser.error("name a scenario, or use --draw")
    arguments.out.mkdir(parents=True)
    runs = [(scenario, arguments.seed) for scenario in arguments.scenarios]
    first = arguments.seed or 1
    for seed in range(first, first + arguments.draw):
        scenario = arguments.out / f"drawn-{seed}.toml"
        scenario.write_text(draw(seed, arguments.vacancy))
        runs.append((scenario, seed))
    runs.sort(key=lambda job: length_ms(job[0]), reverse=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        results = list(pool.map(lambda job: run(job[0], job[1], arguments), runs))
    counts = sum((counts for _, counts in results), Counter[str]())
    for what, amount in sorted(counts.items()):
        print(f"{amount:>12,}  {what}")
    failures = sum(not passed for passed, _ in results)
    totals = ", ".join(f"{sum(counts[part] for part in parts):,} {name}" for name, parts in TOTALS.items())
    print(f"{len(results)} runs, {totals}, {failures} failed")
    return int(failures > 0)


if __name__ == "__main__":
    sys.exit(main())
