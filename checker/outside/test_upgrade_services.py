"""What runs beside the authorities goes on through their upgrade, and keeps its data through its own.

`LANTERNWAY_PREVIOUS` names the binary of release 0.6.
"""

import os
from pathlib import Path

from rig.network import lines
from rig.product import release, succeed
from rig.waiting import wait_for
from rig.web import ask

from .record_release import period_of
from .test_upgrade import PREVIOUS, flags_of, needs_previous, start_agent, upgrade
from .testnet import Testnet

# Below the ports that the system hands out, so that nobody takes it during a restart.
ARCHIVE = "127.0.0.9:9040"
SERVICES = ("archive", "mirror", "follow", "veteran")


def start_services(net: Testnet) -> None:
    network = "--network", net.network_file
    net.start("archive", "archive", *network, "--dir", net.folder / "archive", "--listen", ARCHIVE)
    net.start("mirror", "mirror", *network, "--out", net.folder / "mirror")
    net.start("follow", "follow", *network, "--state", net.folder / "state", "--out", net.folder / "list.txt")
    start_agent(net, "veteran")


def archived(period: int) -> bytes:
    status, body = ask(f"http://{ARCHIVE}/v1/document/{period}")
    return body if status == 200 else b""


def followed(net: Testnet) -> int:
    try:
        return period_of((net.folder / "list.txt").read_bytes())
    except FileNotFoundError:
        return 0


def mirrored(net: Testnet) -> set[Path]:
    # The mirror removes old folders meanwhile, which `rglob` doesn't survive.
    walk = os.walk(net.folder / "mirror/v1")
    return {Path(folder, name) for folder, _, names in walk for name in names if not name.startswith(".")}


def await_all(net: Testnet) -> bytes:
    """Returns a new list that lists the agent's relay as running, once every service has followed it."""
    files = mirrored(net)

    def with_veteran() -> bytes | None:
        file = net.published(net.authorities[0])
        return file if "Running" in flags_of(net, file, "veteran") else None

    file = wait_for("the relay to be listed as running", with_veteran)
    period = period_of(file)
    wait_for("the caches", lambda: all(cache.document(period) for cache in net.caches))
    wait_for("the archive", lambda: archived(period))
    wait_for("the client", lambda: followed(net) >= period)
    wait_for("the mirror", lambda: mirrored(net) - files)
    assert not any(map(net.has_exited, SERVICES))
    return file


@needs_previous
def test_services_outlast_the_authorities_upgrade_and_keep_their_data_through_their_own(bare: Testnet) -> None:
    net = bare
    with release(PREVIOUS):
        net.up("--period", "6s", "--relays", "20", "--caches", "2")
        net.upload("veteran", net.authorities[0], "--nickname", "veteran")
        net.published(net.authorities[0])
        start_services(net)
    first = await_all(net)
    for node in net.authorities:
        node.kill()
        upgrade(net, node)
        wait_for(f"{node.name} to serve", node.document)
    wait_for("version 8", lambda: lines(net.caches[0].document(), "merge") == [["8"]], seconds=90)
    last = await_all(net)
    periods = range(period_of(first), period_of(last) + 1)
    held = {period: file for period in periods if (file := net.authorities[0].document(period))}
    wait_for("the whole history", lambda: all(map(archived, held)))
    cache = net.caches[0]
    cached = {period: file for period in held if (file := cache.document(period))}

    # With nobody else to ask, what the archive and the cache serve comes from their own folders.
    net.stop(*SERVICES)
    for node in net.nodes:
        node.kill()
    upgrade(net, cache)
    wait_for("the cache's lists", lambda: all(cache.document(each) == file for each, file in cached.items()))
    cache.kill()
    start_services(net)
    for period, file in held.items():
        assert net.verified(wait_for("an archived list", lambda: archived(period))) == net.verified(file)  # noqa: B023

    for node in net.nodes:
        upgrade(net, node)
    newest = await_all(net)
    assert net.run("explain", "--period", period_of(newest), "veteran")["id"].encode() in first
    net.stop("mirror")
    assert not list(net.folder.rglob("*.damaged"))
    succeed("audit", "chain", "--network", net.network_file)
