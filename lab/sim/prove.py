#!/usr/bin/env python3
"""Repeats the evidence in lab/simulator.md. With no step named, runs them all.

Example: lab/sim/prove.py mutants --only no-lock
"""

import argparse
import re
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from scratch import HERE, ROOT, MisfitError, Patch, Scratch, read_patches

STEPS = ("edits", "model", "placements", "scripts", "soak", "search", "mutants")

# A family, and the seeds that cover each of its placements or lies once.
PLACEMENTS = {
    "one-lie": 70,
    "three-down": 84,
    "two-liars-one-down": 252,
    "two-liars-three-down": 1260,
}

# About a million periods.
SOAK_SEEDS = 4200
MUTANT_SEEDS = 1500


def cargo_run(package: str, *arguments: str) -> bool:
    command = [
        "cargo",
        "run",
        "--quiet",
        "--release",
        "--package",
        package,
        "--",
        *arguments,
    ]
    return subprocess.run(command, cwd=ROOT, check=False).returncode == 0


def edits() -> bool:
    """Whether every edit still fits the sources. It builds nothing."""
    all_fit = True
    for patch in read_patches("mutants.toml") + read_patches("fast-signatures.toml"):
        for edit in patch.edits:
            try:
                edit.apply((ROOT / edit.file).read_text())
            except MisfitError as error:
                print(f"{patch.name}: {error}")
                all_fit = False
    return all_fit


def model() -> bool:
    return cargo_run("lanternway-model", "--large", "--threads", "4")


def placements() -> bool:
    """Every placement, on the unedited sources and so with real signatures."""
    runs = [cargo_run("lanternway-sim", family, f"--seeds={seeds}") for family, seeds in PLACEMENTS.items()]
    return all(runs)


def scripts() -> bool:
    """The scripts that take too long for the tests."""
    return cargo_run("lanternway-sim", "replay", *map(str, sorted((HERE / "scripts/long").glob("*.toml"))))


def soak(folder: Path, first: int, seeds: int) -> bool:
    simulator = Scratch(folder).build(read_patches("fast-signatures.toml"))
    return subprocess.run([simulator, f"--first={first}", f"--seeds={seeds}"], check=False).returncode == 0


def search(folder: Path, only: list[str], first: int, time: str) -> bool:
    """Searches the sources as they are, or with all of the named mutants at once."""
    patches = named_mutants(only)
    simulator = Scratch(folder).build(read_patches("fast-signatures.toml") + patches)
    signs = [f"--until={patch.until}" for patch in patches if patch.until]
    command = [str(simulator), "search", f"--first={first}", f"--time={time}", *signs]
    return subprocess.run(command, cwd=ROOT, check=False).returncode == 0


def named_mutants(names: list[str]) -> list[Patch]:
    patches = read_patches("mutants.toml")
    if unknown := set(names) - {patch.name for patch in patches}:
        raise SystemExit(f"mutants.toml has no {', '.join(sorted(unknown))}")
    return [patch for patch in patches if patch.name in names]


def failures(simulator: Path, arguments: list[str]) -> list[tuple[str, str, str]]:
    """The family, seed and check of each."""
    output = subprocess.run([simulator, *arguments], check=False, capture_output=True, text=True).stdout
    return re.findall(r"^FAILED (\S+)(?: --first (\d+))?: (\w+)", output, re.MULTILINE)


def first_failure(mutant: Path, unedited: Path, patch: Patch) -> str | None:
    """The check that catches a mutant, and the run in which it does. A run that fails anyway shows nothing."""
    if patch.script:
        replay = ["replay", str(HERE / "scripts" / f"{patch.script}.toml")]
        found = failures(mutant, replay)
        return f"{found[0][2]} | {patch.script}" if found and not failures(unedited, replay) else None
    first = 0
    while first < MUTANT_SEEDS:
        seeds = [f"--first={first}", f"--seeds={MUTANT_SEEDS - first}", "--max-failures=1"]
        found = sorted(failures(mutant, [*patch.families, *seeds]), key=lambda it: (int(it[1]), it[0]))
        for family, seed, check in found:
            if not failures(unedited, [family, f"--first={seed}"]):
                return f"{check} | {family} {seed}"
        first = int(found[0][1]) + 1 if found else MUTANT_SEEDS
    return None


def mutants(folder: Path, only: list[str]) -> bool:
    scratch, fast, all_caught = Scratch(folder), read_patches("fast-signatures.toml"), True
    unedited = Path(shutil.copy(scratch.build(fast, runs_long=False), folder / "unedited"))
    for patch in named_mutants(only) or read_patches("mutants.toml"):
        failure = first_failure(scratch.build([*fast, patch], runs_long=False), unedited, patch)
        print(f"| {patch.rule} | `{patch.name}` | {failure or 'SURVIVED |'} |", flush=True)
        all_caught &= failure is not None
    return all_caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="*", metavar="STEP", help=f"any of: {', '.join(STEPS)}")
    parser.add_argument("--only", nargs="+", default=[], metavar="MUTANT", help="mutants to try")
    parser.add_argument("--seeds", type=int, default=SOAK_SEEDS, help="seeds for the soak")
    parser.add_argument("--first", type=int, default=0, help="the first seed of the soak or the search")
    parser.add_argument("--time", default="1h", help="how long to search")
    parser.add_argument(
        "--scratch",
        type=Path,
        default=ROOT / "target/scratch",
        help="where edited copies are built",
    )
    arguments = parser.parse_args()
    if unknown := set(arguments.steps) - set(STEPS):
        parser.error(f"no such step: {', '.join(sorted(unknown))}")
    folder = arguments.scratch.resolve() / "lanternway"
    steps: dict[str, Callable[[], bool]] = {
        "edits": edits,
        "model": model,
        "placements": placements,
        "scripts": scripts,
        "soak": lambda: soak(folder, arguments.first, arguments.seeds),
        "search": lambda: search(folder, arguments.only, arguments.first, arguments.time),
        "mutants": lambda: mutants(folder, arguments.only),
    }
    failed = []
    for name in arguments.steps or STEPS:
        print(f"== {name}", flush=True)
        if not steps[name]():
            failed.append(name)
    print(f"failed: {', '.join(failed)}" if failed else "all passed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
