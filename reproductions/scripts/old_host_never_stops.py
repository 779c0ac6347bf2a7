"""usage: old_host_never_stops.py PATH/TO/lanternway [--control]
a0's host (a network namespace) loses its uplink. Its operator starts a standby with the key folder and points a0's name at it.
The uplink comes back. The old host should learn of the newer one and stop. Control: the old host is off when the uplink returns.
Exits 1 while the old host goes on acting or a0 is accused, 0 if not, 2 if the set-up failed."""

from hosts_rig import *

sh = lambda words: subprocess.run(words, shell=True, check=True)
holder = subprocess.Popen(["unshare", "-n", "sleep", "600"])
time.sleep(0.5)
INSIDE = f"nsenter -t {holder.pid} -n"
sh(
    f"ip link add up0 type veth peer name up1 netns {holder.pid} && ip addr add 10.9.0.1/24 dev up0 && ip link set up0 up"
)
sh(f"{INSIDE} sh -c 'ip link set lo up && ip addr add 10.9.0.2/24 dev up1 && ip link set up1 up'")
point = lambda address: P("hosts").write_text(f"127.0.0.1 localhost\n{address} a0.test\n")
point("10.9.0.2")
sh("mount --bind hosts /etc/hosts")
found(run_them=False, lead=6, peer_host=lambda name: "a0.test" if name == "a0" else "10.9.0.1")


def open_port(name):
    file = P(f"{name}/authority.toml")
    file.write_text(file.read_text().replace('peer_listen = "127.0.0.1', 'peer_listen = "0.0.0.0'))


for name in NAMES:
    open_port(name)
PROCS["a0"] = subprocess.Popen(
    [*INSIDE.split(), BIN, "authority", "--config", "a0/authority.toml"],
    stdout=os.open("a0.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
    stderr=subprocess.STDOUT,
)
for name in NAMES[1:]:
    authority(name)
old = lambda: subprocess.run(
    f"{INSIDE} curl -s --noproxy '*' -m 3 http://127.0.0.1:9100/health",
    shell=True,
    capture_output=True,
    text=True,
).stdout.split("\n")[0]
signers = lambda text: "".join(re.findall(r"(?m)^signature (\d)", text))
if signers(documents("a1", 2)) != "012345678" and "serving" not in old():
    broken("a0 is not in service")
standby("b0", "a0", 9100)
open_port("b0")
sh("ip link set up0 down; ip addr add 10.9.0.1/32 dev lo")
documents("a1", 3)
point("10.9.0.1")
authority("b0")
wait("standby in service", lambda: health("b0")[0] == 200, 90)
documents("a1", 2)
say("standby:", health("b0"))
time.sleep(150)  # Until the peers' kernels have given up what was queued on the dead connections.
if CONTROL:
    stop("a0")
sh("ip link set up0 up")
say("uplink back")
stop("a6", "a7", "a8")  # Six honest authorities are left, the standby among them.
first, late = open_round() + 1, []
for period in range(first, first + 15):
    until(deadline(period) + 0.2)
    late += [period] * (newest("a1") < period)
missed = [period for period in late if get("a1", f"/v1/document/{period}")[0] != 200]
say("old:", old()[:60], "| new:", health("b0"), "| late", late, "| missed", missed)
audit = run("audit", "proof", "--network", "network.toml", must=False)
print("audit proof:", audit.returncode, (audit.stdout + audit.stderr)[:500])
print(*proofs()[:2], sep="\n")
faults = []
if not CONTROL and "another host" not in old():
    faults.append("15 periods on, the old host has not stopped acting")
if proofs():
    faults.append("a0 is accused")
if late:
    faults.append(f"{len(late)} of 15 periods are late")
verdict(faults)
