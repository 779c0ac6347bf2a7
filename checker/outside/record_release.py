"""Runs a small network with a release's own binary, kills it, and packs its folders for the upgrade tests.

    cd checker
    LANTERNWAY=BINARY python -m outside.record_release ../crates/authority/tests/fixtures/network-RELEASE.tar.xz

The network has a revocation, a past hand-over and a pending one, a client, and three relays with receipts
that no list has honoured yet. Its keys guard nothing.
"""

import json
import shutil
import sys
import tarfile
import tempfile
import tomllib
from pathlib import Path

from rig.network import lines
from rig.nodes import Node
from rig.product import release, succeed
from rig.waiting import now_ms, sleep_until, wait_for

from .testnet import Testnet

# Far enough ahead that the second hand-over is still pending when the network is resumed.
PENDING_PERIODS = 10


def period_of(file: bytes) -> int:
    return int(lines(file, "period")[0][0]) if file else 0


def newest(net: Testnet, nodes: list[Node]) -> bytes:
    return next(
        file for ahead in (1, 0, -1, -2) for node in nodes if (file := node.document(net.current() + ahead))
    )


def move(net: Testnet, seat: int, first_period: int) -> None:
    """Gives an authority another spelling of its address."""
    member = tomllib.loads(net.network_file.read_text())["authority"][seat]
    member["url"] = member["url"].replace("127.0.0.1", "localhost")
    folder = net.folder / f"move-{seat}"
    folder.mkdir()
    table = "".join(f'{key} = "{value}"\n' for key, value in member.items())
    (folder / "public").write_text(f"format = 1\n[authority]\n{table}")
    hand_over(net, folder, member["name"], first_period, net.authorities)


def hand_over(net: Testnet, folder: Path, leaver: str, first_period: int, install_at: list[Node]) -> None:
    """Gives a seat to the authority of the file `public` in this folder."""
    (folder / "document").write_bytes(newest(net, net.authorities))
    current = ["--network", net.network_file, "--document", folder / "document"]
    terms = ["--replace", leaver, "--with", folder / "public", "--from", first_period]
    succeed("handover", "draft", *current, *terms, "--out", folder / "draft")
    approvals = [folder / node.name for node in net.authorities[:6]]
    for node, out in zip(net.authorities, approvals, strict=False):
        succeed(
            "handover",
            "approve",
            *current,
            "--identity",
            node.home / "identity.key",
            "--out",
            out,
            folder / "draft",
        )
    succeed("handover", "combine", *current, "--out", folder / "done", *approvals)
    for node in install_at:
        with release(node.command[0]):
            succeed("handover", "install", *current, "--keys", node.home / "keys", folder / "done")


def await_handovers(net: Testnet, count: int) -> None:
    wait_for(f"hand-over {count}", lambda: len(lines(newest(net, net.authorities), "handover")) == count, 120)


def play(net: Testnet) -> None:
    """Leaves the last document in `last.txt`, and the receipts and the time of the end in `end.json`."""
    net.up("--period", "4s", "--relays", "20", "--caches", "2")
    revoker = net.authorities[1].home
    succeed("keys", "revoke", "--identity", revoker / "identity.key", "--keys", revoker / "keys")
    move(net, 4, net.current() + 3)
    await_handovers(net, 1)
    move(net, 6, net.current() + PENDING_PERIODS)
    net.fetch("client")
    period = net.next_round()
    sleep_until(net.network.deadline_ms(period))
    last = wait_for("the last document", lambda: net.authorities[0].document(period))
    # Acknowledged after the last vote, so only the stored certificates have them.
    receipts = [net.upload(f"relay{seat}", net.authorities[seat]) for seat in (0, 2, 8)]
    for node in net.authorities:
        node.reboot()
    assert [receipt["listed_from"] for receipt in receipts] == [period + 1] * 3
    assert now_ms() < net.network.cut_ms(period + 1)
    (net.folder / "last.txt").write_bytes(last)
    (net.folder / "end.json").write_text(json.dumps({"time_ms": now_ms(), "receipts": receipts}))


def without_logs(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if member.name.endswith(("log", "nodes.json")) else member


if __name__ == "__main__":
    network = Testnet(Path(tempfile.mkdtemp()))
    try:
        play(network)
    finally:
        network.close()
    with tarfile.open(sys.argv[1], "w:xz") as archive:
        for path in sorted(network.folder.iterdir()):
            archive.add(path, path.name, filter=without_logs)
    shutil.rmtree(network.folder)
