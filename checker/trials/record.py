"""A trial's record: its events in `*.jsonl`, the last `network.toml`, and texts in `files/` by SHA-256."""

import hashlib
import json
import threading
import tomllib
from collections import defaultdict
from dataclasses import asdict
from pathlib import Path
from typing import TypeVar, cast

from judge.network import read_network

from .events import ALL, Event, Fault

EVENTS_FILE = "trial.jsonl"
KINDS = {kind.__name__: kind for kind in Event.__subclasses__()}
E = TypeVar("E", bound=Event)


class Recorder:
    """Each process needs one, with a file of its own, since a kill can cut its last line short."""

    def __init__(self, folder: Path, name: str = EVENTS_FILE) -> None:
        self.folder = folder
        (folder / "files").mkdir(parents=True, exist_ok=True)
        self._draft = folder / f".{name}.draft"
        self._log = (folder / name).open("x", buffering=1)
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
                self._draft.write_bytes(text)
                self._draft.replace(path)
        return name


class Record:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.network_text = (folder / "network.toml").read_text()
        self.network = read_network(folder / "network.toml")
        runs = tomllib.loads(self.network_text).get("void", [])
        self._void = [range(run["first"], run["last"] + 1) for run in runs]
        lines = (line for path in sorted(folder.glob("*.jsonl")) for line in path.read_text().split("\n")[:-1])
        events = (KINDS[it.pop("event")](**it) for it in map(json.loads, lines))
        self._events: dict[type[Event], list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda it: it.began_ms):
            self._events[type(event)].append(event)

    def all(self, kind: type[E], node: str | None = None) -> list[E]:
        """In the order in which they began."""
        return [cast(E, it) for it in self._events[kind] if node in (None, it.node)]

    def nodes(self, kind: type[Event]) -> list[str]:
        return sorted({it.node for it in self._events[kind]})

    def faults(self, began_ms: int, ended_ms: int, *nodes: str) -> list[Fault]:
        """Those that concerned any of these nodes at some moment of this time."""
        return [
            it
            for it in self.all(Fault)
            if it.node in (ALL, *nodes) and it.began_ms <= ended_ms and began_ms <= it.ended_ms
        ]

    def has(self, file: str) -> bool:
        return (self.folder / "files" / file).exists()

    def text(self, file: str) -> bytes:
        return (self.folder / "files" / file).read_bytes()

    def is_void(self, period: int) -> bool:
        return any(period in run for run in self._void)
