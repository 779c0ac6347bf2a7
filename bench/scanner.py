#!/usr/bin/env python3
"""Checks that shaped relays get weights in proportion in the signed list, whatever they claim.

It needs `tc`, and makes a network namespace of its own.
Build with `cargo build --release -p lanternway -p lanternway-router`.
"""

import os
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, chdir, closing
from dataclasses import dataclass
from pathlib import Path

from rig.hosts import HERE, isolate
from rig.nodes import up
from rig.processes import Processes, running
from rig.product import lanternway, program
from rig.waiting import wait_for

PROGRAMS = Path(program()).parent
NETWORK = "--network net/network.toml"
WEIGHT = 6  # Its place among the words of a relay's line.
TOLERANCE = 0.25
PATIENCE_S = 240


@dataclass(frozen=True)
class Relay:
    port: int
    mbit_s: int
    claimed_kb_s: int


SHAPED = (Relay(9001, 1, 100_000), Relay(9002, 5, 1000), Relay(9003, 20, 50))
# It answers probes, and its router has the wrong key.
FAILING = Relay(9004, 0, 100_000)


def shape() -> None:
    commands = ["ip link set lo up mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb"]
    for relay in SHAPED:
        commands += [
            f"tc class add dev lo parent 1: classid 1:{relay.port} htb rate {relay.mbit_s}mbit quantum 1514",
            f"tc filter add dev lo parent 1: u32 match ip sport {relay.port} 0xffff flowid 1:{relay.port}",
        ]
    HERE.sh("\n".join(commands))


def wait(what: str, is_done: Callable[[], object]) -> None:
    wait_for(what, is_done, PATIENCE_S, every_s=0.5)


def start(stack: ExitStack, line: str) -> None:
    name, *words = line.split()
    stack.enter_context(running(PROGRAMS / name, *words))


def start_network(stack: ExitStack) -> None:
    processes = stack.enter_context(closing(Processes()))
    for node in up(processes, "--period=5s", "--relays=0", "--caches=1", "--clients=0", "--key-proofs"):
        if node.role == "authority":
            config = node.home / "config.toml"
            config.write_text(f"bandwidth_file = '{Path.cwd()}/bandwidth.txt'\n{config.read_text()}")
    for relay in (*SHAPED, FAILING):
        port = relay.port
        options = (
            f"--address 127.0.0.1:{port} --listen 127.0.0.1:0 --probe-port --bandwidth {relay.claimed_kb_s}"
        )
        start(stack, f"lanternway relay {NETWORK} --dir {port} {options}")
        wait("an onion key", Path(f"{port}/onion.key").exists)
        files = f"--onion-key {SHAPED[0].port if relay == FAILING else port}/onion.key --proofs {port}/proofs"
        start(stack, f"lanternway-router relay --listen 127.0.0.1:{port} {files}")


def weights() -> dict[Relay, int]:
    """Those of the running relays, in the list that a client has verified."""
    command = f"fetch {NETWORK} --state state --out list.txt".split()
    if lanternway(*command).returncode:
        return {}
    lines = [line.split() for line in Path("list.txt").read_text().splitlines() if "Running" in line]
    return {
        it: int(words[WEIGHT])
        for it in (*SHAPED, FAILING)
        for words in lines
        if f"127.0.0.1:{it.port}" in words
    }


def has_results(count: int) -> bool:
    file = Path("bandwidth.txt")
    lines = file.read_text().splitlines() if file.exists() else []
    return sum("results=" in line and line.count(",") >= count - 1 for line in lines) > len(SHAPED)


def check(results: int) -> bool:
    with ExitStack() as stack:
        hook = f"{PROGRAMS}/lanternway-router measure"
        start(stack, f"lanternway scan {NETWORK} --out bandwidth.txt --every 5s -- {hook}")
        wait("results", lambda: has_results(results))
    time.sleep(15)  # Three periods.
    listed = weights()
    each = [listed[relay] / relay.mbit_s for relay in SHAPED]
    error = max(each) / min(each) - 1
    print(f"After {results} results each: {list(listed.values())}, out of proportion by {error:.1%}")
    return error <= TOLERANCE and listed[FAILING] == 1


def main() -> None:
    isolate()
    shape()
    os.environ["LANTERNWAY_LOG"] = "error"
    with tempfile.TemporaryDirectory() as folder, chdir(folder), ExitStack() as stack:
        start_network(stack)
        wait("the relays", lambda: len(weights()) > len(SHAPED))
        print(f"On their own word: {list(weights().values())}")
        sys.exit(not (check(1) and check(5)))


if __name__ == "__main__":
    main()
