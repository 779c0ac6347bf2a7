#!/usr/bin/env python3
"""Measures what the C library costs an app that is woken: its size, and CPU time and peak memory up to a first path.

Give several folders with a liblanternway_ffi.so to compare them in alternating runs. Build the library with
`cargo rustc --profile app -p lanternway-ffi --crate-type cdylib`, and the server with
`cargo build --release -p lanternway-server --examples`.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import tempfile
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

from one_client import Origin

from rig.product import PROGRAMS, ROOT


def measure(origin: Origin, hosts: dict[Path, Path], folder: Path, periods: int) -> None:
    runs: dict[tuple[str, Path], list[tuple[float, float, float]]] = defaultdict(list)
    options = {"network": origin.network.read_text(), "only": f"http://{origin.address}", "dormant": True}
    for turn in range(periods):
        origin.next_period()
        for build, host in hosts.items():
            warm, cold = host.with_suffix(".state"), folder / "cold"
            shutil.rmtree(cold, ignore_errors=True)
            for via, state in (("delta" if turn else "snapshot", warm), ("stored", warm), ("snapshot", cold)):
                said = subprocess.check_output([host, json.dumps(options | {"state_dir": str(state)}), via])
                cpu_ms, peak_kb, now_kb, data_kb = map(float, said.split())
                runs[via, build].append((cpu_ms, peak_kb / 1024, (peak_kb - now_kb + data_kb) / 1024))
        origin.publish()
    for (via, build), rows in sorted(runs.items()):
        columns = zip(("ms of CPU", "MiB", "MiB without code"), zip(*rows, strict=True), strict=True)
        text = "; ".join(f"{statistics.median(all):.1f} {unit} ({max(all):.1f})" for unit, all in columns)
        print(f"{origin.holds:4} {via:8} {build}: {text}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="*", type=Path, default=[PROGRAMS.parent / "app"])
    parser.add_argument("--relays", type=int, default=50000)
    parser.add_argument("--periods", type=int, default=10)
    parser.add_argument("--seconds", type=int, default=4, help="the length of a period")
    options = parser.parse_args()
    print("Medians, with the worst in brackets")
    for holds in ("map", "list"):
        with ExitStack() as stack:
            folder, hosts = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}
            for number, build in enumerate(options.builds):
                library, hosts[build] = folder / f"{number}.so", folder / str(number)
                subprocess.run(["strip", "-o", library, build / "liblanternway_ffi.so"], check=True)
                source = [f"-I{ROOT}/crates/ffi/include", f"{ROOT}/bench/bindings/woken.c"]
                subprocess.run(["cc", "-o", hosts[build], *source, library], check=True)
                print(f"{build}: {library.stat().st_size / 1e6:.2f} MB")
            measure(Origin(stack, options.relays, options.seconds, holds), hosts, folder, options.periods)


if __name__ == "__main__":
    main()
