#!/usr/bin/env python3
"""Compares one agent for many relays with an agent for each, beside 8,000 simulated relays that prove their keys.

Build with `cargo build --release -p lanternway`. Memory is the proportional set size, which counts shared pages once.
"""

import argparse
import signal
import tempfile
import time
from contextlib import ExitStack, chdir
from pathlib import Path

from rig.processes import running
from rig.product import lanternway, program
from rig.waiting import wait_for

NETWORK = "net/network.toml"
PATIENCE_S = 120


def start(stack: ExitStack, line: str) -> int:
    return stack.enter_context(running(program(), *line.split(), "--log-level", "error", how=signal.SIGTERM))


def await_files(relays: list[Path], name: str) -> None:
    wait_for(name, lambda: all((relay / name).exists() for relay in relays), PATIENCE_S, every_s=0.01)


def cpu_s(pid: int) -> float:
    # Linux's id for the CPU clock of a process. Ticks are too coarse for agents that are mostly idle.
    return time.clock_gettime(~pid << 3 | 2)


def memory_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("\nPss:")[1].split()[0]) / 1024


def measure(folder: Path, count: int, is_one_agent: bool, period_s: int) -> None:
    relays = [folder / f"r{number}" for number in range(count)]
    head = f"network = '{NETWORK}'\ndata_dir = '{folder}'\n[defaults]\nlisten = '127.0.0.1:0'\n"
    Path("relays.toml").write_text(head + "".join(f"[relay.{relay.name}]\n" for relay in relays))
    lines = [f"relay --network {NETWORK} --dir {relay} --listen 127.0.0.1:0" for relay in relays]
    with ExitStack() as stack:
        began = time.monotonic()
        pids = [start(stack, line) for line in (["relay --config relays.toml"] if is_one_agent else lines)]
        await_files(relays, "receipt")
        receipts_s = time.monotonic() - began
        await_files(relays, "proofs")
        start_s = sum(map(cpu_s, pids))
        time.sleep(2 * period_s)
        print(
            f"{count} relays, {'one file' if is_one_agent else 'an agent each'}: all receipts in {receipts_s:.2f} s, "
            f"{start_s:.2f} s of CPU to the first proofs, {500 * (sum(map(cpu_s, pids)) - start_s):.0f} ms a period, "
            f"{sum(map(memory_mib, pids)):.0f} MiB",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("counts", type=int, nargs="*", default=[1, 50, 500])
    parser.add_argument("--period", type=int, default=15, help="in seconds")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as root, chdir(root), ExitStack() as stack:
        start(stack, f"up --dir net --key-proofs --clients 0 --period {options.period}s")
        words = ["fetch", "--network", NETWORK, "--state", "client"]
        wait_for("a list", lambda: lanternway(*words).returncode == 0, PATIENCE_S)
        for count in options.counts:
            for is_one_agent in [True, False] * options.repeats:
                with tempfile.TemporaryDirectory(dir=root) as folder:
                    measure(Path(folder), count, is_one_agent, options.period)


if __name__ == "__main__":
    main()
