"""steady_readers.py BINARY

Readers on slow lines, behind a router, fetch part of the text and read whatever arrives at once.
The cache must not cut them off for having "read nothing" for 10 s. The control is a 1 Mbit/s line.
"""

import ctypes
from concurrent.futures import ThreadPoolExecutor

from port_rig import *

SECONDS, CAPACITIES, KBIT_S = 50, (12_500, 125_000), (32, 48, 64, 96, 128, 1000)


def namespace():
    p = subprocess.Popen(["unshare", "-n", "sleep", "400"])
    children.append(p)
    time.sleep(0.3)
    return p.pid


def sh(pid, commands):
    subprocess.run(["nsenter", "-t", str(pid), "-n", "sh", "-ec", commands], check=True)


here, router, client = os.getpid(), namespace(), namespace()
sh(
    here,
    f"ip link add wan type veth peer name wan netns {router}; ip addr add 10.0.0.1/24 dev wan; ip link set wan up; ip route add 10.1.0.0/16 via 10.0.0.2",
)
sh(router, "ip addr add 10.0.0.2/24 dev wan; ip link set wan up; echo 1 > /proc/sys/net/ipv4/ip_forward")
cases = [(capacity, kbit_s) for capacity in CAPACITIES for kbit_s in KBIT_S]
for n, (_, kbit_s) in enumerate(cases):
    # The queue holds 300 ms, or eight packets.
    sh(
        router,
        f"ip link add l{n} type veth peer name l{n} netns {client}; ip addr add 10.1.{n}.1/24 dev l{n}; ip link set l{n} up; tc qdisc add dev l{n} root tbf rate {kbit_s}kbit burst 1600 limit {max(12_200, kbit_s * 38)}",
    )
    sh(
        client,
        f"ip addr add 10.1.{n}.2/24 dev l{n}; ip link set l{n} up; ip route add default via 10.1.{n}.1 table {n + 1}; ip rule add from 10.1.{n}.2 table {n + 1}",
    )

net = Net(10, 4000, until=2)
ports = {capacity: 9300 + n for n, capacity in enumerate(CAPACITIES)}
for capacity, p in ports.items():
    net.cache(p, f"capacity={capacity}", host="0.0.0.0")


def read(n):
    capacity, kbit_s = cases[n]
    assert ctypes.CDLL(None).setns(os.open(f"/proc/{client}/ns/net", os.O_RDONLY), 0) == 0  # This thread only.
    wanted = min(900_000, kbit_s * 120 * SECONDS)
    s = socket.create_connection(("10.0.0.1", ports[capacity]), 30, (f"10.1.{n}.2", 0))
    s.sendall(request("/v1/document", headers=f"range: bytes=0-{wanted - 1}\r\n"))
    got, began = b"", time.time()
    last, gap = began, 0
    while b := s.recv(1 << 16):
        got += b
        gap, last = max(gap, time.time() - last), time.time()
    head, _, body = got.partition(b"\r\n\r\n")
    length, wanted = len(body), int(re.search(rb"content-length: (\d+)", head)[1])
    print(
        f"capacity {capacity}, line {kbit_s} kbit/s: {length} of {wanted} bytes in {last - began:.0f} s, longest silence {gap:.1f} s"
    )
    return length < wanted and gap < 8


with ThreadPoolExecutor(len(cases)) as pool:
    cut = [case for case, was_cut in zip(cases, pool.map(read, range(len(cases)))) if was_cut]
control(all(kbit_s < 1000 for _, kbit_s in cut), "the readers at 1 Mbit/s got it all")
verdict(bool(cut), f"cut off while reading, as (capacity, kbit/s): {cut}")
