"""A trial's record: `trial.jsonl`, the last `network.toml`, and each text in `files/` by its SHA-256."""

import hashlib
import json
import threading
import tomllib
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import TypeVar

from judge.network import read_network

EVENTS_FILE = "trial.jsonl"


@dataclass(frozen=True, kw_only=True)
class Event:
    # A server, a client or a relay's id.
    node: str
    began_ms: int
    ended_ms: int


@dataclass(frozen=True, kw_only=True)
class Fault(Event):
    kind: str


@dataclass(frozen=True, kw_only=True)
class Forgetting(Event):
    """From snapshots of so many disks that a quorum lacks what came later, until the other holders' return."""

    restored_ms: int


@dataclass(frozen=True, kw_only=True)
class Crash(Event):
    """A server ended by itself."""


@dataclass(frozen=True, kw_only=True)
class Stall(Event):
    """No list came, though a quorum was running and had been left alone."""


@dataclass(frozen=True, kw_only=True)
class Answer(Event):
    """A new answer to `GET /v1/document`, or one for the period `asked`. The status is 0 if none came."""

    status: int
    file: str | None
    asked: int | None = None


@dataclass(frozen=True, kw_only=True)
class Holding(Event):
    """The periods that a cache had at the end."""

    periods: list[int]


@dataclass(frozen=True, kw_only=True)
class Traffic(Event):
    """What a cache with a monthly cap gave a reader who never stopped."""

    cap_bytes: int
    sent_bytes: int


@dataclass(frozen=True, kw_only=True)
class Fetch(Event):
    """One run of `fetch`, and the file that it left in `--out`. A killed one has no code."""

    code: int | None
    file: str | None
    digest: str | None = None
    via: str | None = None
    error: str | None = None
    is_cold: bool = False
    resumes: bool = False
    # What was wrong with its line, apart from any lack of datagrams, and any sleep or outage in mid-run.
    trouble: str | None = None
    mishap: str | None = None
    # The servers that its packets reached, if those were watched, and the one that `--from` named.
    seen_by: list[str] | None = None
    only_from: str | None = None


@dataclass(frozen=True, kw_only=True)
class Command(Event):
    """One `relay --once` under a nickname of its own, or a `--leave`. A receipt gives the last two fields."""

    folder: str
    nickname: str | None
    # The number of its signing key, or 0 for the identity key, and of the first that it leaves in force.
    serial: int = 0
    revokes_below: int = 0
    revision: int | None = None
    listed_from: int | None = None


KINDS = {kind.__name__: kind for kind in Event.__subclasses__()}
E = TypeVar("E", bound=Event)


class Recorder:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        (folder / "files").mkdir(parents=True)
        self._log = (folder / EVENTS_FILE).open("w", buffering=1)
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        with self._lock:
            if not self._log.closed:
                self._log.write(json.dumps({"event": type(event).__name__, **asdict(event)}) + "\n")

    def close(self) -> None:
        """Later events are left out."""
        with self._lock:
            self._log.close()

    def keep(self, text: bytes) -> str:
        name = hashlib.sha256(text).hexdigest()
        with self._lock:
            if not (path := self.folder / "files" / name).exists():
                path.write_bytes(text)
        return name


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.network = read_network(folder / "network.toml")
        file = tomllib.loads((folder / "network.toml").read_text())
        self._void = [range(run["first"], run["last"] + 1) for run in file.get("void", [])]
        lines = map(json.loads, (folder / EVENTS_FILE).read_text().splitlines())
        self._events = sorted((KINDS[it.pop("event")](**it) for it in lines), key=lambda it: it.began_ms)

    def all(self, kind: type[E], node: str | None = None) -> list[E]:
        """In the order in which they began."""
        return [it for it in self._events if isinstance(it, kind) and node in (None, it.node)]

    def text(self, file: str) -> bytes:
        return (self.folder / "files" / file).read_bytes()

    def is_void(self, period: int) -> bool:
        return any(period in run for run in self._void)
