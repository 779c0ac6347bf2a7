#!/usr/bin/env python3
"""Times a cold start, a refresh, a path, a look-up and a listing through each binding, on loopback.

Run it with a Python that has the wheel, and with JNA, kotlinx-coroutines and both jars in CLASSPATH, after:

  cargo build --release -p lanternway-server -p lanternway-client --examples
  bindings/build jar
  cc -O2 -Icrates/ffi/include bench/bindings/timed.c target/release/liblanternway_ffi.a -lm -o target/release/timed
  kotlinc -cp "$CLASSPATH" -include-runtime bench/bindings/Timed.kt -d dist/timed.jar
"""

import argparse
import json
import statistics
import sys
import time
from collections import defaultdict
from contextlib import ExitStack
from subprocess import PIPE, Popen

import lanternway  # type: ignore[import-not-found, unused-ignore]
from one_client import Origin

from rig.product import PROGRAMS


def milliseconds(program: Popen[str], line: str) -> float:
    assert program.stdin and program.stdout
    began = time.perf_counter()
    print(line, file=program.stdin, flush=True)
    assert program.stdout.readline().strip() == line, program.args
    return 1000 * (time.perf_counter() - began)


def measure(stack: ExitStack, origin: Origin, periods: int) -> None:
    commands = {
        "Rust": [f"{PROGRAMS}/examples/timed"],
        "C": [
            f"{PROGRAMS}/timed",
            json.dumps({"network": origin.network.read_text(), "state_dir": None, "dormant": True}),
        ],
        "Python": [sys.executable, f"{sys.path[0]}/bindings/timed.py"],
        "Kotlin": ["java", "--enable-native-access=ALL-UNNAMED", "TimedKt"],
    }
    programs = {
        name: stack.enter_context(Popen(command, cwd=origin.folder, stdin=PIPE, stdout=PIPE, text=True))
        for name, command in commands.items()
    }
    times: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    # The first period loads each program, and isn't counted.
    for turn in range(1 + periods):
        origin.next_period()
        # This also has the server encode its snapshot, which the first program would otherwise wait for.
        with lanternway.Client(origin.network, state_dir=None, dormant=True) as client:
            client.refresh()
            relays = client.relays()
        # A path and a look-up are done a thousand times.
        steps = {"refresh, ms": "refresh"} if turn else {}
        steps |= {"cold start, ms": "cold", "path, µs": "path", "look-up, µs": relays[len(relays) // 2].id}
        for step, line in (steps | {"all relays, ms": "relays"}).items():
            for name, program in programs.items():
                times[step][name] += [milliseconds(program, line)] * bool(turn)
        origin.publish()
    for step, each in times.items():
        cells = (f"{name} {statistics.median(it):.1f} (worst {max(it):.1f})" for name, it in each.items())
        print(step, *cells, sep=" | ")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--relays", type=int, default=8000)
    parser.add_argument("--holds", choices=["list", "map"], default="list")
    parser.add_argument("--seconds", type=int, default=8, help="the length of a period")
    parser.add_argument("--periods", type=int, default=5)
    options = parser.parse_args()
    with ExitStack() as stack:
        measure(stack, Origin(stack, options.relays, options.seconds, options.holds), options.periods)
