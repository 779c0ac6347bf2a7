"""Nine operators found a test network and run it, by the steps of docs/operating.md."""

import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

from .network import Document, Network
from .processes import Processes
from .product import lanternway, succeed
from .script import broken, wait
from .waiting import poll

# In order of seat.
FOUNDERS = ["alpha", "beta", "delta", "epsilon", "eta", "gamma", "iota", "theta", "zeta"]
# The authority at which documents are awaited.
WITNESS = "beta"
NETWORK = ["--network", "network.toml"]
# What commands that prepare an order take. `Operators.documents` saves the document.
CURRENT = [*NETWORK, "--document", "current.txt"]


@dataclass
class Operators:
    """Each has a folder with its name, which holds `keys`, `data` and `authority.toml`."""

    processes: Processes
    network: Network
    # Further lines of each `authority.toml`.
    settings: str = ""
    # How much longer than their own periods documents are waited for.
    spare_periods: int = 6

    def found(self, lead_s: int = 4) -> None:
        self.assemble(lead_s)
        self.start(*FOUNDERS)

    def assemble(self, lead_s: int = 4) -> None:
        """Makes the founders' keys and the file of a network that begins in `lead_s`."""
        for seat, name in enumerate(FOUNDERS):
            self.add(name, 9100 + 10 * seat)
        self.network.genesis = int(time.time()) + lead_s
        genesis = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(self.network.genesis))
        schedule = ["--period", f"{self.network.period_s}s", "--genesis", genesis]
        files = [f"{name}.toml" for name in FOUNDERS]
        succeed("network", "assemble", "--name", "trial", "--test-network", *schedule, *files)

    def add(self, name: str, port: int, called: str | None = None) -> None:
        """Makes an operator's keys, its public file NAME.toml and its configuration."""
        address = self.network.address
        public = [
            "--name",
            called or name,
            "--url",
            f"http://{address}:{port}",
            "--peer",
            f"{address}:{port + 1}",
        ]
        succeed("keys", "init", *public, *identity(name), *keys(name), "--out", f"{name}.toml")
        self.configure(name, port)

    def configure(self, name: str, port: int) -> None:
        """The authority will serve at this port, and listen for its peers at the next."""
        address = self.network.address
        self.network.ports[name] = port
        Path(f"{name}/authority.toml").write_text(
            'network = "../network.toml"\nkeys = "keys"\ndata_dir = "data"\nruntime_dir = "run"\n'
            f'listen = "{address}:{port}"\npeer_listen = "{address}:{port + 1}"\n{self.settings}\n'
        )

    def start(self, *names: str, env: Mapping[str, str] | None = None) -> None:
        for name in names:
            self.processes.start(name, "authority", "--config", f"{name}/authority.toml", env=env)

    def newest(self) -> int:
        return self.network.newest(WITNESS)

    def documents(self, count: int = 1) -> Document:
        """Waits for that many more documents, and returns the last."""
        return self.documents_if_any(count) or broken(f"{WITNESS} didn't get {count} more documents in time")

    def documents_if_any(self, count: int) -> Document | None:
        wait("status", lambda: self.network.serves(WITNESS, "/v1/status"))
        goal = self.newest() + count
        if not poll(lambda: self.newest() >= goal, (count + self.spare_periods) * self.network.period_s):
            return None
        document = wait("text", lambda: self.network.document(WITNESS, self.newest()))
        Path("current.txt").write_text(document.text)
        return document

    def hand_over(self, leaver: str, newcomer: str, first: int, install_at: list[str]) -> None:
        """Gives a founder's seat to an operator that was added, from the period `first`."""
        change = ["--replace", leaver, "--with", f"{newcomer}.toml", "--from", first]
        succeed("handover", "draft", *CURRENT, *change, "--out", "draft")
        approvals = self.approve("handover", [name for name in FOUNDERS if name != leaver][:6])
        succeed("handover", "combine", *CURRENT, "--out", "handover", *approvals)
        for name in install_at:
            succeed("handover", "install", *CURRENT, *keys(name), "handover")

    def approve(self, command: str, names: list[str]) -> list[str]:
        """These operators approve the file `draft`. Returns the files of their approvals."""
        for name in names:
            succeed(command, "approve", *CURRENT, *identity(name), "--out", f"{name}-approves", "draft")
        return [f"{name}-approves" for name in names]

    def look(self, *words: object) -> tuple[int, str]:
        """Runs a command that takes the network file, and returns its exit code and all that it printed."""
        done = lanternway(*words, *NETWORK)
        return done.returncode, (done.stdout + done.stderr).strip()


def identity(name: str) -> list[str]:
    return ["--identity", f"{name}/offline/identity.key"]


def keys(name: str) -> list[str]:
    return ["--keys", f"{name}/keys"]


def agent(folder: str, port: int, address: str = "127.0.0.1") -> list[str]:
    """The command of a relay's agent."""
    return ["relay", *NETWORK, "--dir", folder, "--listen", f"{address}:{port}"]
