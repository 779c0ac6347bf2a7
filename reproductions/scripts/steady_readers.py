"""Readers on slow lines, behind a router, fetch part of the text and read whatever arrives at once.

The cache must not cut them off for having "read nothing" for 10 s. The control is a 1 Mbit/s line.
"""

import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from rig import caches
from rig.hosts import HERE, Host
from rig.processes import Processes
from rig.script import arguments, begin, broken, verdict

SECONDS, CONTROL_KBIT_S = 50, 1000
# Each cache's port, by its capacity.
PORTS = {12_500: 9300, 125_000: 9301}
CASES = [(capacity, kbit_s) for capacity in PORTS for kbit_s in (32, 48, 64, 96, 128, CONTROL_KBIT_S)]

begin(arguments(__doc__))
processes = Processes()
router, client = Host.new(), Host.new()
HERE.sh(f"""ip link add wan type veth peer name wan netns {router.pid}
    ip addr add 10.0.0.1/24 dev wan; ip link set wan up; ip route add 10.1.0.0/16 via 10.0.0.2""")
router.sh("ip addr add 10.0.0.2/24 dev wan; ip link set wan up; echo 1 > /proc/sys/net/ipv4/ip_forward")
for n, (_, kbit_s) in enumerate(CASES):
    # The queue holds 300 ms, or eight packets.
    router.sh(f"""ip link add l{n} type veth peer name l{n} netns {client.pid}
        ip addr add 10.1.{n}.1/24 dev l{n}; ip link set l{n} up
        tc qdisc add dev l{n} root tbf rate {kbit_s}kbit burst 1600 limit {max(12_200, kbit_s * 38)}""")
    client.sh(f"""ip addr add 10.1.{n}.2/24 dev l{n}; ip link set l{n} up
        ip route add default via 10.1.{n}.1 table {n + 1}; ip rule add from 10.1.{n}.2 table {n + 1}""")
network = caches.up(processes, period_s=10, relays=4000)
for capacity, port in PORTS.items():
    caches.start_cache(processes, network, port, f"capacity = {capacity}")


def is_cut_off(n: int) -> bool:
    capacity, kbit_s = CASES[n]
    client.enter()
    asked = min(900_000, kbit_s * 120 * SECONDS)
    link = socket.create_connection(("10.0.0.1", PORTS[capacity]), 30, (f"10.1.{n}.2", 0))
    link.sendall(
        f"GET /v1/document HTTP/1.1\r\nconnection: close\r\nrange: bytes=0-{asked - 1}\r\n\r\n".encode()
    )
    got, began = b"", time.time()
    last, gap = began, 0.0
    while more := link.recv(1 << 16):
        got += more
        gap, last = max(gap, time.time() - last), time.time()
    head, _, body = got.partition(b"\r\n\r\n")
    length = int(re.findall(rb"content-length: (\d+)", head)[0])
    outcome = f"{len(body)} of {length} bytes in {last - began:.0f} s, longest silence {gap:.1f} s"
    print(f"capacity {capacity}, line {kbit_s} kbit/s: {outcome}")
    return len(body) < length and gap < 8


with ThreadPoolExecutor(len(CASES)) as pool:
    cut = [case for case, was_cut in zip(CASES, pool.map(is_cut_off, range(len(CASES)))) if was_cut]
if any(kbit_s == CONTROL_KBIT_S for _, kbit_s in cut):
    broken("a reader at 1 Mbit/s was cut off")
verdict([f"cut off while reading, as (capacity, kbit/s): {cut}"] if cut else [])
