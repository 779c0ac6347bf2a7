"""usage: SCRIPT PATH/TO/lanternway [--control]
The three fallbacks are behind the nginx of docs/caches.md
(a port redirect stands for `listen` and `address`, and no datagram passes).
Four cold clients on shaped lines start 0.4 periods before a top. Two need 0.6 periods for the snapshot, and two 1.4.
--control sends the same clients to the caches' own TCP ports. Needs root, nft, tc and nginx."""

import threading

from caches_rig import *

PERIOD = 10
up(PERIOD, 3000, 3)
wait("a long list", lambda: len(get("cache1", "/v1/update/0")[2]) > 150000, 120)
until(int(clock()) + 2)
size = len(get("cache1", "/v1/update/0")[2])
ports = [ADDRESSES[f"cache{i}"][1] for i in (1, 2, 3)]
for i, p in enumerate(ports):
    nginx(f"n{i}", 9700 + i, p)
shutil.copy(BIN, "program")
os.chmod(".", 0o777)
sh("ip link set lo mtu 1500 gso_max_size 1500; tc qdisc add dev lo root handle 1: htb")
cases = {2000: 0.6, 2001: 0.6, 2002: 1.4, 2003: 1.4}
out = nat = ""
for u, k in cases.items():
    sh(
        f"tc class add dev lo parent 1: classid 1:{u} htb rate {int(size * 8 / (k * PERIOD) * 1.07)}bit quantum 1500; tc qdisc add dev lo parent 1:{u} bfifo limit 24000"
    )
    out += f"meta skuid {u} ct mark set {u}\nct direction reply ct mark {u} meta priority set 1:{u}\nmeta skuid {u} meta l4proto udp meta mark set 1\n"
    nat += "".join(
        f"meta skuid {u} tcp dport {p} redirect to :{9700 + i}\n" for i, p in enumerate(ports) if not CONTROL
    )
P("r.nft").write_text(
    f"table ip t {{\nchain o {{ type filter hook output priority 0;\n{out}}}\nchain n {{ type nat hook output priority -100;\n{nat}}}\n"
    "chain i { type filter hook input priority 0; meta mark 1 drop; }\n}"
)
sh("nft -f r.nft")
faults = []


def go(u, k):
    try:
        began = time.time()
        done = subprocess.run(
            ["./program", "fetch", "--json", "--network", "network.toml", "--state", f"s{u}"],
            capture_output=True,
            user=u,
            timeout=90,
            check=False,
        )
        got = json.loads(done.stdout).get("wire_bytes", 0)
        print(
            k, f"exit {done.returncode} after {time.time() - began:.0f} s, {got} bytes for a snapshot of {size}"
        )
        if k < 1 and got > 1.3 * size:
            faults.append(f"a download across one top read {got} bytes for a snapshot of {size}")
    except subprocess.TimeoutExpired:
        faults.append(
            f"on a line that carries the snapshot in {k} periods, fetch has not ended after 9 periods"
        )


until(int(clock()) + 1.6)
threads = [threading.Thread(target=go, args=case) for case in cases.items()]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
verdict(faults)
