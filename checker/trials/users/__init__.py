"""Every kind of user and operator works at once, under production rules, while all their programs fail."""

import itertools
import time
from functools import partial
from pathlib import Path

from judge.network import read_network
from rig.network import Network
from rig.operators import FOUNDERS, NETWORK, Operators
from rig.product import program, succeed
from rig.waiting import now_ms

from ..caches import add_cache
from ..events import ALL, Fault
from ..keys import Relay
from ..nemesis import Nemesis, Pace
from ..stage import Server, Stage
from . import apps, auditors, clients, hosts, requests
from .operators import Voters

PERIOD_S, LEAD_S = 6, 12
FALLBACKS, CACHES, COMMANDING_RELAYS = 3, 5, 8
FIRST_GROUP = 5000
USERS = [
    hosts.retire_keys,
    auditors.audit,
    auditors.offer_files,
    auditors.back_up,
    requests.ask_servers,
    requests.ask_archive,
]
ARCHIVE = "127.0.0.1:8040"
DOWNTIMES = ["kill", "restart", "pause", "cut"]
DISKS = ["empty-disk", "old-disk", "damage"]
ANY = [*DOWNTIMES, *DISKS, "wrong-clock"]
# By the beginnings of names: the faults that they get, and the mean number of periods between two.
PLAGUES = {
    ("cache", "fallback"): (ANY, 2),
    ("archive",): (ANY, 5),
    ("mirror",): (ANY, 6),
    ("host",): (ANY, 4),
    ("follower",): ([*DOWNTIMES, *DISKS], 6),
    ("app", "phone"): (["kill", "kill", "pause", "cut", "damage"], 3),
}


def play(stage: Stage) -> None:
    relay_hosts, voters = found(stage)
    pace = Pace(COMMANDING_RELAYS)
    relays = [Relay(stage, number, pace) for number in range(COMMANDING_RELAYS)]
    stage.await_lists(3)
    add_services(stage)
    stage.await_lists(3)
    stage.begin(
        *(relay.live for relay in relays),
        *(host.edit for host in relay_hosts),
        *(partial(plague, stage, stage.named(*names), *terms) for names, terms in PLAGUES.items()),
        *clients.load(stage),
        voters.vote,
        voters.renew_keys,
        *(partial(it, stage) for it in USERS),
    )
    nemesis, lot = Nemesis(stage, pace), stage.lot("disks")
    nemesis.play(
        *[partial(nemesis.mishaps, kinds=[*DOWNTIMES, "reboot"])] * 2,
        lambda names: nemesis.losses(names, lot.sample(DISKS, len(DISKS))),
        nemesis.outage,
        partial(void, stage, nemesis),
        nemesis.coming_voiding,
        *[lambda _: stage.await_lists(4)] * 2,
    )
    stage.finish()
    requests.sweep_archive(stage)
    stage.kill(*stage.named("app", "phone"))


def found(stage: Stage) -> tuple[list[hosts.RelayHost], Voters]:
    addresses = {f"fallback{it}": f"127.{130 + it}.0.1:{9300 + 10 * it}" for it in range(FALLBACKS)}
    fallbacks = [
        f"http://{address}={succeed('keys', 'fallback', '--keys', f'{name}-keys').strip()}"
        for name, address in addresses.items()
    ]
    addresses |= {f"cache{it}": f"127.{140 + it}.0.1:{9400 + 10 * it}" for it in range(CACHES)}
    operators = Operators(stage.processes, Network(PERIOD_S))
    operators.assemble(LEAD_S, fallbacks=fallbacks)
    stage.network = read_network(stage.network_file)
    relay_hosts = [hosts.RelayHost(stage, number) for number in range(hosts.HOSTS)]
    voters = Voters(stage, relay_hosts[0].suspects)
    for name in FOUNDERS:
        url, words = f"http://127.0.0.1:{operators.network.ports[name]}", f"--config {name}/authority.toml"
        add(stage, name, Path(name, "data"), [program(), "authority", *words.split()], url)
    for name, address in addresses.items():
        add_cache(stage, name, address, "", FIRST_GROUP + len(stage.servers))
    for host in relay_hosts:
        add(stage, host.name, host.data_dir, [program(), "relay", "--config", str(host.file)])
    return relay_hosts, voters


def add_services(stage: Stage) -> None:
    def words(text: str) -> list[str]:
        return [program(), *text.split(), *NETWORK]

    add(
        stage,
        "archive",
        Path("archive"),
        words(f"archive --dir archive --listen {ARCHIVE}"),
        f"http://{ARCHIVE}",
    )
    add(stage, "mirror", clients.MIRROR_FOLDER, words(f"mirror --out {clients.MIRROR_FOLDER}"))
    add(stage, "follower", Path("follower"), words(f"follow --state follower --out {clients.FOLLOWED}"))
    clients.serve_mirror(stage)
    for name, command in apps.commands(stage).items():
        add(stage, name, Path(name), command)
    stage.recorder.add(Fault(node=ALL, began_ms=now_ms(), ended_ms=now_ms(), kind="first-start"))


def add(stage: Stage, name: str, data: Path, command: list[str], url: str = "") -> None:
    stage.add(name, Server(url, command, data, FIRST_GROUP + len(stage.servers)), is_watched=name in FOUNDERS)


def plague(stage: Stage, names: list[str], kinds: list[str], gap_periods: int) -> None:
    lot = stage.lot(f"plague {names}")
    for kind in itertools.cycle(lot.sample(kinds, len(kinds))):
        time.sleep(lot.uniform(0.5, 1.5) * gap_periods * PERIOD_S)
        if stage.is_over() or not names:
            return
        stage.fail([(lot.choice(names), kind, 0, lot.choice([0, 0.3, 1, 3]) * lot.random() * PERIOD_S)])


def void(stage: Stage, nemesis: Nemesis, names: list[str]) -> None:
    """The false time lasts until every other program has restarted with the new network file too."""
    began_ms = now_ms()
    nemesis.voiding(names)
    others = [it for it in stage.servers if it not in names]
    # A program that has only just begun has no handler for SIGTERM yet.
    stage.fail([(it, "kill", 0, 0) for it in others])
    stage.recorder.add(Fault(node=ALL, began_ms=began_ms, ended_ms=now_ms(), kind="false-time"))
