"""A node that comes back with an old, empty or damaged disk catches up before it votes or answers."""

import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import pytest

from judge.document import read_entries, read_ids
from rig.nodes import Node
from rig.waiting import now_ms, sleep_until, wait_for

from .testnet import Testnet

DAMAGES: dict[str, Callable[[bytes], bytes]] = {
    "halved": lambda old: old[: len(old) // 2],
    "zeroed": lambda old: bytes(len(old)),
    "emptied": lambda _: b"",
    "speckled": lambda old: bytes(byte ^ (index % 509 == 300) for index, byte in enumerate(old)),
}


def spoil(node: Node, disk: str, backup: Path) -> None:
    if disk in DAMAGES:
        for path in Path(node.data_dir).rglob("*"):
            if path.is_file():
                path.write_bytes(DAMAGES[disk](path.read_bytes()))
    else:
        shutil.rmtree(node.data_dir)
    if disk == "old":
        shutil.copytree(backup, node.data_dir)


@pytest.mark.parametrize("disk", ["old", "empty", *DAMAGES])
def test_nodes_answer_nobody_until_they_have_caught_up_and_are_then_relied_on(net: Testnet, disk: str) -> None:
    back = [net.authorities[0], net.caches[0]]
    others = [node for node in net.nodes if node not in back]
    for node in back:
        node.kill()
        shutil.copytree(node.data_dir, net.folder / node.name)
        net.restart(node)
    receipt = net.upload("relay", net.authorities[0])
    last = receipt["listed_from"] + 1
    sleep_until(net.network.valid_after_ms(last) - 500)
    for node in back:
        node.reboot()
        spoil(node, disk, net.folder / node.name)

    # With everybody else frozen, they can't learn what they lack.
    for node in others:
        node.send(signal.SIGSTOP)
    sleep_until(net.network.valid_after_ms(last))
    for node in back:
        net.restart(node)
        wait_for(f"{node.name}'s port", lambda: node.get()[0])  # noqa: B023
    until_ms = now_ms() + 1500
    while now_ms() < until_ms:
        for path in ("/v1/document", "/v1/update/0", f"/v1/update/{last - 2}", "/v1/outline"):
            assert [node.ask(path)[0] for node in back] == [503, 503], path
    for node in back:
        assert net.fetch("client", "--from", node.url, expect=1)["file"] is None

    # Five peers can't vouch for all that it has lost.
    for node in others[3:]:
        node.send(signal.SIGCONT)
    sleep_until(now_ms() + 12_000)
    assert back[0].ask("/v1/document")[0] == 503
    assert b"it waits for 1 of" in back[0].ask("/v1/status")[1]
    others[2].send(signal.SIGCONT)
    for node in back:
        first = wait_for(f"{node.name}'s first answer", node.document)
        assert net.verified(first).period >= last
    # Three stay away, so no document comes without its vote, and that must name the right parent.
    others[2].send(signal.SIGSTOP)
    file = net.on_time(net.next_round(), [back[0], *others[3:8]])
    assert 0 in net.verified(file).voters
    assert receipt["id"] in read_ids(file)
    assert len(read_ids(file)) > 295


@pytest.mark.parametrize("caches", ["running", "restarted"])
def test_the_annex_outlives_the_disks_and_journals_of_all_nine(net: Testnet, caches: str) -> None:
    receipt = net.upload("relay", net.authorities[0], "--nickname", "heron", "--contact", "nobody")
    period = receipt["listed_from"]
    sleep_until(net.network.valid_after_ms(period))
    before, annex = net.caches[0].document(period), net.authorities[0].ask(f"/v1/annex/{period}")[1]
    for node in net.authorities:
        node.reboot()
        shutil.rmtree(node.data_dir)
    if caches == "restarted":
        for node in net.caches:
            node.kill()
        net.restart(net.caches[1])
    assert wait_for("the annex", lambda: net.caches[1].ask(f"/v1/annex/{period}")[1]) == annex
    for node in net.authorities:
        net.restart(node)

    after = net.published(net.authorities[0])
    assert net.verified(after).height > net.verified(before).height
    for node in net.authorities:
        assert wait_for("the old annex", lambda: node.ask(f"/v1/annex/{period}")[1]) == annex  # noqa: B023
    new_annex = net.authorities[0].ask(f"/v1/annex/{net.verified(after).period}")[1]
    old, new = read_entries(before, annex), read_entries(after, new_annex)
    assert [key for key, (revision, _) in old.items() if new.get(key, (-1,))[0] < revision] == []
    assert f"entry {receipt['identity']} heron {receipt['revision']} ".encode() in new_annex
