"""A client's own host, behind a link that the kernel shapes and filters. The servers stay on loopback."""

import json
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass

from rig.hosts import HERE, Host


@dataclass(frozen=True)
class Quality:
    kbit_s: int
    # What becomes of a datagram: `accept`, `drop` or `reject`.
    datagrams: str
    # Each connection goes silent after this many bytes.
    cut_bytes: int | None = None
    # Whatever comes faster is lost, with no queue.
    policed_kb_s: int | None = None
    # The ports of the servers that send it 4 kB/s, and of the only ones that it reaches.
    trickling: Sequence[int] = ()
    reaches: Sequence[int] = ()


class Line:
    def __init__(self, number: int) -> None:
        self.host, self._far = Host.new(), f"far{number}"
        HERE.sh(f"""ip link add name {self._far} type veth peer name near netns {self.host.pid}
            ip address add 10.9.{number}.1/24 dev {self._far}; ip link set {self._far} gso_max_segs 1 up
            echo 1 > /proc/sys/net/ipv4/conf/{self._far}/route_localnet""")
        self.host.sh(f"""ip link set lo up; ip address flush dev lo; ip address add 10.9.{number}.2/24 dev near
            ip link set near up; echo 1 > /proc/sys/net/ipv4/conf/all/route_localnet
            ip route add default via 10.9.{number}.1""")

    def become(self, quality: Quality) -> None:
        far, rates = f"dev {self._far}", [quality.kbit_s, *(32 for _ in quality.trickling)]
        shaping = [
            f"tc qdisc del {far} root 2>/dev/null || true",
            f"tc qdisc add {far} root handle 1: htb default 1",
        ]
        for number, rate in enumerate(rates, 1):
            shaping += [
                f"tc class add {far} parent 1: classid 1:{number} htb rate {rate}kbit quantum 1500",
                f"tc qdisc add {far} parent 1:{number} pfifo limit {max(8, rate // 40)}",
            ]
        for number, port in enumerate(quality.trickling, 2):
            shaping += [
                f"tc filter add {far} parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{number}"
            ]
        HERE.sh("\n".join(shaping))
        inward = [f"meta l4proto tcp ct reply bytes > {quality.cut_bytes} drop"] * bool(quality.cut_bytes)
        inward += [f"limit rate over {quality.policed_kb_s} kbytes/second drop"] * bool(quality.policed_kb_s)
        outward = [f"th dport != {{ {', '.join(map(str, quality.reaches))} }} drop"] * bool(quality.reaches)
        outward += [f"meta l4proto udp {quality.datagrams}"] * (quality.datagrams != "accept")
        outward += ["meta l4proto udp add @seen { udp dport }", "tcp flags syn add @seen { tcp dport }"]
        self._nft(f"""flush ruleset
            table ip line {{
                set seen {{ type inet_service; flags dynamic; }}
                chain outage {{ type filter hook input priority -1; }}
                chain inward {{ type filter hook input priority 0; {"".join(f"{it}; " for it in inward)}}}
                chain outward {{ type filter hook output priority 0; {"".join(f"{it}; " for it in outward)}}}
            }}""")

    @contextmanager
    def down(self) -> Iterator[None]:
        self._nft("add rule ip line outage drop")
        yield
        self._nft("flush chain ip line outage")

    def take_ports(self) -> list[int]:
        """Those that a datagram or a handshake has reached since the last call."""
        listing = json.loads(self._nft("list set ip line seen", "--json"))
        self._nft("flush set ip line seen")
        return list(listing["nftables"][1]["set"].get("elem", []))

    def _nft(self, commands: str, *options: str) -> str:
        return subprocess.check_output([*self.host.prefix, "nft", *options, commands], text=True)
