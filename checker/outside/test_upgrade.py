"""Networks that earlier releases made go on under this one.

`LANTERNWAY_PREVIOUS` names the binary of release 0.6, which is commit 67056cc8. `LANTERNWAY_EARLIER` names that
of 0.5.1, commit f84debaa, whose authorities link to none of this release. `record_release.py` has packed a
network of every release, which is resumed with clocks set back to its end.
"""

import base64
import hashlib
import json
import os
import re
import secrets
import shutil
import subprocess
import tarfile
import tomllib
from pathlib import Path

import pytest

from rig.network import lines
from rig.nodes import Node
from rig.processes import clock_ahead
from rig.product import lanternway, program, release, succeed
from rig.waiting import now_ms, sleep_until, wait_for

from .record_release import await_handovers, newest, period_of
from .testnet import Testnet

PREVIOUS = os.environ.get("LANTERNWAY_PREVIOUS", "")
needs_previous = pytest.mark.skipif(not PREVIOUS, reason="LANTERNWAY_PREVIOUS is not set")
EARLIER = os.environ.get("LANTERNWAY_EARLIER", "")
needs_earlier = pytest.mark.skipif(not EARLIER, reason="LANTERNWAY_EARLIER is not set")
FIXTURES = Path(__file__).parents[2] / "crates/authority/tests/fixtures"


def short_id(identity: str) -> str:
    """Release 0.1 spelled out the whole key."""
    return base64.b64encode(base64.b64decode(identity + "==")[:16]).decode().rstrip("=")


def ids(file: bytes, role: str = "relay") -> set[str]:
    column = int(file.startswith(b"lanternway-directory 1\n"))
    return {short_id(words[column]) for words in lines(file, role)}


def was_lost(log: Path) -> bool:
    return "must catch up" in log.read_text()


def upgrade(net: Testnet, node: Node) -> None:
    node.command[0] = program()
    net.restart(node)


def lost_at_upgrade(net: Testnet) -> set[str]:
    return {node.name for node in net.authorities if was_lost(net.folder / f"{node.name}.log")}


def unpack(earlier: str, folder: Path) -> None:
    """Gives each authority a new runtime folder, since another run may be using the packed one."""
    with tarfile.open(FIXTURES / f"network-{earlier}.tar.xz") as archive:
        archive.extractall(folder, filter="tar")
    plan = folder / "net/testnet.toml"
    for old in map(int, re.findall(r"runtime_id = (\d+)", plan.read_text())):
        new = secrets.randbits(32)
        for path in [plan, *folder.glob("net/*/config.toml")]:
            path.write_text(path.read_text().replace(str(old), str(new)).replace(f"{old:08x}", f"{new:08x}"))


def set_clocks(patch: pytest.MonkeyPatch, time_ms: int) -> None:
    """For this test, and each process that it starts."""
    offset_s = (time_ms - now_ms()) // 1000 + 1
    patch.setattr("rig.waiting.AHEAD_MS", offset_s * 1000)
    for name, value in clock_ahead(offset_s).items():
        patch.setenv(name, value)


