"""The promises, with nodes killed, paused and wiped through `nodes.json`."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from judge.document import read_ids
from rig.nodes import Node
from rig.waiting import now_ms, sleep_until, wait_for

from .testnet import Testnet


def wipe(net: Testnet, nodes: list[Node]) -> None:
    for node in nodes:
        node.kill()
        shutil.rmtree(node.data_dir)
    for node in nodes:
        net.restart(node)


def test_an_upload_at_any_time_outlives_its_origin_and_its_disk(net: Testnet) -> None:
    first = net.next_round()
    for turn, after_cut_ms in enumerate([-1500, -200, -60, -30, -10, 0, 30, 1000]):
        origin, *others = net.authorities[turn:] + net.authorities[:turn]
        sleep_until(net.network.cut_ms(first + 2 * turn) + after_cut_ms)
        receipt = net.upload(f"relay{turn}", origin)
        acknowledged_ms = now_ms()
        origin.kill()
        shutil.rmtree(origin.data_dir)
        period = receipt["listed_from"]
        assert net.network.cut_ms(period - 1) - net.network.skew_ms <= acknowledged_ms
        assert receipt["id"] in read_ids(net.on_time(period, others))
        net.restart(origin)


def test_a_stream_of_uploads_outlives_a_crash_of_all_nine(net: Testnet) -> None:
    sleep_until(net.network.cut_ms(net.next_round()) + 500)
    with ThreadPoolExecutor(9) as pool:
        receipts = list(pool.map(lambda n: net.upload(f"relay{n}", net.authorities[n % 9]), range(27)))
    for node in net.authorities:
        node.kill()
    for node in net.authorities:
        net.restart(node)
    entries = read_ids(net.on_time(net.next_round(), net.authorities))
    assert all(receipt["id"] in entries for receipt in receipts)


@pytest.mark.parametrize("stop", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_six_carry_on_through_every_leader(net: Testnet, stop: signal.Signals) -> None:
    stopped, running = net.authorities[:3], net.authorities[3:]
    for node in stopped:
        node.send(stop)
    receipt = net.upload("relay", stopped[0])
    first = net.next_round()
    for period in range(first, first + 9):
        assert receipt["id"] in read_ids(net.on_time(period, running))
        sleep_until(net.network.valid_after_ms(period) + 50)
        assert net.fetch(f"cold{period}")["period"] == net.fetch("warm")["period"] == period
    # The three come back, and are needed at once.
    for node in stopped:
        node.send(signal.SIGCONT) if stop == signal.SIGSTOP else net.restart(node)
    for node in running[:3]:
        node.kill()
    net.on_time(net.next_round(), stopped + running[3:])


@pytest.mark.parametrize("stop", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_five_publish_nothing_and_the_old_list_lasts_three_periods(net: Testnet, stop: signal.Signals) -> None:
    last = net.next_round()
    file = net.on_time(last, net.authorities)
    stopped, running = net.authorities[:4], net.authorities[4:] + net.caches
    for node in stopped:
        node.send(stop)
    net.upload("relay", running[0], "--timeout", "2s", expect=1)
    for period in range(last + 1, last + 4):
        sleep_until(net.network.valid_after_ms(period) + 100)
        assert {node.get(period)[0] for node in running} == {404}
        assert {node.document() for node in running} == {file}
        assert net.fetch(f"cold{period}")["file"] == net.fetch("warm")["file"] == file
    sleep_until(net.network.limit_ms(last) + 50)
    assert {node.get()[0] for node in running} == {404}
    out = net.folder / "warm.txt"
    assert out.read_bytes() == file
    net.run("fetch", "--state", net.folder / "warm", "--out", out, expect=1)
    assert not out.exists() or not out.read_bytes()
    for client in ("warm", "cold"):
        assert net.fetch(client, expect=1)["file"] is None

    stopped[0].send(signal.SIGCONT) if stop == signal.SIGSTOP else net.restart(stopped[0])
    period = net.next_round()
    assert net.verified(net.on_time(period, [stopped[0], *running[:5]])).height > net.verified(file).height
    sleep_until(net.network.valid_after_ms(period) + 50)
    answer = net.fetch("warm")
    assert (answer["period"], answer["via"]) == (period, "delta")


@pytest.mark.parametrize("role", ["authority", "cache"])
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_node_that_lost_its_disk_gives_no_old_answer(net: Testnet, role: str, disk: str) -> None:
    node = next(node for node in net.nodes if node.role == role)
    node.kill()
    shutil.copytree(node.data_dir, net.folder / "backup")
    net.restart(node)
    period = net.next_round() + 1
    sleep_until(net.network.valid_after_ms(period) + 100)
    node.kill()
    shutil.rmtree(node.data_dir)
    if disk == "old":
        shutil.copytree(net.folder / "backup", node.data_dir)
    net.restart(node)
    wait_for("an answer", lambda: node.get()[0] not in (0, 503), seconds=3)
    assert net.verified(node.document()).period == period
    net.on_time(period + 1, net.authorities)


def test_disks_lost_three_at_a_time_lose_no_relay(net: Testnet) -> None:
    receipt = net.upload("relay", net.authorities[0])
    for start in (0, 3, 6):
        wipe(net, net.authorities[start : start + 3])
        file = net.on_time(net.next_round(), net.authorities)
    assert receipt["id"] in read_ids(file)
    assert file.count(b",Running,") + file.count(b" Running,") > 280


def test_the_list_outlives_the_disks_of_all_nine(net: Testnet) -> None:
    period = net.next_round()
    before = net.verified(net.on_time(period, net.authorities))
    sleep_until(net.network.valid_after_ms(period))
    wipe(net, net.authorities)
    assert net.verified(net.on_time(period + 1, net.authorities)).parent == (period, before.digest)


@pytest.mark.parametrize("stop", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_clients_do_without_caches(net: Testnet, stop: signal.Signals) -> None:
    net.fetch("warm")
    for node in net.caches:
        node.send(stop)
    period = net.next_round()
    sleep_until(net.network.valid_after_ms(period) + 50)
    assert min(net.fetch(client)["period"] for client in ("warm", "cold")) >= period


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGINT, signal.SIGKILL], ids=lambda stop: stop.name)
def test_up_stops_every_node_and_resumes(net: Testnet, stop: signal.Signals) -> None:
    period = net.next_round()
    file = net.on_time(period, net.authorities)
    net.fetch("client")
    receipt = net.upload("relay", net.authorities[0])
    net.authorities[1].send(signal.SIGSTOP)
    net.authorities[2].kill()
    net.process("up").send_signal(stop)
    assert net.process("up").wait(15) == (-stop if stop == signal.SIGKILL else 0)
    wait_for("the nodes to end", lambda: not any(node.is_running() for node in net.nodes), seconds=5)

    net.up()
    assert net.authorities[0].document(period) == file
    period = net.next_round()
    resumed = net.on_time(period, net.authorities)
    assert receipt["id"] in read_ids(resumed)
    assert 290 < resumed.count(b"\nrelay ") < 310
    assert net.fetch("client")["via"] == "delta"


def test_the_shortest_period_works(bare: Testnet) -> None:
    bare.up("--period", "2s", "--relays", "50")
    first = bare.next_round()
    for period in range(first, first + 10):
        bare.on_time(period, bare.authorities)


def test_nodes_that_were_away_serve_the_periods_that_they_missed(net: Testnet) -> None:
    paused, killed = [net.authorities[0], net.caches[0]], net.authorities[1]
    first = net.verified(killed.document()).period
    for node in paused:
        node.send(signal.SIGSTOP)
    killed.kill()
    last = net.next_round() + 2
    sleep_until(net.network.valid_after_ms(last))
    for node in paused:
        node.send(signal.SIGCONT)
    net.restart(killed)
    wipe(net, [net.authorities[2], net.caches[1]])
    net.on_time(last + 1, net.authorities)
    assert [(node.name, p) for node in net.nodes for p in range(first, last + 1) if not node.document(p)] == []
