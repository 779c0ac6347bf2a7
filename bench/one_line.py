#!/usr/bin/env python3
"""Cold starts over one slow line, with real processes and the kernel's TCP. Needs unshare, ip and curl.

shared   beside a TCP download, on a line with a queue
policed  on a line with no queue, against curl

Each CLIENT is a `lanternway` program, such as this release's and an earlier one's. They take turns.
"""

import argparse
import fcntl
import heapq
import itertools
import os
import select
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, closing
from dataclasses import dataclass
from pathlib import Path

from rig.hosts import HERE, Host, isolate
from rig.nodes import Node, up
from rig.processes import Processes, running
from rig.product import release
from rig.waiting import wait_for

START_LIMIT_S = 600
RIVAL_PORT = 9
RIVAL_SERVER = f"""
import socket
listener = socket.create_server(("127.0.0.1", {RIVAL_PORT}))
while True:
    with listener.accept()[0] as peer:
        peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        try:
            while True: peer.sendall(bytes(65536))
        except OSError: pass
"""
RIVAL_CLIENT = f"""
import socket
peer = socket.create_connection(("127.0.0.1", {RIVAL_PORT}))
while peer.recv(65536): pass
"""


@dataclass
class Line:
    """The way to the client, and what has been offered to it."""

    bytes_per_s: float = 1e9
    round_trip_s: float = 0.0
    room_bytes: float = 1e9
    is_policed: bool = False
    busy_until: float = 0.0
    offered: int = 0
    passed: int = 0
    rival_passed: int = 0

    def admit(self, packet: bytes, now: float) -> float | None:
        """When the packet arrives, unless it is dropped."""
        is_rival = packet[20:22] == RIVAL_PORT.to_bytes(2, "big")
        self.offered += 0 if is_rival else len(packet)
        leaves = max(self.busy_until, now) + len(packet) / self.bytes_per_s
        if (leaves - now) * self.bytes_per_s > self.room_bytes:
            return None
        self.busy_until = leaves
        self.passed += 0 if is_rival else len(packet)
        self.rival_passed += len(packet) if is_rival else 0
        return (now if self.is_policed else leaves) + self.round_trip_s / 2


def open_tunnel(name: str) -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    set_interface, tunnel_without_header = 0x400454CA, 0x1001
    fcntl.ioctl(tunnel, set_interface, struct.pack("16sH", name.encode(), tunnel_without_header))
    return tunnel


def forward(servers: int, client: int, lines: list[Line]) -> None:
    flying: list[tuple[float, int, int, bytes]] = []
    order = itertools.count()
    while True:
        wait = max(0.0, flying[0][0] - time.monotonic()) if flying else None
        for source in select.select([servers, client], [], [], wait)[0]:
            packet, now, line = os.read(source, 2048), time.monotonic(), lines[-1]
            arrives = line.admit(packet, now) if source == servers else now + line.round_trip_s / 2
            if arrives is not None:
                to = client if source == servers else servers
                heapq.heappush(flying, (arrives, next(order), to, packet))
        while flying and flying[0][0] <= time.monotonic():
            os.write(*heapq.heappop(flying)[2:])


def lay_line(lines: list[Line]) -> Host:
    """Returns the client's end. Its 127.0.0.1 is the servers'."""
    far = Host.new()
    ends = open_tunnel("servers"), open_tunnel("client")
    localnet = "echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet"
    near_end = f"""{localnet}; echo 1 > /proc/sys/net/ipv4/tcp_no_metrics_save
        ip link set client netns {far.pid}; ip link set servers up; ip route add 192.0.2.2 dev servers"""
    far_end = f"""{localnet}; ip address add 192.0.2.2 dev client; ip link set client up
        ip route add 127.0.0.0/8 dev client src 192.0.2.2"""
    HERE.sh(near_end)
    far.sh(far_end)
    threading.Thread(target=forward, args=(*ends, lines), daemon=True).start()
    return far


def is_ready(cache: Node) -> bool:
    """Whether the list that it serves has the caches and relays as running."""
    roles = [line.split()[0] for line in cache.document().split(b"\n") if b"Running" in line]
    return roles.count(b"cache") >= 10 and roles.count(b"relay") >= 7000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["shared", "policed"])
    parser.add_argument("clients", nargs="+", metavar="CLIENT")
    parser.add_argument("--servers", help="the program that runs the network [the first client]")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    isolate()
    is_policed = options.kind == "policed"
    shared = [
        (32_000, 0.1, 10_000),
        (250_000, 0.1, 30_000),
        (1_250_000, 0.04, 60_000),
        (1_250_000, 0.15, 190_000),
    ]
    shapes = [(32_000, 0.1, 10_000), (32_000, 0.1, 32_000)] if is_policed else shared
    with ExitStack() as stack:
        folder, lines = Path(stack.enter_context(tempfile.TemporaryDirectory())), [Line()]
        far = lay_line(lines).prefix
        processes = stack.enter_context(closing(Processes(folder)))
        processes.spawn("rival", [sys.executable, "-c", RIVAL_SERVER])
        with release(options.servers or options.clients[0]):
            cache = up(processes, "--caches=12", "--clients=0")[-1]
        wait_for("running caches", lambda: is_ready(cache), START_LIMIT_S, every_s=2)
        curl = ["curl", "-sf", "--noproxy", "*", f"{cache.url}/v1/update/0"]
        fetch = ["fetch", f"--network={folder}/net/network.toml", "--log-level=error"]
        for shape in shapes:
            print("{} bytes a second, round trip {} s, room {} bytes".format(*shape))
            results: dict[str, list[tuple[float, ...]]] = {}
            names = [*options.clients, *["curl"] * is_policed]
            for _, name in itertools.product(range(options.repeats), names):
                with ExitStack() as turn:
                    lines.append(line := Line(*shape, is_policed))
                    if not is_policed:
                        turn.enter_context(running(*far, sys.executable, "-c", RIVAL_CLIENT))
                    time.sleep(1 if is_policed else 5)
                    state = f"--state={turn.enter_context(tempfile.TemporaryDirectory())}"
                    command = ["timeout", "60", *(curl if name == "curl" else [name, *fetch, state])]
                    line.offered, line.passed, line.rival_passed = 0, 0, 0
                    began = time.monotonic()
                    code = subprocess.call([*far, *command], stdout=subprocess.DEVNULL)
                    taken_s = time.monotonic() - began if code == 0 else float("inf")
                    share = line.passed / (line.passed + line.rival_passed)
                    figures = (taken_s, line.offered / 1000, line.passed / 1000, share)
                    results.setdefault(name, []).append(figures)
            for name, runs in results.items():
                medians = (statistics.median(each) for each in zip(*runs, strict=True))
                form = "  {:.2f} s, {:.0f} kB sent, {:.0f} kB passed, {:.0%} of the line"
                print(form.format(*medians), f"({max(runs)[0]:.2f} s at worst)", name, flush=True)


if __name__ == "__main__":
    main()
