"""What a user asks of a path's relays."""

from collections.abc import Collection
from dataclasses import dataclass


@dataclass(frozen=True, kw_only=True)
class Wishes:
    """No new guard is drawn for them. Countries and autonomous systems need `Client.set_geography`.

    excluding: the relays that may be no hop, each by id, "192.0.2.1:9001", "192.0.2.0/24", "de" or "AS64500".
    guard_excluding, middle_excluding, exit_excluding: the same for one position.
    exit_country: such as "de".
    distinct_as: keep any two hops out of one autonomous system.
    """

    excluding: Collection[str] = ()
    guard_excluding: Collection[str] = ()
    middle_excluding: Collection[str] = ()
    exit_excluding: Collection[str] = ()
    exit_country: str | None = None
    distinct_as: bool = False

    def __post_init__(self) -> None:
        # An iterator would be spent after the first path, and then exclude nothing.
        for name, value in vars(self).items():
            if name.endswith("excluding"):
                object.__setattr__(self, name, (value,) if isinstance(value, str) else tuple(value))