@pytest.mark.parametrize(
    ("earlier", "merge"),
    [("0.1", 3), ("0.2", 3), ("0.3", 3), ("0.4", 4), ("0.5", 5), ("0.5.1", 6), ("0.6", 7)],
)
def test_all_nine_are_lost_on_a_copy_of_an_older_releases_data_and_nothing_else_is(
    bare: Testnet, monkeypatch: pytest.MonkeyPatch, earlier: str, merge: int
) -> None:
    net = bare
    unpack(earlier, net.folder)
    end = json.loads((net.folder / "end.json").read_text())
    last, fetched = ((net.folder / name).read_bytes() for name in ("last.txt", "client.txt"))
    period, promised = period_of(last), [short_id(receipt["id"]) for receipt in end["receipts"]]
    assert len(promised) == 3 and ids(last).isdisjoint(promised)
    set_clocks(monkeypatch, end["time_ms"])

    net.up()

    def first_new() -> bytes | None:
        files = (net.authorities[0].document(later) for later in range(period + 1, net.current() + 2))
        return next((file for file in files if file), None)

    first = wait_for("the first new document", first_new)
    assert all(was_lost(node.home / "log") for node in net.authorities)
    assert first.startswith(b"lanternway-directory 2\n")
    assert lines(first, "parent") == [
        [str(period), hashlib.sha256(last[: last.index(b"\nsignature ") + 1]).hexdigest()]
    ]
    assert int(lines(first, "height")[0][0]) == int(lines(last, "height")[0][0]) + 1
    assert lines(first, "merge") == [[str(merge)]]
    assert lines(first, "key") == lines(last, "key")
    assert lines(last, "key")[1][1] != "0", "the revocation is on record"
    assert lines(first, "handover") == lines(last, "handover")
    assert ids(last).union(promised) <= ids(first)
    assert ids(last, "cache") <= ids(first, "cache")

    # Each authority has kept its history of uptime: it knows a relay for longer than this release has voted.
    explained = net.run("explain", "--period", period_of(first), min(ids(fetched) & ids(last)))
    known = [assessment["known_periods"] for assessment in explained["grounds"]]
    assert len(known) == 9 and min(known) > net.current() + 2 - period_of(first)

    await_handovers(net, 2)
    for node in net.nodes:
        assert node.document(period) == last, node.name
        wait_for(f"{node.name} to follow", lambda: period_of(node.document()) > period)  # noqa: B023
    assert not list(net.folder.rglob("*.damaged"))

    network = ["--network", net.network_file]
    succeed("verify", *network, "--at", lines(fetched, "valid-after")[0][0], net.folder / "client.txt")
    succeed("show", *network, net.folder / "client.txt")
    again = net.fetch("client")
    assert again["file"] in [node.document(again["period"]) for node in net.nodes]
    assert net.run("audit receipt", net.folder / "relay0")["verdict"] == "honoured"
    assert net.upload("relay0", net.authorities[2])["id"] == promised[0]
    audits = [
        net.run("audit merge", "--period", each, expect=0 if earlier >= "0.3" else 1)
        for each in range(1, period + 1)
        if net.caches[0].document(each)
    ]
    assert sum(audit["uploads"] for audit in audits) >= 20, "the old evidence opens"
    answer = (True, "passed") if earlier >= "0.3" else (False, "not-checked")
    assert all((audit["repeated"], audit["check"]) == answer for audit in audits)
    assert net.run("audit merge", "--period", period_of(first))["repeated"]
    succeed("audit", "chain", *network)


def start_agent(net: Testnet, name: str) -> None:
    """A relay that stays up, with the binary of the moment."""
    options = ["--network", net.network_file, "--dir", net.folder / name, "--listen", "127.0.0.1:0"]
    net.start(name, "relay", *options, "--nickname", name)


def flags_of(net: Testnet, file: bytes, nickname: str) -> str:
    relay = net.run("explain", "--period", period_of(file), nickname)["id"]
    return " ".join(next((words for words in lines(file, "relay") if relay in words), []))


