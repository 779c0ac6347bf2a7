"""Receipts go on while only some authorities have upgraded, through lost disks and hand-overs."""

import shutil
import signal

import pytest

from rig.nodes import Node
from rig.product import lanternway, program, release, succeed
from rig.waiting import now_ms, wait_for
from rig.web import free_address

from .record_release import await_handovers, hand_over
from .test_upgrade import EARLIER, PREVIOUS, ids, needs_earlier, needs_previous, set_clocks, upgrade
from .testnet import Testnet

pytestmark = needs_previous

UPGRADED = 4
AGENTS = {"previous": PREVIOUS, "this": program()}


@pytest.fixture
def mixed(bare: Testnet) -> Testnet:
    """The first four seats have upgraded, each with a receipt that no list had honoured."""
    net = bare
    with release(PREVIOUS):
        net.up("--period", "6s", "--relays", "20", "--caches", "1")
    promised = set()
    for node in net.authorities[:UPGRADED]:
        with release(PREVIOUS):
            promised.add(net.upload(f"relay-{node.name}", node)["id"])
        node.kill()
        upgrade(net, node)
        wait_for(f"{node.name} to be well", lambda: node.ask("/health")[0] == 200)  # noqa: B023
    assert promised <= ids(net.published(net.authorities[0]))
    change(net, net.authorities, "first")
    return net


def change(net: Testnet, nodes: list[Node], nickname: str) -> None:
    """An agent of each release gets a receipt from an origin of each release, and the list honours the last."""
    receipts = []
    for name, binary in AGENTS.items():
        with release(binary), pytest.MonkeyPatch.context() as patch:
            set_clocks(patch, now_ms() - 600_000)
            net.upload(name, nodes[0], "--nickname", "passing")
            receipts.append(net.upload(name, nodes[-1], "--nickname", nickname + name))
    for name, receipt in zip(AGENTS, receipts, strict=True):
        file = wait_for("the list", lambda: nodes[0].document(receipt["listed_from"]))  # noqa: B023
        net.verified(file)
        assert receipt["id"] in ids(file)
        assert (nickname + name).encode() in nodes[0].ask(f"/v1/annex/{receipt['listed_from']}")[1]


def change_among_six(net: Testnet, nodes: list[Node]) -> None:
    """Each of the six must accept."""
    assert len(nodes) == 6
    for node in net.authorities:
        if node not in nodes:
            node.send(signal.SIGSTOP)
    change(net, nodes, "second")
    for node in nodes:
        logs = [path for path in (node.home / "log", net.folder / f"{node.name}.log") if path.exists()]
        assert not any("refused a message" in path.read_text() for path in logs), node.name


@pytest.mark.parametrize("seat", [0, 8], ids=["upgraded", "previous"])
def test_receipts_go_on_after_a_lost_disk(mixed: Testnet, seat: int) -> None:
    net, node = mixed, mixed.authorities[seat]
    promised = net.upload("unlisted", node)["id"]
    node.reboot()
    shutil.rmtree(node.data_dir)
    net.restart(node)
    wait_for("it to be well", lambda: node.ask("/health")[0] == 200)
    assert promised in ids(net.published(node))
    change_among_six(net, net.authorities[:UPGRADED] + net.authorities[7:])


def replace(net: Testnet, leaver: Node, binary: str) -> Node:
    """Starts a newcomer with this binary, and orders the hand-over."""
    home, public, peer = net.folder / "kappa", free_address(), free_address()
    paths = ["--keys", home / "keys", "--identity", home / "identity.key", "--out", home / "public"]
    with release(binary):
        succeed("keys", "init", "--name", "kappa", "--url", f"http://{public}", "--peer", peer, *paths)
    (home / "config.toml").write_text(
        f'network = "{net.network_file}"\nkeys = "keys"\ndata_dir = "data"\nruntime_dir = "run"\n'
        f'listen = "{public}"\npeer_listen = "{peer}"\n'
    )
    command = [binary, "authority", "--config", str(home / "config.toml")]
    newcomer = Node("kappa", "authority", 0, f"http://{public}", str(home / "data"), command)
    hand_over(net, home, leaver.name, net.current() + 4, [*net.authorities, newcomer])
    net.restart(newcomer)
    return newcomer


@pytest.mark.parametrize("seat", [0, 8], ids=["to-previous", "to-upgraded"])
def test_receipts_go_on_after_a_hand_over(mixed: Testnet, seat: int) -> None:
    net, leaver = mixed, mixed.authorities[seat]
    newcomer = replace(net, leaver, program() if seat else PREVIOUS)
    await_handovers(net, 1)
    wait_for("the newcomer to be well", lambda: newcomer.ask("/health")[0] == 200)
    net.published(newcomer)
    leaver.kill()
    net.nodes.remove(leaver)
    change_among_six(net, [*net.authorities[:5], newcomer])


def test_an_agent_of_the_previous_release_leaves_twice(mixed: Testnet) -> None:
    net, origin = mixed, mixed.authorities[0]
    for _ in range(2):
        with release(PREVIOUS):
            receipt = net.run("relay", "--dir", net.folder / "previous", "--authority", origin.name, "--leave")
        wait_for("the list", lambda: origin.document(receipt["listed_from"]))  # noqa: B023
    assert net.run("audit receipt", net.folder / "previous")["verdict"] == "honoured"


@needs_earlier
def test_a_relay_whose_agent_counts_stays_listed_and_must_upgrade_to_change(bare: Testnet) -> None:
    net = bare
    with release(EARLIER):
        net.up("--period", "6s", "--relays", "20", "--caches", "1")
        relay = net.upload("counting", net.authorities[0])["id"]
    before = ids(net.published(net.authorities[0]))
    for node in net.authorities:
        node.kill()
    for node in net.authorities:
        upgrade(net, node)
    wait_for("version 8", lambda: b"\nmerge 8\n" in net.authorities[0].document(), seconds=90)
    assert relay in before <= ids(net.authorities[0].document())
    options = "--network", net.network_file, "--dir", net.folder / "counting", "--listen", "127.0.0.1:0"
    with release(EARLIER):
        refused = lanternway("relay", *options, "--nickname", "changed", "--once")
    assert refused.returncode == 1 and "upgrade the agent" in refused.stderr
    assert net.upload("counting", net.authorities[0], "--nickname", "changed")["id"] == relay
