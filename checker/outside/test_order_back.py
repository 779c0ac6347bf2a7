"""What outlasts an order back to merge version 4, which only a network of release 0.4 can be given."""

import shutil

import pytest

from .test_key_proofs import order_merge_version
from .test_upgrade import RELEASE_0_4, needs_0_4, release, upgrade
from .testnet import Testnet, lines, wait_for


def upgrade_from_0_4(net: Testnet) -> None:
    with release(RELEASE_0_4):
        net.up("--period", "4s", "--relays", "20", "--caches", "1", "--clients", "0")
    net.published(net.authorities[0])
    for node in net.authorities:
        node.kill()
        upgrade(net, node)
    await_log(net, is_kept=True)


def await_log(net: Testnet, *, is_kept: bool) -> None:
    """Only merge version 4 has none."""

    def has_moved() -> bool:
        file = net.authorities[0].document()
        return bool(file) and bool(lines(file, "log")) == is_kept

    wait_for("the other merge version", has_moved)


@needs_0_4
def test_a_log_that_has_ended_outlasts_a_lost_data_folder(bare: Testnet) -> None:
    net = bare
    upgrade_from_0_4(net)
    wait_for("some leaves", lambda: net.run("audit log")["size"] > 1)
    node, path = net.authorities[-1], f"/v1/log/{net.run('audit log')['first_height']}/checkpoint"
    order_merge_version(net, 4)
    await_log(net, is_kept=False)
    net.published(node)
    before = node.ask(path)
    assert before[0] == 200
    node.reboot()
    shutil.rmtree(node.data_dir)
    net.restart(node)
    wait_for("the ended log", lambda: node.ask(path) == before)


class DroppedError(Exception):
    """The known issue, as against a failed set-up."""


@needs_0_4
@pytest.mark.xfail(raises=DroppedError, strict=True, reason="only a running agent announces them again")
def test_capabilities_that_were_announced_once_outlast_merge_version_4(bare: Testnet) -> None:
    net = bare
    upgrade_from_0_4(net)
    node = net.authorities[0]
    net.upload("relay", node, "--capabilities", "rare.1")
    wait_for("its capability", lambda: b"rare.1" in node.document())
    order_merge_version(net, 4)
    await_log(net, is_kept=False)
    order_merge_version(net, 7)
    await_log(net, is_kept=True)
    if b"rare.1" not in node.document():
        raise DroppedError
