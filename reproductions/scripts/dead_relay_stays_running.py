"""Three relays are stopped, and all three should lose Running.

The control's host refuses connections. A router answers for the second with ICMP "network unreachable", and for
the third with ICMPv6 "administratively prohibited". Needs ip and nft.
"""

import signal

from rig.hosts import HERE, Host
from rig.network import Network
from rig.operators import Operators, agent
from rig.processes import Processes
from rig.script import arguments, begin, broken, verdict
from rig.waiting import until

PORT, CONTROL = 9001, "refused (control)"
CASES = {"10.1.0.1": CONTROL, "10.2.0.1": "network unreachable", "[fd03::1]": "prohibited"}

parser = arguments(__doc__)
parser.add_argument("documents", type=int, nargs="?", default=6, help="how many documents the relays are given")
options = begin(parser)
processes, network = Processes(), Network(period_s=12, address="10.0.0.1")


def next_flags() -> dict[str, list[str]] | None:
    """Waits for the next period, and returns each case's flags in the document then in use."""
    until(network.top(network.now() + 1) + 0.15 * network.period_s)
    if not (document := network.document("alpha")):
        return None
    listed = {words[2] if words[2] != "-" else words[3]: words[4] for words in document.lines("relay")}
    return {case: listed.get(f"{address}:{PORT}", "dropped").split(",") for address, case in CASES.items()}


def are_all_usable(flags: dict[str, list[str]] | None) -> bool:
    return flags is not None and all({"Running", "Valid"} <= set(its) for its in flags.values())


router = Host.new()
HERE.sh(f"""ip link add name near type veth peer name far netns {router.pid}
    ip addr add 10.0.0.1/24 dev near; ip addr add fd00::1/64 dev near nodad; ip link set near up""")
router.sh("""ip link set lo up; ip addr add 10.0.0.2/24 dev far; ip addr add fd00::2/64 dev far nodad
    ip link set far up; sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1""")
HERE.sh("ip route add default via 10.0.0.2; ip -6 route add default via fd00::2")
router.sh(
    "ip addr add 10.1.0.1/32 dev lo; ip addr add 10.2.0.1/32 dev lo; ip addr add fd03::1/128 dev lo nodad"
)
Operators(processes, network, settings="params = { production-rules = 1 }").found(lead_s=8)
relays = {f"r{n}": address for n, address in enumerate(CASES)}
for name, address in relays.items():
    processes.start(name, *agent(name, PORT, address), host=router)
if not any(are_all_usable(next_flags()) for _ in range(12)):
    broken("the relays were never all listed")

# All nine authorities have one address here, so the router must not ration its answers to it.
router.sh("""sysctl -w net.ipv4.icmp_ratemask=0
    nft add table ip router; nft add chain ip router in '{ type filter hook input priority 0; }'
    nft add rule ip router in ip daddr 10.2.0.1 tcp flags syn reject with icmp type net-unreachable
    ip addr del fd03::1/128 dev lo; ip -6 route add prohibit fd03::/64""")
processes.stop(*relays, how=signal.SIGKILL)
network.say("all three relays stopped")
flags = None
for _ in range(options.documents):
    flags = next_flags()
    network.say(flags)
if flags is None:
    broken("no document is served")
running = [case for case, its in flags.items() if "Running" in its]
if CONTROL in running:
    broken("the control kept Running")
verdict([f"stopped relays are still Running: {running}"] if running else [])
