"""What the client gives. Ids and keys are spelled as in the document, in base64 without padding."""

from dataclasses import dataclass, field
from typing import Literal


@dataclass(slots=True)
class WrongClock:
    """What to add to the client's clock. Set a clock by it only if the authorities have `settled` it."""

    offset_ms: int
    settled: bool


@dataclass(slots=True)
class Split:
    """A list that the client held while servers held another of the same period."""

    period: int
    digest: str
    confirmed: bool


@dataclass(slots=True)
class Status:
    """The list in use, if any, the download under way, and what went wrong in the last."""

    period: int | None
    digest: str | None
    stale: bool | None
    proves_keys: bool
    upgrade_advice: str | None
    received_bytes: int
    total_bytes: int | None
    dormant: bool
    error: str | None
    unsaved: str | None
    clock: WrongClock | None
    splits: list[Split]


@dataclass(slots=True)
class Refresh:
    """What a refresh did."""

    period: int
    via: Literal["delta", "snapshot", "unchanged"]
    source: str | None
    wire_bytes: int
    faults: list[str]


@dataclass(slots=True)
class Relay:
    """Where relays prove their keys it has none, and its `id` holds only for this list."""

    id: str
    onion_key: str | None
    addresses: tuple[str, ...]
    flags: tuple[str, ...]
    weight: int
    version: str
    policy: str
    family: str | None
    capabilities: tuple[str, ...]
    second_key: str | None


@dataclass(slots=True)
class Hop:
    """If it `needs_proof`, only `Client.keys` gives its true id and its keys."""

    id: str
    onion_key: str | None
    addresses: tuple[str, ...]
    capabilities: tuple[str, ...]
    period: int
    needs_proof: bool
    target: str = field(repr=False)


@dataclass(slots=True)
class ErrandGuard:
    """A guard that may connect to a directory server for the client. Where relays prove their keys, it has none."""

    addresses: list[str]
    period: int
    onion_key: str | None


@dataclass(slots=True)
class Path:
    """Three relays of different families and subnets."""

    guard: Hop
    middle: Hop
    exit: Hop


@dataclass(slots=True)
class Keys:
    """What a hop must authenticate with."""

    id: str
    onion_key: str
    second_key: str | None


@dataclass(slots=True)
class Details:
    """What the annex says of a relay."""

    id: str
    nickname: str
    identity_key: str
    contact: str | None
    bandwidth: int


@dataclass(slots=True)
class SharedRandom:
    """The value of the list of this period. Unless it was `drawn`, it may have been known or steered."""

    period: int
    value: str
    drawn: bool
