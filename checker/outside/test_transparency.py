"""Follows docs/audits.md and random.md on a running network, with the tools of `.ci/transparency`."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from rig.network import lines
from rig.nodes import Node
from rig.product import lanternway
from rig.waiting import wait_for
from rig.web import free_address

from .testnet import Testnet

VERIFIER = Path(__file__).parents[2] / "verifier" / "verify.py"


def tool(*words: object, given: bytes = b"") -> str:
    done = subprocess.run(list(map(str, words)), input=given, capture_output=True, timeout=60, check=False)
    assert done.returncode == 0, (done.stdout + done.stderr).decode()
    return done.stdout.decode()


def size_at(authority: Node) -> int:
    status, note = authority.ask("/v1/log/checkpoint")
    return int(note.split(b"\n")[1]) if status == 200 else 0


class Witness:
    def __init__(self, net: Testnet, log_key: str) -> None:
        self.folder, self.log_key, self.size = net.folder, log_key, 0
        config = ["--config", str(net.folder / "witness.json")]
        made = tool("aics-witness", "init", *config, "--name", "witness.example/w")
        self.key = re.findall(r"witness\.example/w\+\S+", made)[0]
        tool("aics-witness", "add-log", *config, "--origin", log_key.split("+")[0], "--vkey", log_key)
        address = free_address()
        process = net.spawn("witness", ["aics-witness", "serve", *config, "--listen", address])
        self.node = Node("witness", "witness", process.pid, f"http://{address}", "", [])
        wait_for("the witness", lambda: self.node.ask("/healthz")[0])

    def cosign(self, authority: Node) -> None:
        wait_for("a longer log", lambda: size_at(authority) > self.size)
        request = authority.ask(f"/v1/log/since/{self.size}")[1]
        url = f"{self.node.url}/add-checkpoint"
        line = tool("curl", "-sf", "--noproxy", "*", "--data-binary", "@-", url, given=request)
        note = self.folder / "cosigned"
        note.write_bytes(request.split(b"\n\n", 1)[1] + line.encode())
        keys = ["--log-key", self.log_key, "--witness-key", self.key, "--quorum", 1]
        verdict = json.loads(tool("aics-tlog", "verify-checkpoint", "--note", note, *keys))
        assert verdict["witnesses"] == ["witness.example/w"]
        self.size = int(note.read_text().split("\n")[1])


@pytest.mark.skipif(not shutil.which("aics-witness"), reason="run it with .ci/transparency")
def test_outside_tools_follow_the_log_through_a_lost_disk(bare: Testnet) -> None:
    net = bare
    net.up("--period", "2s", "--relays", "30", "--caches", "1")
    authority = net.authorities[0]
    held = net.fetch("client")

    def listed_key() -> str | None:
        # It is not checked until six checkpoints agree.
        report = json.loads(lanternway("audit", "log", "--network", net.network_file, "--json").stdout)
        assert report["check"] != "failed", report
        found = report["checkpoints"]
        return next((it["key"] for it in found if it["authority"] == authority.name), None)

    wait_for("three final lists", lambda: size_at(authority) >= 3)
    key = wait_for("its key in the annex", listed_key)
    witness = Witness(net, key)
    witness.cosign(authority)
    authority.reboot()
    shutil.rmtree(authority.data_dir)
    net.restart(authority)
    witness.cosign(authority)

    saved = net.folder / "saved"
    report = net.run("audit log", "--save", saved, net.folder / "client.txt")
    index, tiles = report["lists"][0]["index"], f"{authority.url}/v1/log"
    assert tool("tlog-tiles", "get-leaf", "--check", tiles, index) == f"{held['period']} {held['digest']}\n"
    assert json.loads(
        tool("aics-tlog", "verify-inclusion", "--tiles", tiles, "--log-key", key, "--index", index)
    )["ok"]

    newest = saved / f"{report['period']}.txt"
    at = lines(newest.read_bytes(), "valid-after")[0][0]
    verify = [sys.executable, VERIFIER, "--network", net.network_file, "--at", at, newest]
    assert tool(*verify, "--log", saved / "log", "--held", net.folder / "client.txt").endswith("held: logged\n")

    net.run("audit merge", "--period", report["period"], "--save", saved)
    parent = saved / f"{lines(newest.read_bytes(), 'parent')[0][0]}.txt"
    assert tool(*verify, "--annex", newest.with_suffix(".annex"), "--parent", parent).endswith(
        "random value: drawn\n"
    )