@needs_previous
def test_a_release_is_upgraded_one_at_a_time_with_no_receipt_or_period_lost(bare: Testnet) -> None:
    net = bare
    with release(PREVIOUS):
        net.up("--period", "8s", "--relays", "300", "--caches", "2")
        start_agent(net, "veteran")
        revoker = net.authorities[1].home
        succeed("keys", "revoke", "--identity", revoker / "identity.key", "--keys", revoker / "keys")
        net.published(net.authorities[0])
        net.fetch("old-client")
        shutil.copytree(net.folder / "old-client", net.folder / "upgraded-client")
        last = net.on_time(net.next_round(), net.authorities)
    assert lines(last, "key")[1][1] != "0", "the revocation is on record"

    # The caches, the relays and their agents stay on the previous release.
    acknowledged = set()
    for seat, node in enumerate(net.authorities):
        period = period_of(last)
        # Acknowledged after the last vote, so only the stored certificates have them.
        with release(PREVIOUS):
            origins = (node, net.authorities[seat - 1])
            receipts = [net.upload(f"relay-{period}-{origin.name}", origin) for origin in origins]
        assert [receipt["listed_from"] for receipt in receipts] == [period + 1] * 2
        acknowledged |= {receipt["id"] for receipt in receipts}
        node.reboot() if seat % 2 else node.kill()
        upgrade(net, node)
        first = net.on_time(period + 1, net.authorities)
        assert lines(first, "parent") == [[str(period), net.verified(last).digest]]
        assert len(lines(first, "signature")) == 9
        assert lines(first, "merge") == [["7"]]
        assert lines(first, "key") == lines(last, "key")
        assert acknowledged | ids(last) <= ids(first)
        assert ids(last, "cache") <= ids(first, "cache")
        assert net.verified(node.document(period)).period == period
        last = first

    period = period_of(last) + 2
    last = net.on_time(period, net.authorities)
    assert not lost_at_upgrade(net)
    assert lines(last, "merge") == [["8"]]
    assert acknowledged <= ids(last)
    assert "Running" in flags_of(net, last, "veteran")

    sleep_until(net.network.valid_after_ms(period))
    cache = net.caches[0]
    assert os.path.samefile(cache.command[0], PREVIOUS)
    with release(PREVIOUS):
        succeed("audit", "receipt", "--network", net.network_file, next(net.folder.glob("relay-*")))
        fetched = {"old-client": net.fetch("old-client")}
        fetched["old-cold"] = net.fetch("old-cold", "--from", net.authorities[0].url)
    fetched |= {client: net.fetch(client, "--from", cache.url) for client in ("upgraded-client", "new-cold")}
    fetched["new-unguided"] = net.fetch("new-unguided")
    for client, answer in fetched.items():
        assert answer["period"] >= period, client
        assert answer["via"] == ("delta" if client.endswith("client") else "snapshot"), client
        assert answer["file"] in [node.document(answer["period"]) for node in net.nodes], client

    assert not list(net.folder.rglob("*.damaged"))
    for each in filter(cache.document, range(1, period + 1)):
        assert net.run("audit merge", "--period", each)["repeated"], each
    succeed("audit", "chain", "--network", net.network_file)


@needs_previous
@pytest.mark.parametrize("older", ["servers", "clients"])
def test_clients_and_servers_of_two_releases_work_together(bare: Testnet, older: str) -> None:
    net, binaries = bare, (PREVIOUS, program())
    servers, clients = binaries if older == "servers" else binaries[::-1]
    with release(servers):
        net.up("--period", "6s", "--relays", "3000", "--caches", "4")

    def fetch(via: str, *words: str) -> None:
        with release(clients):
            answer = net.fetch("client", *words)
        assert (answer["via"], answer["faults"]) == (via, [])
        # On a busy machine, two servers may have chosen different signatures.
        assert answer["file"] in [node.document(answer["period"]) for node in net.nodes]

    def let_pass(periods: int) -> None:
        for _ in range(periods):
            period = period_of(net.published(net.caches[0]))
        sleep_until(net.network.valid_after_ms(period))

    let_pass(1)
    fetch("snapshot")
    let_pass(1)
    fetch("delta")
    # From this far behind the delta is padded, and longer than one part of a question carries.
    let_pass(7)
    fetch("delta", "--annex")
    assert (net.folder / "client.txt.annex").read_bytes().startswith(b"lanternway-annex 2\n")


