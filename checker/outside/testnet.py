"""A network of the rig's, whose documents and deadlines the judge checks."""

import json
import os
from pathlib import Path
from typing import Any

from judge.document import Header, check_signatures, read_header
from judge.network import Network, read_network
from rig.nodes import Node, up
from rig.processes import Processes
from rig.product import lanternway
from rig.waiting import now_ms, sleep_until, wait_for


class Testnet(Processes):
    __test__ = False
    network: Network

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, cwd="/")
        self.network_file = folder / "net" / "network.toml"
        self.nodes: list[Node] = []
        self._digests: dict[int, str] = {}

    @property
    def authorities(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "authority"]

    @property
    def caches(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "cache"]

    def up(self, *options: str) -> None:
        """Returns once every node has a document in use."""
        self.nodes = up(self, *options)
        self.network = read_network(self.network_file)
        wait_for("a first document", lambda: all(node.document() for node in self.nodes))

    def restart(self, node: Node) -> None:
        node.pid = self.spawn(node.name, node.command).pid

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
