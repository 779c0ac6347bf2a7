"""A network of release 0.1 is stopped, and its folders are resumed with this release.

`LANTERNWAY_0_1` names the binary built from commit 05360cc.
"""

import base64
import hashlib
import os
import tomllib

import pytest

from . import testnet
from .testnet import Node, Testnet, lanternway, lines, sleep_until, wait_for

FIRST_RELEASE = os.environ.get("LANTERNWAY_0_1", "")
pytestmark = pytest.mark.skipif(not FIRST_RELEASE, reason="LANTERNWAY_0_1 is not set")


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


def test_nothing_is_lost_from_the_first_release(bare: Testnet, monkeypatch: pytest.MonkeyPatch) -> None:
    net = bare
    with monkeypatch.context() as old:
        old.setattr(testnet, "PRODUCT", FIRST_RELEASE)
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

    # Stable needs a history of uptime: an authority without one abstains.
    running = next(words[1] for words in lines(last, "relay") if "Running" in words[5])
    explained = net.run("explain", "--period", period_of(first), running)
    (stable,) = (flag for flag in explained["flags"] if flag["flag"] == "Stable")
    assert stable["yes"] + stable["no"] == len(explained["votes"])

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


def test_the_two_releases_refuse_each_other_by_name(bare: Testnet, monkeypatch: pytest.MonkeyPatch) -> None:
    net = bare
    with monkeypatch.context() as old:
        old.setattr(testnet, "PRODUCT", FIRST_RELEASE)
        net.up("--period", "4s", "--relays", "20", "--caches", "1")
    net.process.terminate()
    net.process.wait()
    upgraded = net.authorities[0]
    upgraded.command[0] = testnet.PRODUCT
    for node in net.authorities:
        net.restart(node)
    wait_for("the cause", lambda: "release 0.1" in (net.folder / f"{upgraded.name}.log").read_text(), 20)
    period = net.next_round() + 1
    file = wait_for("the others to go on", lambda: net.authorities[1].document(period))
    assert len(lines(file, "signature")) == 8
    assert not upgraded.document(period)
