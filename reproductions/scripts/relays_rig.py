"""What the scripts beside this file share: nine authorities and some relays, in namespaces of their own.

Importing it starts the script again inside new user, network, mount and process namespaces, on a tmpfs. No packet
leaves them, and every process ends with the script. It needs unshare and ip.
"""

import base64
import datetime
import hashlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request

if len(sys.argv) < 2:
    sys.exit(sys.modules["__main__"].__doc__)
BINARY = os.path.abspath(sys.argv[1])
CONTROL = "--control" in sys.argv
if os.getpid() != 1:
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
                    "-B",
                    "-u",
                    os.path.abspath(sys.argv[0]),
                    BINARY,
                    *sys.argv[2:],
                ],
                cwd=folder,
            )
        )
sys.excepthook = lambda *error: (sys.__excepthook__(*error), os._exit(2))


def sh(command):
    subprocess.run(["sh", "-ec", command], check=True, stdout=subprocess.DEVNULL)


HERE = os.getcwd()
sh(f"mount -t tmpfs tmpfs {HERE}; ip link set lo up")
os.chdir(HERE)
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def broken(why):
    print(f"NO VERDICT: {why}", flush=True)
    os._exit(2)


def verdict(is_fault, what):
    print(f"FAULT: {what}" if is_fault else "ok", flush=True)
    os._exit(int(bool(is_fault)))


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def write(path, content):
    """Replaces a file in one step."""
    with open(f"{path}.new", "wb") as file:
        file.write(content.encode() if isinstance(content, str) else content)
    os.rename(f"{path}.new", path)


def b64(data):
    return base64.b64encode(data).decode().rstrip("=")


def unb64(text):
    return base64.b64decode(text + "=" * (-len(text) % 4))


def new_onion_key(path):
    """Writes a new public onion key, and returns it as a document spells it."""
    key = b64(os.urandom(32))
    write(path, key + "\n")
    return key


def start(name, *arguments, env=None):
    return subprocess.Popen(
        [BINARY, *arguments],
        stdout=open(f"{name}.out", "a"),
        stderr=open(f"{name}.log", "a"),
        env={**os.environ, **(env or {})},
    )


def stop(*processes, how=signal.SIGTERM):
    for process in processes:
        process.send_signal(how)
    for process in processes:
        process.wait(20)


def log(name):
    return open(f"{name}.log").read()


def receipts(name):
    """The first receipt of each start of the agent of this name."""
    return [json.loads(line) for line in open(f"{name}.out") if line.endswith("\n") and '"revision"' in line]


def await_receipt(name, count=1, seconds=30):
    end = time.time() + seconds
    while len(receipts(name)) < count:
        if time.time() > end:
            broken(f"{name} got no receipt:\n{log(name)[-1500:]}")
        time.sleep(0.02)
    return receipts(name)[count - 1]


def await_later_receipt(name, count, seconds=30):
    """A running agent logs its later receipts. Returns the period from which this one of them is listed."""
    end = time.time() + seconds
    while len(found := re.findall(r"is listed from period (\d+)", log(name))) < count:
        if time.time() > end:
            broken(f"{name} got no further receipt:\n{log(name)[-1500:]}")
        time.sleep(0.02)
    return int(found[count - 1])


def parse(text, annex):
    """A document and its annex, with the entries by id."""
    lines = [line.split() for line in text.splitlines()]
    more = [line.split() for line in annex.splitlines()]
    one = lambda keyword: next(words for words in lines if words[0] == keyword)
    entries = {}
    for w, a in zip([w for w in lines if w[0] in ("relay", "cache")], [a for a in more if a[0] == "entry"]):
        entries[w[1]] = {
            "role": w[0],
            "onion": w[2],
            "ipv4": w[3],
            "ipv6": w[4],
            "flags": set(w[5].split(",")) - {"-"},
            "weight": int(w[6]),
            "version": w[7],
            "policy": w[8],
            "family": a[5],
            "identity": a[1],
            "nickname": a[2],
            "revision": int(a[3]),
            "standing": a[4],
            "second": a[6],
            "probe_port": a[7],
            "idle_since": a[8],
            "listed_since": int(a[9]),
            "bandwidth": int(a[10]),
            "spent": int(a[11]),
            "contact": a[13],
        }
    return {
        "period": int(one("period")[1]),
        "height": int(one("height")[1]),
        "entries": entries,
        "votes": len(one("votes")) - 2,
        "network": one("network")[1],
        "retired": {a[1] for a in more if a[0] == "retired"},
    }


