"""silent_neighbours.py BINARY

Probes of 16 bytes come from addresses in the cache's own subnet that don't answer ARP, as forged
ones wouldn't. The kernel holds each reply for 3 s and charges it to the socket, and the cache must
still answer others. In the control the same probes come from another subnet.
"""

import ctypes

from port_rig import *

PER_S, SECONDS, P = 11_000, 12, 9300
far = subprocess.Popen(["unshare", "-n", "sleep", "400"])
children.append(far)
time.sleep(0.3)


def sh(pid, commands):
    subprocess.run(["nsenter", "-t", str(pid), "-n", "sh", "-ec", commands], check=True)


HERE, THERE = "02:00:00:00:00:01", "02:00:00:00:00:02"
sh(
    os.getpid(),
    f"ip link add wan address {HERE} type veth peer name wan address {THERE} netns {far.pid}; ip addr add 10.0.0.1/24 dev wan; ip link set wan up; "
    f"ip neigh add 10.0.0.2 lladdr {THERE} dev wan; ip route add 10.1.0.0/16 via 10.0.0.2",
)
sh(
    far.pid,
    f"ip link set lo up; ip addr add 10.0.0.2/24 dev wan; ip link set wan up; echo 8 > /proc/sys/net/ipv4/conf/all/arp_ignore; ip neigh add 10.0.0.1 lladdr {HERE} dev wan; "
    "ip route add local 10.1.0.0/16 dev lo; ip route add local 10.0.0.128/25 dev lo",
)
net = Net(10, 500, until=2)
cache = net.cache(P, host="0.0.0.0")
assert ctypes.CDLL(None).setns(os.open(f"/proc/{far.pid}/ns/net", os.O_RDONLY), 0) == 0


def to_cache(source):
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.bind((source, 0))
    s.connect(("10.0.0.1", P))
    return s


def probes(subnet):
    sockets, turn = [to_cache(f"{subnet}.{130 + n % 120}") for n in range(960)], iter(range(1 << 60))
    paced(PER_S, SECONDS + 4, lambda: sockets[next(turn) % len(sockets)].send(b"\2" + bytes(15)))


def trial(subnet):
    honest = [to_cache(f"10.1.{n}.7") for n in range(100)]
    tokens = [token_of(s) for s in honest]
    worker(probes, subnet)
    time.sleep(3)
    answered = 0
    for s, token in zip(honest, tokens):
        began = time.time()
        s.settimeout(0.1)
        s.send(datagram(question(cache.key, net.now() - 1), 0, token))
        try:
            answered += s.recv(2000)[0] == 0x81
        except TimeoutError:
            pass
        time.sleep(max(0, began + 0.1 - time.time()))
    stop_workers()
    return (
        answered,
        f"{answered} of 100 proved questions were answered, beside {PER_S * 58 // 1000} kB/s of probes to a cache of 12500",
    )


answered, text = trial("10.1.200")
control(answered >= 95, text)
answered, text = trial("10.0.0")
verdict(answered < 80, text)
