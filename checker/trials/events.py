"""What a trial records."""

from dataclasses import dataclass, field
from typing import Any

ALL = "all"


@dataclass(frozen=True, kw_only=True)
class Event:
    # A server, a client or a relay's id.
    node: str
    began_ms: int
    ended_ms: int


@dataclass(frozen=True, kw_only=True)
class Fault(Event):
    """It concerns everyone if its node is `ALL`."""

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
    wants_map: bool = False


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


@dataclass(frozen=True, kw_only=True)
class Retirement(Event):
    """A `relay --retire` that got a receipt."""

    listed_from: int


@dataclass(frozen=True, kw_only=True)
class Stop(Event):
    """How a program ended on SIGTERM. One that had to be killed has no code."""

    code: int | None


@dataclass(frozen=True, kw_only=True)
class Setting(Event):
    """An operator wrote `param NAME`, `fallback URL`, `bad-exit ID` or `reject ID`. Zero takes it out."""

    name: str
    value: int


@dataclass(frozen=True, kw_only=True)
class Section(Event):
    """What a relay host's files say of one relay from now on. One that was taken out has no address."""

    host: str
    address: str | None
    nickname: str
    key: str
    policy: str


@dataclass(frozen=True, kw_only=True)
class Run(Event):
    """Any other command, with its JSON. `given` has what the judge must know of its input."""

    what: str
    code: int | None
    said: dict[str, Any]
    given: dict[str, Any] = field(default_factory=dict)


@dataclass(frozen=True, kw_only=True)
class Request(Event):
    """Any other `GET` that was answered. Headers are in lower case."""

    path: str
    status: int
    file: str
    sent: dict[str, str] = field(default_factory=dict)
    headers: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True, kw_only=True)
class View(Event):
    """The text that an app's library gave, or that was in the `--out` of `follow`."""

    file: str | None
    wants_map: bool = False
    is_dormant: bool = False
    is_out_file: bool = False
    splits: int = 0
    # By address. No relays are responsible if the library refused to name them.
    guards: list[str] = field(default_factory=list)
    responsible: list[str] | None = None


@dataclass(frozen=True, kw_only=True)
class Circuit(Event):
    """A path that an app asked for, under the list of this digest. It has no hops if it was refused."""

    digest: str
    port: int
    is_stable: bool
    # Addresses and ranges, by position.
    excluded: list[list[str]]
    hops: list[str]
    first_guard: str | None


@dataclass(frozen=True, kw_only=True)
class Handshake(Event):
    """An app showed its library the proof that the agent at `prover` had written, or found none there."""

    digest: str
    address: str
    prover: str
    has_proof: bool
    # The id and onion key that the library then gave.
    keys: list[str] | None


@dataclass(frozen=True, kw_only=True)
class Waking(Event):
    """One `refresh_within`, and the periods of the usable lists before and after it."""

    limit_ms: int
    before: int | None
    after: int | None
    is_dormant: bool


@dataclass(frozen=True, kw_only=True)
class Connection(Event):
    """A library asked its app's router for this address. On an errand it named guards for that."""

    server: str
    guards: list[str]
    # Whether it would also have named guards for an address that is no directory server's.
    serves_strangers: bool = False
    # For how long the library had been dormant.
    dormant_ms: int = 0