def flags(entry):
    return ",".join(sorted(entry["flags"])) or "-"


class Network:
    """Nine authorities of a test network that has every rule of a real one."""

    RULES = "params = { production-rules = 1 }"

    def __init__(self, period, settings=RULES, lead=4, kind="--test-network", ip="127.0.0.1"):
        self.period, self.ip = period, ip
        for n in range(9):
            sh(f"""{BINARY} keys init --name a{n} --url http://{ip}:{9100 + n} --peer {ip}:{9200 + n} \
                   --identity offline{n}/identity.key --keys keys{n} --out public{n}.toml 2>&1""")
        self.genesis = int(time.time() + lead + period / 2) + 1
        genesis = datetime.datetime.fromtimestamp(self.genesis, datetime.UTC)
        sh(f"""{BINARY} network assemble --name test {kind} --period {period}s \
               --genesis {genesis:%Y-%m-%dT%H:%M:%SZ} public?.toml 2>&1""")
        self.configure(settings)
        self.authorities = [self.run(n) for n in range(9)]

    def run(self, n):
        return start(f"a{n}", "authority", "--config", f"a{n}.toml")

    def configure(self, settings, seats=range(9)):
        for n in seats:
            write(
                f"a{n}.toml",
                f'network = "network.toml"\nkeys = "keys{n}"\ndata_dir = "data{n}"\n'
                f'runtime_dir = "run{n}"\nlisten = "{self.ip}:{9100 + n}"\n'
                f'peer_listen = "{self.ip}:{9200 + n}"\n{settings}\n',
            )

    def agent(self, name, *more, env=None):
        """Starts an agent whose folder, output and log have this name."""
        return start(name, "relay", "--json", "--network", "network.toml", "--dir", name, *more, env=env)

    def command(self, name, *more, env=None):
        """Runs --once, --leave or --retire to its end. Returns the exit code and all that it printed."""
        done = subprocess.run(
            [BINARY, "relay", "--json", "--network", "network.toml", "--dir", name, *more],
            check=False,
            text=True,
            capture_output=True,
            timeout=120,
            env={**os.environ, **(env or {})},
        )
        return done.returncode, json.loads(done.stdout or "{}")

    def now(self):
        return int((time.time() - self.genesis) // self.period) + 1

    def begins(self, period):
        return self.genesis + (period - 1) * self.period

    def after_next_round(self):
        """Waits until a round has just ended, which leaves most of a period until the next cut."""
        period = int((time.time() + self.period / 5 - self.genesis) // self.period) + 2
        sleep_until(self.begins(period) - self.period / 5)
        return period

    def get(self, path, n=0):
        return OPENER.open(f"http://{self.ip}:{9100 + n}{path}", timeout=3).read().decode()

    def document(self, period, seats=range(9)):
        """Waits for the period, and returns its document, or None if it has none."""
        sleep_until(self.begins(period) + 0.05)
        for n in seats:
            try:
                return parse(self.get(f"/v1/document/{period}", n), self.get(f"/v1/annex/{period}", n))
            except OSError:
                pass

    def next_document(self, tries=5):
        for _ in range(tries):
            if document := self.document(max(1, self.now() + 1)):
                return document
        broken("no document was published")

    def await_usable(self, *ids, tries=10):
        for _ in range(tries):
            document = self.next_document()
            if all({"Running", "Valid"} <= document["entries"].get(id, {}).get("flags", set()) for id in ids):
                return document
        broken("the relays were never all usable")
