"""The events of lab/history.md that the checks read. Each class has its event's field names."""

from dataclasses import dataclass, field
from typing import Any


@dataclass(slots=True)
class Event:
    time_ms: int
    node: str


@dataclass(slots=True)
class Signature(Event):
    period: int
    digest: str
    line: str


@dataclass(slots=True)
class Vote(Event):
    period: int


@dataclass(slots=True)
class Decided(Event):
    period: int
    view: int


@dataclass(slots=True)
class Acknowledged(Event):
    batch: str
    listed_from: int
    voted: int


@dataclass(slots=True)
class Accused(Event):
    authority: str


@dataclass(slots=True)
class Served(Event):
    period: int
    digest: str
    signatures: str
    file: str


@dataclass(slots=True)
class InUse(Event):
    period: int | None
    file: str | None


@dataclass(slots=True)
class Receipt(Event):
    relay: str
    revision: int
    origin: str
    batch: str
    listed_from: int


@dataclass(slots=True)
class BadUpload(Event):
    kind: str
    origin: str
    accepted: bool


@dataclass(slots=True)
class Refreshes(Event):
    source: str | None
    period: int
    file: str
    via: str
    count: int
    # Only for a map, whose `file` is the digest of the list's body.
    parts: list[str] | None = None


@dataclass(slots=True)
class Running(Event):
    clock_offset_ms: int


@dataclass(slots=True)
class Wave(Event):
    period: int
    record: dict[str, Any]


@dataclass(slots=True)
class Use(Event):
    period: int
    clock_ms: int
    held: str
    used: bool
    cause: str | None


@dataclass(slots=True)
class Fault(Event):
    id: int
    kind: str
    peers: list[str] = field(default_factory=list)
    by_ms: int = 0
    bits_per_second: int = 0
    status: object = None
    how: str = ""
    version: int = 0
    revoke: bool = False
    seat: str = ""
    starts: int = 0
    epoch: int = 0


@dataclass(slots=True)
class Recovered(Event):
    id: int


@dataclass(slots=True)
class Started(Event):
    journal: str
    disk: str


@dataclass(slots=True)
class Finished(Event):
    pass


KINDS: dict[str, type[Event]] = {
    "signature": Signature,
    "vote": Vote,
    "decided": Decided,
    "acknowledged": Acknowledged,
    "accused": Accused,
    "served": Served,
    "in-use": InUse,
    "receipt": Receipt,
    "bad-upload": BadUpload,
    "refreshes": Refreshes,
    "running": Running,
    "wave": Wave,
    "use": Use,
    "fault": Fault,
    "recovered": Recovered,
    "started": Started,
    "finished": Finished,
}
