"""Reads the folder that lab/history.md describes."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, fields
from functools import cached_property
from pathlib import Path
from typing import TypeVar, cast

from .events import KINDS, Event, Fault, Recovered, Started
from .network import Network, read_network

E = TypeVar("E", bound=Event)

# Faults during which the node has no process.
DEAD = frozenset({"kill", "reboot", "old-disk", "empty-disk", "take-over", "power", "crash"})


class HistoryError(Exception):
    """The history can't be read, or contradicts itself."""


@dataclass(frozen=True)
class Outage:
    """A fault, with its end."""

    fault: Fault
    end_ms: float

    def overlaps(self, start_ms: float, end_ms: float) -> bool:
        return self.fault.time_ms <= end_ms and start_ms < self.end_ms


@dataclass
class History:
    folder: Path
    network: Network
    periods: list[int]
    caches: list[str]
    fallbacks: list[str]
    loopback: bool
    end_ms: int
    # How many events of each kind the lab says that it wrote.
    written: dict[str, int]
    liars: frozenset[str]
    bad_caches: frozenset[str]
    events: dict[type[Event], list[Event]]

    def all(self, kind: type[E]) -> list[E]:
        """The events of one kind, in order of time."""
        return cast(list[E], self.events.get(kind, []))

    def is_honest(self, node: str) -> bool:
        return node not in self.liars and node not in self.bad_caches

    @cached_property
    def honest_authorities(self) -> list[str]:
        return [name for name in self.network.names if self.is_honest(name)]

    @cached_property
    def standing_handovers(self) -> list[Fault]:
        """For each epoch, the first installation of the hand-over that was installed last."""
        standing: dict[int, Fault] = {}
        for fault in self.all(Fault):
            before = standing.get(fault.epoch)
            if fault.kind == "hand-over" and not (
                before and (before.seat, before.starts) == (fault.seat, fault.starts)
            ):
                standing[fault.epoch] = fault
        return list(standing.values())

    @cached_property
    def _outages(self) -> dict[str, list[Outage]]:
        ends = defaultdict(list)
        for recovered in self.all(Recovered):
            ends[recovered.node, recovered.id].append(recovered.time_ms)
        outages = defaultdict(list)
        for fault in self.all(Fault):
            later = (end for end in ends[fault.node, fault.id] if end >= fault.time_ms)
            end_ms = next(later, math.inf)
            if fault.kind == "pause" or fault.kind in DEAD:
                # A new process is neither frozen nor dead, even if a power loss kept that off the record.
                starts = (s.time_ms for s in self.all(Started) if s.node == fault.node)
                end_ms = min([end_ms, *(start for start in starts if start > fault.time_ms)])
            outages[fault.node].append(Outage(fault, end_ms))
        return outages

    def faults(self, node: str, start_ms: float, end_ms: float) -> list[Fault]:
        """The faults that a node had at any moment of this time."""
        return [outage.fault for outage in self._outages[node] if outage.overlaps(start_ms, end_ms)]

    def clock_errors(self, node: str, start_ms: float, end_ms: float) -> list[int]:
        """The offsets that a node may have gone by. It ignores a jump that no authority started with."""
        return [
            fault.by_ms
            for fault in self.faults(node, start_ms, end_ms)
            if fault.kind == "clock" and self._is_believed(fault)
        ]

    def _is_believed(self, jump: Fault) -> bool:
        skew_ms = self.network.skew_ms
        return any(
            fault.kind == "clock" and abs(fault.by_ms - jump.by_ms) <= 2 * skew_ms
            for start in self.all(Started)
            if start.node in self.network.names
            for fault in self.faults(start.node, start.time_ms, start.time_ms + skew_ms)
        )

    def fault_ends(self, start_ms: int, end_ms: int) -> list[int]:
        ends = {outage.end_ms for outages in self._outages.values() for outage in outages}
        return sorted(int(end) for end in ends if start_ms < end <= end_ms)

    def body(self, digest: str) -> bytes:
        try:
            return (self.folder / "bodies" / Path(digest).name).read_bytes()
        except OSError as error:
            raise HistoryError(f"a served body is missing: {error}") from error


def read_history(folder: Path) -> History:
    try:
        run = json.loads((folder / "run.json").read_text(encoding="utf-8-sig"))
        if run["version"] != 1:
            raise HistoryError(f"run.json has version {run['version']}, and only 1 is known")
        network = read_network(folder / "network.toml")
        # The lab shares the product's code for the schedule, so its times are not taken on trust.
        for due in run["periods"]:
            period = due["period"]
            expected = (network.cut_ms(period), network.deadline_ms(period), network.valid_after_ms(period))
            recorded = (due["cut_ms"], due["deadline_ms"], due["valid_after_ms"])
            if any(abs(a - b) > 1 for a, b in zip(expected, recorded, strict=True)):
                raise HistoryError(
                    f"run.json has {recorded} for period {period}, and the rules give {expected}"
                )
        return History(
            folder=folder,
            network=network,
            periods=[due["period"] for due in run["periods"]],
            caches=run["caches"],
            fallbacks=run["fallbacks"],
            loopback=run["loopback"],
            end_ms=run["end_ms"],
            written=run["events"],
            liars=frozenset(run["liars"]),
            bad_caches=frozenset(run["bad_caches"]),
            events=read_events(folder / "events.jsonl"),
        )
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise HistoryError(f"can't read {folder}: {type(error).__name__}: {error}") from error


def read_events(path: Path) -> dict[type[Event], list[Event]]:
    names = {kind: [field.name for field in fields(kind)] for kind in KINDS.values()}
    events: dict[type[Event], list[Event]] = defaultdict(list)
    with path.open(encoding="utf-8-sig") as lines:
        for number, line in enumerate(lines, 1):
            try:
                values = json.loads(line)
                if kind := KINDS.get(values["event"]):
                    events[kind].append(kind(**{name: values[name] for name in names[kind] if name in values}))
            except (ValueError, KeyError, TypeError) as error:
                raise HistoryError(f"{path}, line {number}: {type(error).__name__}: {error}") from error
    for of_kind in events.values():
        of_kind.sort(key=lambda event: event.time_ms)
    return events
