"""Simulates the same loads with two builds of `lanternway-lab`, and prints their waits side by side.

    python3 bench/compare.py OLD NEW third-fails-behind late-list --seeds 1-3
    python3 bench/compare.py OLD NEW --all --mixes 1-24 --jobs 8

Loads are shrunk to about 25,000 clients. Each figure is of the load's worst period, as a mean over the seeds.
It exits with 1 if any wait is over a tenth longer.
"""

import argparse
import functools
import hashlib
import json
import math
import shutil
import statistics
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

HERD = Path(__file__).resolve().parent.parent / "scenarios" / "herd"
CLIENTS = 25_000
# The sizes at which the journal gives these.
SIZES = {
    "grown": ["--shrink", "3", "--set", "clients.count=30"],
    "late-list": ["--shrink", "16"],
    "default": ["--shrink", "4"],
    "a-country-returns": ["--shrink", "2"],
}
WAITS = ("warm", "cold", "ahead", "late")

Figures = dict[str, float]


@dataclass(frozen=True)
class Load:
    name: str
    scenario: str
    summary: str = ""

    def size(self) -> list[str]:
        scenario = tomllib.loads(self.scenario)
        counts = [part.get("clients", {}).get("count", 0) for part in [scenario, *scenario.get("change", [])]]
        # Caches are no thinner in a mix whose herd is small.
        shrink = 8 if self.summary else max(1, round(max(counts) / CLIENTS))
        return SIZES.get(self.name, ["--shrink", str(shrink)])


@functools.cache
def digest(program: Path) -> str:
    return hashlib.sha256(program.read_bytes()).hexdigest()


def simulate(lab: Path, load: Load, seed: int | None, cache: Path) -> dict[str, Any]:
    options = [*load.size(), *([] if seed is None else ["--seed", str(seed)])]
    key = hashlib.sha256(repr((digest(lab), load.scenario, options)).encode()).hexdigest()
    kept = cache / f"{load.name}-{seed}-{digest(lab)[:8]}-{key[:16]}.json"
    if not kept.exists():
        with tempfile.TemporaryDirectory(dir=cache) as scratch:
            file, output = Path(scratch, f"{load.name}.toml"), Path(scratch, "report")
            file.write_text(load.scenario, encoding="utf-8")
            run = subprocess.run([lab, "simulate", "--json", file, *options], capture_output=True, check=False)
            if not run.stdout:
                return {"error": run.stderr.decode()[-500:]}
            output.write_bytes(run.stdout)
            output.rename(kept)
    report: dict[str, Any] = json.loads(kept.read_text(encoding="utf-8"))
    return report


def figures(report: dict[str, Any]) -> Figures:
    found: Figures = {}
    for period in report["periods"]:
        waits = {name: it for name, it in period["waits"].items() if name in WAITS}
        if period["late_list_s"] is not None:
            late = {"p99": period["late_list_s"], "floor": period["late_list_floor_s"]}
            waits["late"] = waits.pop("ahead", waits.get("warm", {})) | late
        for name, it in waits.items():
            p99 = math.inf if it["p99"] is None else it["p99"]
            if p99 >= found.get(name, 0):
                found[name] = p99
                for key in ("floor", "requests_a_client", "servers_a_client"):
                    found[f"{name} {key}"] = it.get(key) or 0
    link = report["link"]
    found["connections"] = report["caches_work"]["connections"]
    found["authorities"] = 100 * link["authorities_sent_bytes"] / max(1, link["sent_bytes"])
    return found


def mean(runs: list[Figures]) -> Figures:
    return {key: statistics.fmean(run.get(key, math.inf) for run in runs) for key in runs[0]}


def describe(load: Load, old: Figures, new: Figures) -> tuple[str, bool]:
    def both(key: str, form: str = ".3g") -> str:
        return f"{old[key]:{form}}>{new.get(key, math.inf):{form}}"

    parts, is_slower = [], False
    for name in filter(old.__contains__, WAITS):
        mark = " SLOWER" if new.get(name, math.inf) > 1.1 * old[name] else ""
        is_slower |= bool(mark)
        cost = f"requests {both(f'{name} requests_a_client')}, servers {both(f'{name} servers_a_client')}"
        parts.append(f"{name} {both(name)} s{mark} (floor {old[f'{name} floor']:.2g}, {cost})")
    parts.append(f"connections {both('connections', '.0f')}, authorities {both('authorities', '.1f')}%")
    return f"{load.name}: {'; '.join(parts)}" + f"\n    {load.summary}" * bool(load.summary), is_slower


def numbers(text: str) -> list[int]:
    spans = (span.split("-") for span in text.split(","))
    return [number for span in spans for number in range(int(span[0]), int(span[-1]) + 1)]


def draw(lab: Path, seed: int) -> Load:
    printed = subprocess.check_output([lab, "mixes", "--print", "--seed", str(seed)], text=True)
    return Load(f"mix-{seed}", printed, printed.splitlines()[0].removeprefix("# "))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path, help="it also draws the mixes")
    parser.add_argument("loads", nargs="*", help="names in scenarios/herd, or files")
    parser.add_argument("--all", action="store_true", help="every load of scenarios/herd")
    parser.add_argument("--mixes", type=numbers, default=[], help="such as 1-8,20")
    parser.add_argument("--seeds", type=numbers, default=[1], help="of the loads; a mix has its own")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--cache", type=Path, help="keeps the reports, so that none is simulated twice")
    options = parser.parse_intermixed_args()
    files = [Path(it) if it.endswith(".toml") else HERD / f"{it}.toml" for it in options.loads]
    files += sorted(HERD.glob("*.toml")) * options.all
    loads = [Load(file.stem, file.read_text(encoding="utf-8")) for file in files]
    slower = []
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(options.jobs) as pool:
        # Copies, so that either can be rebuilt meanwhile.
        labs = [Path(shutil.copy(getattr(options, it), Path(scratch, it))) for it in ("old", "new")]
        cache = options.cache or Path(scratch)
        cache.mkdir(parents=True, exist_ok=True)
        loads += [draw(labs[1], seed) for seed in options.mixes]
        runs = [
            [
                [
                    pool.submit(simulate, lab, load, seed, cache)
                    for seed in ([None] if load.summary else options.seeds)
                ]
                for lab in labs
            ]
            for load in loads
        ]
        for load, pair in zip(loads, runs, strict=True):
            reports = [[run.result() for run in side] for side in pair]
            if errors := [it["error"] for side in reports for it in side if "error" in it]:
                print(f"{load.name}: not simulated: {errors[0]}", flush=True)
                continue
            old, new = (mean([figures(it) for it in side]) for side in reports)
            line, is_slower = describe(load, old, new)
            print(line, flush=True)
            slower += [load.name] * is_slower
    print("slower:", ", ".join(slower) or "none")
    return int(bool(slower))


if __name__ == "__main__":
    sys.exit(main())
