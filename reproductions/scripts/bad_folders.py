"""One folder of each long-running program is filled, made read-only and hung in turn, while every endpoint is asked.

No program may exit, or leave a request unanswered. Each must catch up afterwards,
and SIGTERM must end each in a hang.
"""

import ctypes
import os
import re
import signal
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from rig.hosts import HERE
from rig.network import Network
from rig.operators import FOUNDERS, NETWORK, Operators, agent
from rig.processes import Processes
from rig.script import arguments, begin, verdict, wait
from rig.waiting import poll
from rig.web import ask

# Longer than any program waits for a disk before it refuses a request.
ANSWER_S = 20
CATCH_UP_S = 60
STOP_S = 20
DOWNLOADS = [
    "/v1/document",
    "/v1/document/1",
    "/v1/annex/1",
    "/v1/update/0",
    "/v1/update/1",
    "/v1/before/2",
    "/v1/outline",
]
MONITORING = ["/health", "/", "/metrics"]
AUTHORITYS = ["/v1/status", "/v1/votes", "/?q=a", "/v1/evidence/1", "/v1/log/checkpoint"]
ARCHIVES = ["/v1/relays", "/v1/document/1", "/v1/totals.csv", "/v1/votes/1", "/health", "/", "/v1/archive"]
ALL = ("full", "read_only", "hung")


@dataclass(frozen=True)
class Victim:
    name: str
    folder: str
    paths: list[str]
    # The newest period that it gives out.
    period: Callable[[], int]
    # The faults through which it must stay current.
    outlasts: tuple[str, ...] = ()


@contextmanager
def full(folder: str) -> Iterator[None]:
    filler = Path(folder, "filler")
    with suppress(OSError), filler.open("wb", buffering=0) as file:
        while file.write(bytes(4096)):
            pass
    yield
    filler.unlink(missing_ok=True)


@contextmanager
def read_only(folder: str) -> Iterator[None]:
    HERE.sh(f"mount --bind {folder} {folder} && mount -o remount,bind,ro {folder}")
    yield
    HERE.sh(f"umount --lazy {folder}")


@contextmanager
def hung(folder: str) -> Iterator[None]:
    """Every use of a path in the folder waits, as on a network mount whose server has gone."""
    libc, device = ctypes.CDLL(None), os.open("/dev/fuse", os.O_RDWR)
    settings = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
    if libc.mount(b"dead", folder.encode(), b"fuse", 0, settings) != 0:
        raise OSError("no FUSE mount could be made")
    yield
    detach = 2
    libc.umount2(folder.encode(), detach)
    os.close(device)


def can_hang() -> bool:
    Path("trial").mkdir()
    with suppress(OSError), hung("trial"):
        return True
    print("SKIPPED: no folder is hung, since this machine makes no FUSE mount")
    return False


def served(name: str) -> Callable[[], int]:
    return lambda: number(r"^period (\d+)", network.get(name, "/v1/document")[1])


def written(path: str, pattern: str = r"^period (\d+)") -> Callable[[], int]:
    def read() -> int:
        with suppress(OSError):
            return number(pattern, Path(path).read_text())
        return 0

    return read


def number(pattern: str, text: str) -> int:
    found = re.search(pattern, text, re.MULTILINE)
    return int(found[1]) if found else 0


def archived() -> int:
    return number(r'"newest": ?(\d+)', network.get("archive", "/v1/archive")[1])


def listed() -> int:
    document = network.document(FOUNDERS[0])
    return document.period if document and any("Running" in it[4] for it in document.lines("relay")) else 0


def lags(victim: Victim) -> bool:
    goal = network.now() + 1
    return not poll(lambda: victim.period() >= goal or processes.has_exited(victim.name), CATCH_UP_S)


def judge(victim: Victim, fault: str) -> Iterator[str]:
    end, url = time.monotonic() + 3 * network.period_s, f"http://127.0.0.1:{network.ports.get(victim.name)}"
    while time.monotonic() < end and not processes.has_exited(victim.name):
        for path in victim.paths:
            if not ask(url + path, ANSWER_S)[0]:
                yield f"doesn't answer {path}"
                return
        time.sleep(0.5)
    if fault in victim.outlasts and lags(victim):
        yield "falls behind"


