"""Orders back, in a network of 0.4 that has skipped merge versions."""

import json
import shutil

import pytest

from rig.network import lines
from rig.product import lanternway, release
from rig.waiting import wait_for

from .record_release import await_handovers
from .test_upgrade import EARLIER, needs_earlier, set_clocks, unpack, upgrade
from .testnet import Testnet


def order_merge_version(net: Testnet, version: int) -> None:
    current, draft = net.folder / "current", net.folder / f"draft-{version}"
    current.write_bytes(net.published(net.authorities[0]))
    net.run("merge-order draft", "--document", current, "--merge", version, "--out", draft)
    approvals = [net.folder / f"{node.name}-{version}.approval" for node in net.authorities]
    for node, approval in zip(net.authorities, approvals, strict=True):
        options = "--identity", node.home / "identity.key", "--out", approval, draft
        net.run("merge-order approve", "--document", current, *options)
    net.run(
        "merge-order install", "--document", current, "--keys", net.authorities[0].home / "keys", *approvals
    )


def await_log(net: Testnet, *, is_kept: bool) -> None:
    """Only merge version 4 has none."""

    def has_moved() -> bool:
        file = net.authorities[0].document()
        return bool(file) and bool(lines(file, "log")) == is_kept

    wait_for("the other merge version", has_moved)


@needs_earlier
def test_a_log_that_has_ended_outlasts_a_lost_data_folder(
    bare: Testnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    net = bare
    with release(EARLIER):
        resume_0_4(net, monkeypatch)
        await_log(net, is_kept=True)
        wait_for("some leaves", lambda: net.run("audit log")["size"] > 1)
        node, path = net.authorities[-1], f"/v1/log/{net.run('audit log')['first_height']}/checkpoint"
        order_merge_version(net, 4)
    await_log(net, is_kept=False)
    net.published(node)
    before = node.ask(path)
    assert before[0] == 200
    for each in net.authorities:
        each.kill()
        upgrade(net, each)
    net.published(node)
    node.reboot()
    shutil.rmtree(node.data_dir)
    net.restart(node)
    wait_for("the ended log", lambda: node.ask(path) == before)


def await_version(net: Testnet, version: int) -> bytes:
    wait_for(f"version {version}", lambda: lines(net.authorities[0].document(), "merge") == [[str(version)]])
    return net.published(net.authorities[0])


def resume_0_4(net: Testnet, patch: pytest.MonkeyPatch) -> None:
    unpack("0.4", net.folder)
    set_clocks(patch, json.loads((net.folder / "end.json").read_text())["time_ms"])
    net.up()
    await_handovers(net, 2)


def assert_no_way_back_to_4(net: Testnet, file: bytes) -> None:
    (net.folder / "current").write_bytes(file)
    current = "--network", net.network_file, "--document", net.folder / "current"
    refused = lanternway("merge-order", "draft", *current, "--merge", 4, "--out", net.folder / "refused")
    assert refused.returncode == 1 and "would drop relays' capabilities" in refused.stderr


def test_capabilities_that_were_announced_once_outlast_an_order_back(
    bare: Testnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    net = bare
    resume_0_4(net, monkeypatch)
    file = await_version(net, 8)
    assert lines(file, "merge-before") == [["6"]]
    assert_no_way_back_to_4(net, file)
    net.upload("relay", net.authorities[0], "--capabilities", "rare.1")
    wait_for("its capability", lambda: b"rare.1" in net.authorities[0].document())
    for version in 6, 8:
        order_merge_version(net, version)
        assert b" can=rare.1" in await_version(net, version)
