"""Usage: dead_relay_stays_running.py PATH/TO/lanternway [DOCUMENTS]

Three relays are stopped. The control's host refuses connections. A router answers for the second with ICMP
"network unreachable", and for the third with ICMPv6 "administratively prohibited". Needs ip and nft.
All three should lose Running. Exits with 1 if one keeps it, 0 if none does, and 2 if the control fails.
"""

import datetime
import os
import subprocess
import sys
import tempfile
import time
import urllib.request

if len(sys.argv) < 2:
    sys.exit(__doc__)
BINARY = os.path.abspath(sys.argv[1])
if os.getpid() != 1:
    # Namespaces of its own: no packet leaves them, and every process ends with the script.
    with tempfile.TemporaryDirectory() as folder:
        sys.exit(
            subprocess.call(
                [
                    "unshare",
                    "--map-root-user",
                    "--net",
                    "--mount-proc",
                    "--pid",
                    "--fork",
                    "--kill-child",
                    sys.executable,
                    os.path.abspath(__file__),
                    BINARY,
                    *sys.argv[2:],
                ],
                cwd=folder,
            )
        )
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))


def sh(command, inside=()):
    subprocess.run([*inside, "sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)


HERE = os.getcwd()
sh(f"mount -t tmpfs tmpfs {HERE}; ip link set lo up")
os.chdir(HERE)


def start(name, *arguments, inside=()):
    log = os.open(f"{name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    return subprocess.Popen([*inside, BINARY, *arguments], stdout=log, stderr=log)


def far_side():
    """A second namespace, which is this one's router. Returns the prefix of a command to run there."""
    holder = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
    time.sleep(0.5)
    far = ("nsenter", "--target", str(holder.pid), "--net")
    sh(f"""ip link add name near type veth peer name far netns {holder.pid}
           ip addr add 10.0.0.1/24 dev near; ip addr add fd00::1/64 dev near nodad; ip link set near up""")
    sh(
        """ip link set lo up; ip addr add 10.0.0.2/24 dev far; ip addr add fd00::2/64 dev far nodad
          ip link set far up; sysctl -w net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1""",
        far,
    )
    sh("ip route add default via 10.0.0.2; ip -6 route add default via fd00::2")
    return far


class Network:
    """Nine authorities. `places` gives each one's address, and the namespace that it runs in."""

    def __init__(self, period, places, settings=""):
        self.period, self.places = period, places
        self.genesis = int(time.time()) + 8
        for n, (ip, _) in enumerate(places):
            sh(f"""{BINARY} keys init --name a{n} --url http://{ip}:{9100 + n} --peer {ip}:{9200 + n} \
                   --identity offline{n}/identity.key --keys keys{n} --out public{n}.toml 2>&1""")
        genesis = datetime.datetime.fromtimestamp(self.genesis, datetime.UTC)
        sh(f"""{BINARY} network assemble --name test --test-network --period {period}s \
               --genesis {genesis:%Y-%m-%dT%H:%M:%SZ} public?.toml 2>&1""")
        self.authorities = []
        for n in range(9):
            self.configure(n, settings)
            self.authorities.append(self.run(n))

    def run(self, n):
        return start(f"a{n}", "authority", "--config", f"a{n}.toml", inside=self.places[n][1])

    def configure(self, n, settings):
        ip = self.places[n][0]
        with open("new.toml", "w") as file:
            file.write(
                f'network = "network.toml"\nkeys = "keys{n}"\ndata_dir = "data{n}"\nruntime_dir = "run{n}"\n'
                f'listen = "{ip}:{9100 + n}"\npeer_listen = "{ip}:{9200 + n}"\n{settings}\n'
            )
        os.rename("new.toml", f"a{n}.toml")

    def relay(self, name, address, *more, inside=()):
        return start(
            name, "relay", "--network", "network.toml", "--dir", name, "--listen", address, *more, inside=inside
        )

    def now(self):
        return int((time.time() - self.genesis) // self.period) + 1

    def cut(self, period):
        """When the authorities vote on this period's document."""
        return self.genesis + (period - 1 - 5 / 12) * self.period

    def document(self, period):
        """Waits for the period, and returns the document then in use: its period, parameters and relays."""
        sleep_until(self.genesis + (period - 0.85) * self.period)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            text = opener.open(f"http://{self.places[0][0]}:9100/v1/document", timeout=3).read().decode()
        except OSError:
            return 0, {}, {}
        lines = [line.split() for line in text.splitlines()]
        relays = {
            (w[3] if w[3] != "-" else w[4]): (w[5].split(","), int(w[6])) for w in lines if w[0] == "relay"
        }
        self.merged_votes = next(len(w) - 2 for w in lines if w[0] == "votes")
        params = {w[1]: int(w[2]) for w in lines if w[0] == "param"}
        return next(int(w[1]) for w in lines if w[0] == "period"), params, relays

    def await_usable(self, count):
        for _ in range(12):
            _, _, relays = self.document(self.now() + 1)
            if sum({"Running", "Valid"} <= set(flags) for flags, _ in relays.values()) == count:
                return
        broken("the relays were never all listed")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def broken(why):
    print(f"NO VERDICT: {why}", flush=True)
    sys.exit(2)


def verdict(is_fault, what):
    print(f"FAULT: {what}" if is_fault else "ok", flush=True)
    sys.exit(int(is_fault))


far = far_side()
sh("ip addr add 10.1.0.1/32 dev lo; ip addr add 10.2.0.1/32 dev lo; ip addr add fd03::1/128 dev lo nodad", far)
network = Network(12, [("10.0.0.1", ())] * 9, "params = { production-rules = 1 }")
CASES = {
    "10.1.0.1:9001": "refused (control)",
    "10.2.0.1:9001": "network unreachable",
    "[fd03::1]:9001": "prohibited",
}
agents = [network.relay(f"r{n}", address, inside=far) for n, address in enumerate(CASES)]
network.await_usable(3)

# All nine authorities have one address here, so the router must not ration its answers to it.
sh(
    """sysctl -w net.ipv4.icmp_ratemask=0
      nft add table ip router; nft add chain ip router in '{ type filter hook input priority 0; }'
      nft add rule ip router in ip daddr 10.2.0.1 tcp flags syn reject with icmp type net-unreachable
      ip addr del fd03::1/128 dev lo; ip -6 route add prohibit fd03::/64""",
    far,
)
for agent in agents:
    agent.kill()
    agent.wait()
print(f"all three relays stopped in period {network.now()}")
for _ in range(int(sys.argv[2]) if len(sys.argv) > 2 else 6):
    period, _, relays = network.document(network.now() + 1)
    flags = {case: relays.get(address, (["dropped"],))[0] for address, case in CASES.items()}
    print(f"period {period}:", "; ".join(f"{case}: {','.join(its)}" for case, its in flags.items()), flush=True)
running = [case for case, its in flags.items() if "Running" in its]
if "refused (control)" in running or not period:
    broken("the control kept Running")
verdict(bool(running), f"stopped relays are still Running: {running}")