@needs_previous
@needs_earlier
@pytest.mark.parametrize("binary", [PREVIOUS, EARLIER], ids=["previous", "earlier"])
def test_the_upgrade_notices_each_restored_backup_and_nothing_else(bare: Testnet, binary: str) -> None:
    net = bare
    with release(binary):
        net.up("--period", "8s", "--relays", "20", "--caches", "1")
        net.on_time(net.next_round(), net.authorities)
    # No vote follows the backups, so peers can't expose them.
    # From release 0.6 on, a table's first file is written once, and its changes go to a second.
    table = "records.*" if binary == PREVIOUS else "records.redb"
    restores = [f"cp backup/data/{table} data/", "cp -a backup/. .", "cp -r backup/. ."]
    restored = net.authorities[: len(restores)]
    for node in restored:
        for folder in ("keys", "data"):
            shutil.copytree(
                node.home / folder, node.home / "backup" / folder, ignore=shutil.ignore_patterns(".*")
            )
    with release(binary):
        promised = {net.upload(f"relay-{node.name}", node)["id"] for node in restored}
    for seat, node in enumerate(net.authorities):
        node.kill() if seat % 2 else node.reboot()
    for node, command in zip(restored, restores, strict=True):
        subprocess.run(command, shell=True, cwd=node.home, check=True)
    for node in net.authorities:
        upgrade(net, node)
    wait_for("all nine to sign", lambda: all(node.document(net.current() + 1) for node in net.authorities))
    assert lost_at_upgrade(net) == {node.name for node in restored}
    assert promised <= ids(net.published(net.authorities[0]))


def files_of(node: Node) -> dict[Path, bytes]:
    runtime = Path(tomllib.loads((node.home / "config.toml").read_text())["runtime_dir"])
    paths = (path for folder in (node.home / "keys", node.home / "data", runtime) for path in folder.rglob("*"))
    # Release 0.6 locks the runtime folder by an empty file, before it reads any version.
    lock = runtime / ".in-use"
    files = (path for path in paths if path.is_file() and path != lock)
    return {path: path.read_bytes() for path in files if path.suffix != ".draft"}


@needs_earlier
@needs_previous
@pytest.mark.parametrize("binary", [PREVIOUS, EARLIER], ids=["previous", "earlier"])
def test_an_earlier_release_refuses_newer_folders_and_harms_nothing(bare: Testnet, binary: str) -> None:
    net = bare
    net.up("--period", "4s", "--relays", "20", "--caches", "1")

    def refusal(node: Node) -> str:
        with release(binary):
            result = lanternway(*node.command[1:])
        assert result.returncode == 1
        return result.stderr

    killed, rebooted = net.authorities[:2]
    killed.kill()
    rebooted.reboot()
    for node in (killed, rebooted):
        before = files_of(node)
        assert "a later release has raised it to version 5" in refusal(node)
        assert files_of(node) == before
        net.restart(node)

    period = net.next_round()
    wait_for("a list", lambda: all(node.document(period) for node in net.authorities))
    wait_for("all nine to sign", lambda: len(lines(newest(net, net.authorities), "signature")) == 9)
    assert not any(was_lost(net.folder / f"{node.name}.log") for node in (killed, rebooted))
    assert not list(net.folder.rglob("*.damaged"))


@needs_previous
def test_a_lost_authority_catches_up_among_older_peers_and_sends_them_nothing_unreadable(
    bare: Testnet,
) -> None:
    net = bare
    with release(PREVIOUS):
        net.up("--period", "8s", "--relays", "20", "--caches", "1")
    node = net.authorities[0]
    net.published(node)
    node.reboot()
    shutil.rmtree(node.data_dir)
    upgrade(net, node)
    wait_for("it to catch up", lambda: "caught up" in (net.folder / f"{node.name}.log").read_text())

    last = net.on_time(net.next_round() + 1, net.authorities)
    assert was_lost(net.folder / f"{node.name}.log")
    assert len(lines(last, "signature")) == 9
    for peer in net.authorities[1:]:
        assert "refused a message" not in (peer.home / "log").read_text(), peer.name
