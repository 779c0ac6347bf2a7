"""Networks of earlier releases are stopped, and their folders are resumed with this release.

`LANTERNWAY_0_1` names the binary built from commit 05360cc, `LANTERNWAY_0_2` that from 17d6d49, and
`LANTERNWAY_0_3` that from dd19108.
"""

import base64
import hashlib
import os
import shutil
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from . import testnet
from .testnet import Node, Testnet, lanternway, lines, sleep_until, wait_for

FIRST_RELEASE = os.environ.get("LANTERNWAY_0_1", "")
SECOND_RELEASE = os.environ.get("LANTERNWAY_0_2", "")
THIRD_RELEASE = os.environ.get("LANTERNWAY_0_3", "")
needs_0_1 = pytest.mark.skipif(not FIRST_RELEASE, reason="LANTERNWAY_0_1 is not set")
needs_0_2 = pytest.mark.skipif(not SECOND_RELEASE, reason="LANTERNWAY_0_2 is not set")
needs_0_3 = pytest.mark.skipif(not THIRD_RELEASE, reason="LANTERNWAY_0_3 is not set")


@contextmanager
def release(binary: str) -> Iterator[None]:
    """Runs each command with this binary."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(testnet, "PRODUCT", binary)
        yield


def period_of(file: bytes) -> int:
    return int(lines(file, "period")[0][0]) if file else 0


def short_id(identity: str) -> str:
    return base64.b64encode(base64.b64decode(identity + "=")[:16]).decode().rstrip("=")


def succeed(*words: object) -> None:
    result = lanternway(*words)
    assert result.returncode == 0, result.stderr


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
    (folder / "document").write_bytes(newest(net, net.authorities))
    current = ["--network", net.network_file, "--document", folder / "document"]
    terms = ["--replace", member["name"], "--with", folder / "public", "--from", first_period]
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
    for node in net.authorities:
        succeed("handover", "install", *current, "--keys", node.home / "keys", folder / "done")


def await_handovers(net: Testnet, count: int) -> None:
    wait_for(f"hand-over {count}", lambda: len(lines(newest(net, net.authorities), "handover")) == count, 120)


@needs_0_1
def test_nothing_is_lost_from_the_first_release(bare: Testnet) -> None:
    net = bare
    with release(FIRST_RELEASE):
        net.up("--period", "4s", "--relays", "300", "--caches", "2")
        revoker = net.authorities[1].home
        succeed("keys", "revoke", "--identity", revoker / "identity.key", "--keys", revoker / "keys")
        move(net, 4, net.current() + 3)
        await_handovers(net, 1)
        move(net, 6, net.current() + 10)
        fetched = net.fetch("client")
        period = net.next_round()
        sleep_until(net.network.deadline_ms(period))
        last = wait_for("the last old document", lambda: net.authorities[0].document(period))
        # Acknowledged after the last old vote, so only the stored certificate has it.
        receipt = net.upload("relay", net.authorities[2])
        net.process.terminate()
        net.process.wait()
    assert receipt["listed_from"] == period + 1
    assert last.startswith(b"lanternway-directory 1\n")

    net.up()

    def first_new() -> bytes | None:
        files = (net.authorities[0].document(later) for later in range(period + 1, net.current() + 2))
        return next((file for file in files if file), None)

    first = wait_for("the first new document", first_new)
    assert first.startswith(b"lanternway-directory 2\n")
    assert lines(first, "parent") == [
        [str(period), hashlib.sha256(last[: last.index(b"\nsignature ") + 1]).hexdigest()]
    ]
    assert int(lines(first, "height")[0][0]) == int(lines(last, "height")[0][0]) + 1
    assert lines(first, "key") == lines(last, "key")
    assert lines(last, "key")[1][1] != "0", "the revocation is on record"
    assert lines(first, "handover") == lines(last, "handover")
    for role in ("relay", "cache"):
        listed = {word for words in lines(first, role) for word in words}
        assert {short_id(words[1]) for words in lines(last, role)} <= listed
    assert short_id(receipt["id"]).encode() in first

    # Each authority has kept its history of uptime: it knows a relay for longer than this release has voted.
    early, late = (
        {words[1] for words in lines(file, "relay") if "Running" in words[5]}
        for file in (fetched["file"], last)
    )
    explained = net.run("explain", "--period", period_of(first), min(early & late))
    known = [assessment["known_periods"] for assessment in explained["grounds"]]
    assert len(known) == 9 and min(known) > net.current() + 1 - period

    await_handovers(net, 2)
    for node in net.nodes:
        assert node.document(period) == last, node.name
        wait_for(f"{node.name} to follow", lambda: period_of(node.document()) > period)  # noqa: B023
    assert not list(net.folder.rglob("*.damaged"))

    (net.folder / "old.txt").write_bytes(fetched["file"])
    succeed(
        "verify",
        "--network",
        net.network_file,
        "--at",
        lines(fetched["file"], "valid-after")[0][0],
        net.folder / "old.txt",
    )
    succeed("show", "--network", net.network_file, net.folder / "old.txt")
    again = net.fetch("client")
    assert again["file"] == net.authorities[0].document(again["period"])
    assert net.upload("relay", net.authorities[2])["id"] == short_id(receipt["id"])
    succeed("audit", "chain", "--network", net.network_file)


@needs_0_1
def test_the_two_releases_refuse_each_other_by_name(bare: Testnet) -> None:
    net = bare
    with release(FIRST_RELEASE):
        net.up("--period", "4s", "--relays", "20", "--caches", "1")
    net.process.terminate()
    net.process.wait()
    upgraded = net.authorities[0]
    upgraded.command[0] = testnet.PRODUCT
    for node in net.authorities:
        net.restart(node)
    wait_for("the cause", lambda: "before 0.4" in (net.folder / f"{upgraded.name}.log").read_text(), 20)
    period = net.next_round() + 1
    file = wait_for("the others to go on", lambda: net.authorities[1].document(period))
    assert len(lines(file, "signature")) == 8
    assert not upgraded.document(period)


def start_agent(net: Testnet, name: str) -> None:
    """A relay that stays up, with the binary of the moment."""
    options = ["--network", net.network_file, "--dir", net.folder / name, "--listen", "127.0.0.1:0"]
    net.spawn(name, [testnet.PRODUCT, "relay", *map(str, options), "--nickname", name])


def flags_of(net: Testnet, file: bytes, nickname: str) -> str:
    relay = net.run("explain", "--period", period_of(file), nickname)["id"]
    return " ".join(next((words for words in lines(file, "relay") if relay in words), []))


@needs_0_2
@pytest.mark.parametrize("journals", ["kept", "lost"])
def test_release_0_2_is_upgraded_between_two_rounds(bare: Testnet, journals: str) -> None:
    net = bare
    with release(SECOND_RELEASE):
        net.up("--period", "12s", "--relays", "300", "--caches", "2")
        start_agent(net, "veteran")
        revoker = net.authorities[1].home
        succeed("keys", "revoke", "--identity", revoker / "identity.key", "--keys", revoker / "keys")
        net.published(net.authorities[0])
        net.fetch("old-client")
        shutil.copytree(net.folder / "old-client", net.folder / "upgraded-client")
        last = net.published(net.authorities[0])
        period = period_of(last)
        for node in net.nodes:
            wait_for(f"{node.name} to have the last old document", lambda: node.document(period))  # noqa: B023
        # Acknowledged after the last old vote, so only the stored certificates have them.
        receipts = [net.upload(f"relay{seat}", net.authorities[seat]) for seat in (0, 4, 8)]
    assert [receipt["listed_from"] for receipt in receipts] == [period + 1] * 3
    assert lines(last, "merge") == [["2"]]

    # The caches, the relays and their agents stay on 0.2.
    for node in net.authorities:
        node.kill() if journals == "kept" else node.reboot()
    for node in net.authorities:
        node.command[0] = testnet.PRODUCT
        net.restart(node)

    first = net.on_time(period + 1, net.authorities)
    assert lines(first, "merge") == [["3"]]
    assert lines(first, "parent") == [[str(period), net.verified(last).digest]]
    assert lines(first, "key") == lines(last, "key")
    assert lines(last, "key")[1][1] != "0", "the revocation is on record"
    for role in ("relay", "cache"):
        assert {words[0] for words in lines(last, role)} <= {words[0] for words in lines(first, role)}
    assert {receipt["id"] for receipt in receipts} <= {words[0] for words in lines(first, "relay")}

    with release(SECOND_RELEASE):
        late = net.upload("late", net.authorities[3])
        succeed("audit", "receipt", "--network", net.network_file, net.folder / "relay4")
    second = net.on_time(period + 2, net.authorities)
    assert late["listed_from"] == period + 2
    assert late["id"] in {words[0] for words in lines(second, "relay")}
    assert "Running" in flags_of(net, second, "veteran")

    sleep_until(net.network.valid_after_ms(period + 2))
    cache = net.caches[0]
    assert cache.command[0] == SECOND_RELEASE
    with release(SECOND_RELEASE):
        fetched = {"old-client": net.fetch("old-client"), "old-cold": net.fetch("old-cold")}
    for client in ("upgraded-client", "new-cold"):
        fetched[client] = net.fetch(client, "--from", cache.url)
    fetched["new-unguided"] = net.fetch("new-unguided")
    for client, answer in fetched.items():
        assert answer["period"] >= period + 2, client
        assert answer["via"] == ("delta" if client.endswith("client") else "snapshot"), client
        assert answer["file"] == net.authorities[0].document(answer["period"]), client

    assert all(node.document(period) == last for node in net.nodes)
    assert not list(net.folder.rglob("*.damaged"))
    audits = [net.run("audit merge", "--period", each) for each in range(1, period + 2) if cache.document(each)]
    assert sum(audit["uploads"] for audit in audits[:-1]) >= 300, "the evidence of 0.2 opens"
    assert audits[-1]["repeated"] and audits[-1]["uploads"] >= len(receipts)
    succeed("audit", "chain", "--network", net.network_file)


@needs_0_2
@pytest.mark.parametrize("older", ["servers", "clients"])
def test_clients_and_servers_of_0_2_and_this_release_work_together(bare: Testnet, older: str) -> None:
    net, binaries = bare, (SECOND_RELEASE, testnet.PRODUCT)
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


@needs_0_3
@pytest.mark.parametrize("journals", ["kept", "lost"])
def test_release_0_3_is_upgraded_and_gone_back_to_with_no_receipt_lost(bare: Testnet, journals: str) -> None:
    net, this_release, acknowledged = bare, testnet.PRODUCT, set()
    with release(THIRD_RELEASE):
        net.up("--period", "16s", "--relays", "300", "--caches", "2")
        revoker = net.authorities[1].home
        succeed("keys", "revoke", "--identity", revoker / "identity.key", "--keys", revoker / "keys")
        net.published(net.authorities[0])
        net.fetch("client")
        last = net.published(net.authorities[0])
    assert lines(last, "key")[1][1] != "0", "the revocation is on record"

    running = net.authorities
    # While one authority is away, the merge version doesn't move, and operators may go back.
    for binary, count in ((this_release, 8), (THIRD_RELEASE, 8), (this_release, 9)):
        period = period_of(last)
        # Acknowledged after the last vote, so only the stored certificates have them.
        receipts = [net.upload(f"relay-{period}-{seat}", net.authorities[seat]) for seat in (0, 4, 7)]
        assert [receipt["listed_from"] for receipt in receipts] == [period + 1] * 3
        acknowledged |= {receipt["id"] for receipt in receipts}
        for node in running:
            node.kill() if journals == "kept" else node.reboot()
        running = net.authorities[:count]
        for node in running:
            node.command[0] = binary
            net.restart(node)
        first = net.on_time(period + 1, net.authorities[:8])
        assert lines(first, "merge") == [["3"]]
        assert lines(first, "parent") == [[str(period), net.verified(last).digest]]
        assert lines(first, "key") == lines(last, "key")
        listed = {words[0] for words in lines(first, "relay")}
        assert acknowledged | {words[0] for words in lines(last, "relay")} <= listed
        last = first

    wait_for("the merge to move", lambda: lines(newest(net, net.authorities), "merge") == [["4"]], 60)
    last = newest(net, net.authorities)
    assert acknowledged <= {words[0] for words in lines(last, "relay")}
    sleep_until(net.network.valid_after_ms(period_of(last)))
    assert net.caches[0].command[0] == THIRD_RELEASE
    shutil.copytree(net.folder / "client", net.folder / "upgraded-client")
    with release(THIRD_RELEASE):
        old = net.fetch("client")
    for answer in (old, net.fetch("upgraded-client")):
        assert answer["via"] == "delta" and answer["period"] >= period_of(last)
        assert answer["file"] in [node.document(answer["period"]) for node in net.nodes]

    assert not list(net.folder.rglob("*.damaged"))
    for period in filter(net.caches[0].document, range(1, period_of(last) + 1)):
        assert net.run("audit merge", "--period", period)["repeated"], period
    succeed("audit", "chain", "--network", net.network_file)
