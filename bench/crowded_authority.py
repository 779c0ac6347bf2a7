#!/usr/bin/env python3
"""Times an authority's lists while a crowd takes all of its one core, and while a thousand empty caches start.

Run it in a network namespace of its own, on five cores or more, after a release build of the program and of the server's
examples. The first core is one authority's, and the second the rest of the network's. With `--shared`, the empty caches
run on those too.
"""

import argparse
import collections
import contextlib
import http.client
import multiprocessing
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from many_caches import Crowd

from rig.network import Network
from rig.nodes import Node, up
from rig.processes import Processes, cpu_seconds
from rig.product import PROGRAMS, program
from rig.waiting import until, wait_for

PERIOD_S = 12
QUESTIONS_A_SECOND = 100_000
OPEN_CONNECTIONS = 900


def stranger() -> tuple[str, int]:
    return f"127.{random.randrange(130, 250)}.{random.randrange(256)}.{random.randrange(1, 250)}", 0


def address(node: Node) -> tuple[str, int]:
    host, port = node.url.removeprefix("http://").split(":")
    return host, int(port)


def connect_for_ever(server: tuple[str, int], held: int, core: int) -> None:
    os.sched_setaffinity(0, {core})
    unread = collections.deque[socket.socket]()
    while True:
        unread.append(connection := socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
        with contextlib.suppress(OSError):
            connection.bind(stranger())
            connection.connect_ex(server)
            connection.send(f"GET /v1/update/{held} HTTP/1.1\r\nhost: a\r\n\r\n".encode())
        if len(unread) > OPEN_CONNECTIONS:
            unread.popleft().close()


def first_served(node: Node, period: int, is_stranger: bool) -> float:
    """When one who asks again after each failure first has that list's delta."""
    while True:
        source = stranger() if is_stranger else None
        connection = http.client.HTTPConnection(*address(node), timeout=PERIOD_S, source_address=source)
        with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
            connection.request("GET", f"/v1/next/{period - 1}")
            if (reply := connection.getresponse()).status == 200 and reply.read():
                return time.time()
        time.sleep(0.02)


def time_list(label: str, network: Network, node: Node, period: int) -> None:
    until(cut := network.cut(period))
    used = cpu_seconds(node.pid)
    with ThreadPoolExecutor() as pool:
        server, other = pool.map(lambda it: first_served(node, period, it) - cut, (False, True))
    until(network.top(period))
    share = (cpu_seconds(node.pid) - used) / (time.time() - cut)
    print(
        f"{label}: a server had the list {server:.2f} s after its cut and a stranger {other:.2f}, of "
        f"{network.top(period) - cut:.0f} s; the authority used {share:.0%} of its core",
        flush=True,
    )


def pin(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def crowd_it(processes: Processes, network: Network, node: Node, cores: list[int]) -> None:
    keys = node.home / tomllib.loads((node.home / "config.toml").read_text())["keys"]
    key = subprocess.check_output([program(), "keys", "sealing", "--keys", keys], text=True).split()[-1]
    period = network.open_round() + 2
    until(network.top(period - 1))
    host, port = address(node)
    throng = [PROGRAMS / "examples/throng", f"{host}:{port}", key, period - 2, QUESTIONS_A_SECOND, 4 * PERIOD_S]
    processes.spawn("throng", ["taskset", "-c", str(cores[0]), *map(str, throng)])
    connector = multiprocessing.Process(
        target=connect_for_ever, args=((host, port), period - 2, cores[1]), daemon=True
    )
    connector.start()
    for each in range(period, period + 3):
        time_list("a crowd", network, node, each)
    connector.kill()
    processes.stop("throng")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["crowd", "caches"])
    parser.add_argument("--caches", type=int, default=1000)
    parser.add_argument("--relays", type=int, default=1000)
    parser.add_argument("--shared", action="store_true")
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Processes(Path(folder))) as processes:
        os.sched_setaffinity(0, cores[1:2])
        nodes = up(processes, "--relays", options.relays, "--period", f"{PERIOD_S}s", "--clients", 0)
        genesis = tomllib.loads(Path(folder, "net/network.toml").read_text())["genesis"]
        network, node = Network(PERIOD_S, datetime.fromisoformat(genesis).timestamp()), nodes[0]
        pin(node.pid, cores[:1])
        os.sched_setaffinity(0, cores[2:])
        wait_for("a list", lambda: node.ask("/v1/next/0?now")[0] == 200, 5 * PERIOD_S)
        time_list("calm", network, node, network.open_round() + 1)
        if options.what == "crowd":
            return crowd_it(processes, network, node, cores[-2:])
        if options.shared:
            for each in nodes:
                pin(each.pid, cores[2:])
        crowd = Crowd(processes, nodes, options.caches)
        with ThreadPoolExecutor() as pool:
            starting = pool.submit(crowd.start)
            while not starting.done():
                time_list("caches start", network, node, network.open_round() + 1)
        print(f"the last cache served after {max(starting.result()):.1f} s")
        processes.stop(*crowd.commands, how=signal.SIGKILL)


if __name__ == "__main__":
    main()