def blame(when: str, find: Callable[[Victim], Iterable[str]]) -> None:
    with ThreadPoolExecutor(len(victims)) as pool:
        for victim, found in zip(
            list(victims), pool.map(lambda it: list(find(it)), list(victims)), strict=True
        ):
            if processes.has_exited(victim.name):
                found = [f"has exited: {processes.log(victim.name)[-300:]}"]
                victims.remove(victim)
            faults.extend(f"{when} {victim.folder}, {victim.name} {fault}" for fault in found)


begin(arguments(__doc__))
processes, network = Processes(), Network(period_s=3)
operators = Operators(processes, network)
operators.assemble(lead_s=6)
victims = [
    Victim(name, f"{name}/{folder}", MONITORING + AUTHORITYS + DOWNLOADS, served(name), outlasts)
    for name, folder, outlasts in [
        ("iota", "data/evidence", ALL),
        ("theta", "data", ()),
        ("zeta", "keys", ()),
    ]
]
victims += [
    Victim(
        f"cache-{folder}", f"cache-{folder}/{folder}", MONITORING + DOWNLOADS, served(f"cache-{folder}"), ALL
    )
    for folder in ["keys", "data"]
]
victims += [
    Victim("archive", "archive", ARCHIVES, archived),
    Victim("mirror", "mirror", [], written("mirror/v1/newest.txt", r" (\d+) end")),
    Victim("follow-state", "state", [], written("list.txt"), ALL),
    Victim("follow-out", "out", [], written("out/list.txt")),
    Victim("relay", "relay", ["/"], listed, ALL),
]
for it in victims:
    HERE.sh(
        f"mkdir -p {it.folder} && mv {it.folder} moved && mkdir {it.folder}"
        f" && mount -t tmpfs -o size=16m,mode=700 tmpfs {it.folder} && cp -a moved/. {it.folder} && rm -r moved"
    )

operators.start(*FOUNDERS)
network.ports |= {"cache-keys": 9300, "cache-data": 9310, "archive": 9320, "relay": 9330}
for name in ["cache-keys", "cache-data"]:
    Path(name, "cache.toml").write_text(
        'network = "../network.toml"\nkeys = "keys"\ndata_dir = "data"\nmonthly_traffic = "1000 TB"\n'
        f'listen = "127.0.0.1:{network.ports[name]}"\n'
    )
    processes.start(name, "cache", "--config", f"{name}/cache.toml")
processes.start("archive", "archive", *NETWORK, "--dir", "archive", "--listen", "127.0.0.1:9320")
processes.start("mirror", "mirror", *NETWORK, "--out", "mirror")
processes.start("follow-state", "follow", *NETWORK, "--state", "state", "--out", "list.txt")
processes.start("follow-out", "follow", *NETWORK, "--state", "sound-state", "--out", "out/list.txt")
processes.start("relay", *agent("relay", 9330))
wait("start of all", lambda: all(it.period() >= 3 for it in victims))

faults: list[str] = []
kinds = [full, read_only, *[hung] * can_hang()]
for kind in kinds:
    with ExitStack() as mending:
        for it in victims:
            mending.enter_context(kind(it.folder))
        blame(f"with {kind.__name__}", partial(judge, fault=kind.__name__))
    blame(f"after {kind.__name__}", lambda it: ["doesn't catch up"] * lags(it))
    network.say(f"{kind.__name__} is over")

with ExitStack() as mending:
    for it in victims:
        mending.enter_context(kinds[-1](it.folder))
    time.sleep(network.period_s)
    for it in victims:
        processes.send(it.name, signal.SIGTERM)
    poll(lambda: all(processes.has_exited(it.name) for it in victims), STOP_S)
    faults += [f"{it.name} doesn't end on SIGTERM" for it in victims if not processes.has_exited(it.name)]
    operators.start("iota")
    faults += ["iota doesn't start without its votes"] * lags(Victim("iota", "", [], served("iota")))
verdict(faults)
