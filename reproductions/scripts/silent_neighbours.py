"""Probes come from addresses in the cache's own subnet that don't answer ARP, as forged ones wouldn't.

The kernel holds each reply for 3 s and charges it to the socket, and the cache must still answer others. In the
control the same probes come from another subnet.
"""

import itertools
import multiprocessing
import socket
import time
from contextlib import suppress

from rig import caches, datagrams
from rig.hosts import HERE, Host
from rig.processes import Processes
from rig.script import arguments, begin, broken, verdict
from rig.waiting import until

PROBES_PER_S, PROBING_S, PORT = 11_000, 16, 9300
NEAR_MAC, FAR_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"

begin(arguments(__doc__))
processes = Processes()
far = Host.new()
HERE.sh(f"""ip link add wan address {NEAR_MAC} type veth peer name wan address {FAR_MAC} netns {far.pid}
    ip addr add 10.0.0.1/24 dev wan; ip link set wan up
    ip neigh add 10.0.0.2 lladdr {FAR_MAC} dev wan; ip route add 10.1.0.0/16 via 10.0.0.2""")
far.sh(f"""ip link set lo up; ip addr add 10.0.0.2/24 dev wan; ip link set wan up
    echo 8 > /proc/sys/net/ipv4/conf/all/arp_ignore; ip neigh add 10.0.0.1 lladdr {NEAR_MAC} dev wan
    ip route add local 10.1.0.0/16 dev lo; ip route add local 10.0.0.128/25 dev lo""")
network = caches.up(processes, period_s=10, relays=500)
key = datagrams.sealing_key(caches.start_cache(processes, network, PORT))
far.enter()


def to_cache(source: str) -> socket.socket:
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind((source, 0))
    link.connect(("10.0.0.1", PORT))
    return link


def probe(subnet: str) -> None:
    links = itertools.cycle([to_cache(f"{subnet}.{130 + n % 120}") for n in range(960)])
    began, sent = time.time(), 0.0
    while (passed := time.time() - began) < PROBING_S:
        if sent > passed * PROBES_PER_S:
            time.sleep(0.0005)
            continue
        # After a pause, no more than 50 ms are made up for.
        sent = max(sent, (passed - 0.05) * PROBES_PER_S) + 1
        with suppress(OSError):
            next(links).send(datagrams.PROBE)


def answered_beside_probes_from(subnet: str) -> int:
    """How many of 100 questions from proved addresses are answered."""
    honest = [to_cache(f"10.1.{n}.7") for n in range(100)]
    tokens = [datagrams.fetch_token(link) for link in honest]
    prober = multiprocessing.get_context("fork").Process(target=probe, args=(subnet,))
    prober.start()
    time.sleep(3)
    answered = 0
    for link, token in zip(honest, tokens):
        began = time.time()
        link.settimeout(0.1)
        link.send(datagrams.question(key, network.now() - 1, token))
        with suppress(TimeoutError):
            answered += link.recv(2000)[0] == datagrams.ANSWER
        until(began + 0.1)
    prober.kill()
    prober.join()
    print(
        f"{answered} of 100 were answered, beside {PROBES_PER_S * 58 // 1000} kB/s of probes from {subnet}.0/24"
    )
    return answered


if answered_beside_probes_from("10.1.200") < 95:
    broken("the control's questions were not answered")
answered = answered_beside_probes_from("10.0.0")
verdict([f"{answered} of 100 proved questions were answered"] if answered < 80 else [])
