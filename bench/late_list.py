#!/usr/bin/env python3
"""Times a late list from an origin through one cache, to the first answers for clients. Needs taskset.

The cache has built all its deltas when each list comes. Times are in ms since the origin sent the list. Before that the
origin makes, signs and stores it. Each delta must have the origin's bytes.
"""

import argparse
import os
import re
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from one_cache import UNPACED_KB_S, build

from rig.processes import cpu_seconds, running
from rig.product import PROGRAMS
from rig.web import fetch, free_address

# No list is usable that is more periods behind the clock.
LATE_LISTS = 3


def gauge(server: str, name: str) -> int:
    return int(re.findall(rf"\nlanternway_{name} (\d+)".encode(), fetch(server, "/metrics"))[0])


def await_rest(cache: str, pid: int) -> None:
    """Until it has built all, and has used next to no processor time for a second, which is a gauge's age."""
    before = -1.0
    while (now := cpu_seconds(pid)) > before + 0.025 or gauge(cache, "archive_unbuilt_replies"):
        before = now
        time.sleep(1.1)


def timed(server: str, path: str) -> tuple[float, bytes]:
    body = fetch(server, path)
    return time.monotonic(), body


def follow(origin: str, cache: str, pid: int, held: int, lags: list[int], has_maps: bool) -> None:
    forms = {"list": "/v1/update"} | ({"map": "/v1/map/update"} if has_maps else {})
    paths = {f"{form} {lag}": f"{path}/{held + 1 - lag}" for lag in lags for form, path in forms.items()}
    before = cpu_seconds(pid)
    with ThreadPoolExecutor(len(paths) + 4) as pool:
        sent, passed_on = (pool.submit(timed, server, f"/v1/next/{held}") for server in (origin, cache))
        began = time.monotonic()
        pool.submit(fetch, origin, "/publish?key-proofs" if has_maps else "/publish", b"")
        # Clients that watch are called as soon as the cache has the list.
        while not fetch(cache, f"/v1/next/{held}?now", span="0-0") and not passed_on.done():
            time.sleep(0.002)
        asked = {name: pool.submit(timed, cache, path) for name, path in paths.items()}
        start, _ = sent.result()
        times = {"passed on": passed_on.result()[0]} | {name: it.result()[0] for name, it in asked.items()}
    await_rest(cache, pid)
    for name, path in paths.items():
        if asked[name].result()[1] != fetch(origin, path):
            raise SystemExit(f"{path} is not what the origin sends")
    peak_kib = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0])
    steps = ", ".join(f"{name} {(at - start) * 1000:.0f}" for name, at in times.items())
    cost = f"all in {cpu_seconds(pid) - before:.2f} s of CPU; peak {peak_kib / 1024:.0f} MiB"
    print(f"the origin took {(start - began) * 1000:.0f}; {steps}; {cost}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--relays", type=int, default=50_000)
    parser.add_argument("--documents", type=int, default=48, help="how many there are beforehand")
    parser.add_argument("--lags", type=int, nargs="+", default=[1, 2], help="how far behind the clients are")
    parser.add_argument("--cores", type=int, default=1, help="how many the cache has")
    parser.add_argument("--maps", action="store_true", help="relays prove their keys, so maps have deltas too")
    parser.add_argument("--program", type=Path, help="the `lanternway` to measure; nothing is built then")
    options = parser.parse_args()
    if options.program is None:
        build()
    cpus = list(map(str, sorted(os.sched_getaffinity(0))))
    own, others = ",".join(cpus[: options.cores]), ",".join(cpus[options.cores :])
    if not others:
        raise SystemExit("the origin needs a CPU too")
    os.sched_setaffinity(0, map(int, cpus[options.cores :]))
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        origin, cache, last = free_address(), free_address(), options.documents + LATE_LISTS
        stack.enter_context(
            running(PROGRAMS / "examples/origin", folder, origin, str(last), str(options.relays))
        )
        for _ in range(options.documents):
            fetch(origin, "/publish?key-proofs" if options.maps else "/publish", b"")
        config = folder / "cache.toml"
        config.write_text(
            'network = "network.toml"\nkeys = "keys"\ndata_dir = "data"\n'
            f'listen = "{cache}"\ncapacity = {UNPACED_KB_S}\n'
        )
        command = (options.program or PROGRAMS / "lanternway", "cache", "--config", config, "--log-level=error")
        pid = stack.enter_context(running(*command, cpus=own))
        while gauge(cache, "archive_documents") < options.documents:
            time.sleep(0.1)
        await_rest(cache, pid)
        print(f"the start: {cpu_seconds(pid):.1f} s of CPU", flush=True)
        for held in range(options.documents, last):
            follow(origin, cache, pid, held, options.lags, options.maps)


if __name__ == "__main__":
    main()
