"""Drives a network that `lanternway up` started."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from judge.document import Header, check_signatures, read_header
from judge.network import Network, read_network

T = TypeVar("T")

PRODUCT = os.environ.get("LANTERNWAY", str(Path(__file__).parents[2] / "target/release/lanternway"))
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def sleep_until(time_ms: int) -> None:
    time.sleep(max(0, time_ms - now_ms()) / 1000)


def wait_for(what: str, get: Callable[[], T | None], seconds: float = 60) -> T:
    give_up = time.monotonic() + seconds
    while not (value := get()):
        assert time.monotonic() < give_up, f"waited {seconds} s for {what}"
        time.sleep(0.02)
    return value


def lanternway(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([PRODUCT, *map(str, words)], capture_output=True, text=True, timeout=90, check=False)


def lines(file: bytes, keyword: str) -> list[list[str]]:
    return [words[1:] for words in map(str.split, file.decode().splitlines()) if words[0] == keyword]


@dataclass
class Node:
    name: str
    role: str
    pid: int
    url: str
    data_dir: str
    command: list[str]

    def get(self, period: int | None = None) -> tuple[int, bytes]:
        """The status and body of a request for a document. The status is 0 if there was no reply."""
        return self.ask("/v1/document" if period is None else f"/v1/document/{period}")

    def ask(self, path: str) -> tuple[int, bytes]:
        try:
            with HTTP.open(self.url + path, timeout=5) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as error:
            return error.code, b""
        except OSError:
            return 0, b""

    def document(self, period: int | None = None) -> bytes:
        return self.get(period)[1]

    @property
    def home(self) -> Path:
        return Path(self.data_dir).parent

    def reboot(self) -> None:
        """Ends it, and takes what a reboot takes from an authority: the journal."""
        self.kill()
        if runtime := tomllib.loads((self.home / "config.toml").read_text()).get("runtime_dir"):
            shutil.rmtree(runtime)

    def is_running(self) -> bool:
        try:
            return (
                Path(f"/proc/{self.pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
                or len(os.listdir(f"/proc/{self.pid}/task")) > 1
            )
        except OSError:
            return False

    def send(self, number: signal.Signals) -> None:
        os.kill(self.pid, number)

    def kill(self) -> None:
        self.send(signal.SIGKILL)
        wait_for(f"{self.name} to end", lambda: not self.is_running())


class Testnet:
    __test__ = False
    network: Network

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.network_file = folder / "net" / "network.toml"
        self.nodes: list[Node] = []
        self._children: list[subprocess.Popen[bytes]] = []
        self._digests: dict[int, str] = {}

    @property
    def authorities(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "authority"]

    @property
    def caches(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "cache"]

    def spawn(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("ab") as log:
            self._children.append(subprocess.Popen(command, stdout=log, stderr=log, cwd="/"))
        return self._children[-1]

    def up(self, *options: str) -> None:
        """Returns once every node has a document in use."""
        listing = self.folder / "net" / "nodes.json"
        before = listing.read_bytes() if listing.exists() else b""
        self.process = self.spawn("up", [PRODUCT, "up", "--dir", str(self.folder / "net"), *options])
        wait_for("nodes.json", lambda: listing.exists() and listing.read_bytes() != before)
        self.nodes = [
            Node(**{key: node[key] for key in Node.__annotations__}) for node in json.loads(listing.read_text())
        ]
        self.network = read_network(self.network_file)
        wait_for("a first document", lambda: all(node.document() for node in self.nodes))

    def restart(self, node: Node) -> None:
        node.pid = self.spawn(node.name, node.command).pid

    def close(self) -> None:
        # Newest first, so that `up` finds nothing running in the folders that it clears.
        for child in reversed(self._children):
            child.terminate()
            child.send_signal(signal.SIGCONT)
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(20)
            child.kill()

    def current(self) -> int:
        return self.network.period_at(now_ms())

    def next_round(self) -> int:
        """The first period whose cut is a quarter of a period away or more."""
        period = self.current() + 1
        return period + (self.network.cut_ms(period) - now_ms() < self.network.round_ms)

    def verified(self, file: bytes) -> Header:
        """Also fails if this is a second document for its period."""
        start = file.index(b"\nsignature ") + 1
        header = read_header(self.network, file[:start])
        check_signatures(self.network, header, file[start:].decode())
        assert self._digests.setdefault(header.period, header.digest) == header.digest
        return header

    def on_time(self, period: int, nodes: list[Node]) -> bytes:
        sleep_until(self.network.deadline_ms(period))
        files = {node.name: node.document(period) for node in nodes}
        late = [name for name, file in files.items() if not file]
        assert not late, f"{late} missed the deadline of period {period}, at a load of {os.getloadavg()[0]:.0f}"
        assert {self.verified(file).period for file in files.values()} == {period}
        return files[nodes[0].name]

    def published(self, node: Node) -> bytes:
        """The document of the next round, for tests that don't judge its deadline."""
        period = self.next_round()
        file = wait_for(f"period {period}", lambda: node.document(period))
        self.verified(file)
        return file

    def run(self, command: str, *words: object, expect: int = 0) -> dict[str, Any]:
        result = lanternway(*command.split(), "--network", self.network_file, "--json", *words)
        assert result.returncode == expect, result.stderr
        answer: dict[str, Any] = json.loads(result.stdout)
        return answer

    def fetch(self, client: str, *words: object, expect: int = 0) -> dict[str, Any]:
        """A file that was written is in `answer["file"]`."""
        out = self.folder / f"{client}.txt"
        out.unlink(missing_ok=True)
        answer = self.run("fetch", "--state", self.folder / client, "--out", out, *words, expect=expect)
        return answer | {"file": out.read_bytes() if out.exists() else None}

    def upload(self, relay: str, origin: Node, *words: object, expect: int = 0) -> dict[str, Any]:
        options = ["--listen", "127.0.0.1:0", "--authority", origin.name, "--once", *words]
        return self.run("relay", "--dir", self.folder / relay, *options, expect=expect)
