"""Which honest authorities could reach each other, going by the faults that were caused."""

import math
from collections import defaultdict
from dataclasses import dataclass
from itertools import combinations

from .events import Fault, Started, Vote
from .history import DEAD, History, HistoryError

DOWN = DEAD | {"pause", "full-disk", "silence", "expired-key"}
HARMLESS = frozenset({"flood", "renew-key", "merge-order", "hand-over", "lie", "bad-cache"})
# These count according to their size, or only for some links.
GRADED = frozenset({"throttle", "slow-disk", "clock", "delay", "partition"})
# A link still counts with this share of a period added to it: 250 ms of 60 s.
TOLERATED_DELAY = 1 / 240
# An authority still counts if each sync takes this share of a period: 1.5 s of 60 s.
TOLERATED_SYNC = 1 / 40
# A throttled authority still counts if it can send this much for each entry between cut and deadline.
ROUND_BYTES_PER_ENTRY = 256
# A start is recorded before the process reads its clock: by this much at most, or a skew if that is less.
STARTING_MS = 500
# With all its allowances, a start that is longer than this before a cut is no reason to sit out.
MOST_SIT_OUT_SKEWS = 3
# One that has lost its disk or is new to its seat has this long to fetch what its peers name.
CATCH_UP_SKEWS = 3
# One that has lost its disk or is new to its seat asks a quorum of peers after this long, unless all answer.
RECEIPT_WINDOW_MS = 10_000
# A round has room for a vote this late: a skew for its clock, and one for a hand-over.
LATEST_VOTE_SKEWS = 2


@dataclass
class Loss:
    node: str
    time_ms: float
    # By when it has voted again, or must have caught up.
    end_ms: float


class Availability:
    def __init__(self, history: History, entries: int) -> None:
        self._history = history
        self._network = history.network
        self._needed_bits_per_second = 8000 * ROUND_BYTES_PER_ENTRY * max(entries, 1) / self._network.round_ms
        self._votes: dict[str, list[Vote]] = defaultdict(list)
        # A vote that is sent again from the journal doesn't show that a loss is over.
        self._first_votes: dict[str, list[Vote]] = defaultdict(list)
        for vote in history.all(Vote):
            if all(it.period != vote.period for it in self._votes[vote.node]):
                self._first_votes[vote.node].append(vote)
            self._votes[vote.node].append(vote)
        self._forgetful_starts = [
            start for start in history.all(Started) if start.journal == "lost" or start.disk in ("old", "empty")
        ]
        self._handovers = history.standing_handovers
        if unknown := {f.kind for f in history.all(Fault)} - DOWN - HARMLESS - GRADED:
            raise HistoryError(f"can't tell what these faults excuse: {sorted(unknown)}")
        self._losses = self._find_losses()

    def connected(self, period: int, start_ms: int, end_ms: int, excuse_waits: bool = True) -> set[str]:
        """Those in some quorum of honest authorities that were up and fully linked all this time.

        One that sits out or is lost counts as down, unless `excuse_waits` is false.
        """
        faults = {
            name: self._history.faults(name, start_ms, end_ms) for name in self._history.honest_authorities
        }
        clocks = {name: [0, *self._history.clock_errors(name, start_ms, end_ms)] for name in faults}
        up = [
            name
            for name, own in faults.items()
            if not any(map(self._is_down, own))
            and not (excuse_waits and self.wait_of(name, period, start_ms, end_ms))
            and self._is_seated(name, period, start_ms, end_ms)
        ]
        broken = [
            (a, b)
            for a, b in combinations(up, 2)
            if not self._is_linked(a, faults[a], b, faults[b])
            or max(clocks[a] + clocks[b]) - min(clocks[a] + clocks[b]) > self._network.skew_ms
        ]
        return {name for name in up if is_in_a_quorum(name, set(up), broken, self._network.quorum)}

    def wait_of(self, name: str, period: int, start_ms: int, end_ms: int) -> str | None:
        """Why an authority that is up may still be silent."""
        if self._is_lost(name, period, start_ms, end_ms):
            return "a lost disk"
        return "a reboot" if self._sits_out(name, period, end_ms) else None

    def heals(self, start_ms: int, end_ms: int) -> list[int]:
        """The moments at which a fault or a loss ended."""
        losses = {math.ceil(it.end_ms) for it in self._losses if start_ms < it.end_ms <= end_ms}
        return sorted({*losses, *self._history.fault_ends(start_ms, end_ms)})

    def _is_down(self, fault: Fault) -> bool:
        if fault.kind == "throttle":
            return fault.bits_per_second < self._needed_bits_per_second
        if fault.kind == "slow-disk":
            return fault.by_ms > TOLERATED_SYNC * self._network.period_ms
        return fault.kind in DOWN

    def _sits_out(self, name: str, period: int, end_ms: int) -> bool:
        """Whether it started without its journal when an honest clock could have opened the round."""
        network, history = self._network, self._history
        earliest_ms = network.cut_ms(period) - network.skew_ms - network.grace_ms
        errors = (
            ms for it in history.honest_authorities for ms in history.clock_errors(it, earliest_ms, end_ms)
        )
        earliest_ms -= min(STARTING_MS, network.skew_ms) + min(max([0, *errors]), network.skew_ms)
        earliest_ms = max(earliest_ms, network.cut_ms(period) - MOST_SIT_OUT_SKEWS * network.skew_ms)
        voted_ms = max((vote.time_ms for vote in self._votes[name] if vote.period == period), default=0)
        return any(
            start.node == name and earliest_ms <= start.time_ms <= end_ms and voted_ms < start.time_ms
            for start in self._forgetful_starts
        )

    def _is_lost(self, name: str, period: int, start_ms: int, end_ms: int) -> bool:
        """A vote shows that a loss was over at the start only if it came as soon as any other may."""
        last_ms = start_ms + LATEST_VOTE_SKEWS * self._network.skew_ms
        prompt = (
            vote.time_ms
            for vote in self._first_votes[name]
            if vote.period == period and vote.time_ms <= last_ms
        )
        voted_ms = max(prompt, default=0)
        return any(
            loss.node == name and voted_ms < loss.time_ms <= end_ms and start_ms < loss.end_ms
            for loss in self._losses
        )

    def _find_losses(self) -> list[Loss]:
        """A loss ends beside all the other authorities, or beside a quorum of honest ones that aren't lost."""
        history, network = self._history, self._network
        starts = {h.seat: network.cut_ms(h.starts) for h in self._handovers}
        times = [(s.node, s.time_ms) for s in self._forgetful_starts if s.disk in ("old", "empty")] + [
            (f.node, max(f.time_ms, starts.get(f.node, 0))) for f in history.all(Fault) if f.kind == "take-over"
        ]
        losses = [
            Loss(
                node,
                ms,
                min((it.time_ms for it in self._first_votes[node] if it.time_ms > ms), default=math.inf),
            )
            for node, ms in times
            if node in history.honest_authorities
        ]
        chances = {
            *history.fault_ends(0, history.end_ms),
            *(ms for it in losses for ms in (it.time_ms, it.end_ms)),
        }
        while (now_ms := min(chances, default=math.inf)) < math.inf:
            chances.remove(now_ms)
            all_ms = now_ms + CATCH_UP_SKEWS * network.skew_ms
            quorum_ms = all_ms + RECEIPT_WINDOW_MS
            for loss in (it for it in losses if it.time_ms <= now_ms < it.end_ms):
                lost = {it.node for it in losses if it.time_ms <= quorum_ms and now_ms < it.end_ms}
                if len(self._peers(loss.node, now_ms, all_ms)) == len(network.names) - 1:
                    loss.end_ms = min(loss.end_ms, all_ms)
                elif len(self._peers(loss.node, now_ms, quorum_ms) - lost) >= network.quorum:
                    loss.end_ms = min(loss.end_ms, quorum_ms)
                chances.add(loss.end_ms)
        return losses

    def _peers(self, name: str, start_ms: float, end_ms: float) -> set[str]:
        """The honest authorities that this one could reach from just after the start."""
        faults = {it: self._history.faults(it, start_ms + 1, end_ms) for it in self._history.honest_authorities}
        up = {it for it, own in faults.items() if not any(map(self._is_down, own))}
        return {it for it in up - {name} if name in up and self._is_linked(name, faults[name], it, faults[it])}

    def _is_seated(self, name: str, period: int, start_ms: int, end_ms: int) -> bool:
        """The outgoing authority counts before its hand-over starts, and the newcomer from then on."""
        own = (fault for fault in self._history.all(Fault) if fault.node == name)
        taken_ms = next((fault.time_ms for fault in own if fault.kind == "take-over"), math.inf)
        starts = min((h.starts for h in self._handovers if h.seat == name), default=math.inf)
        return period < starts if end_ms < taken_ms else period >= starts and taken_ms < start_ms

    def _is_linked(self, a: str, of_a: list[Fault], b: str, of_b: list[Fault]) -> bool:
        on_link = [fault for fault in of_a if b in fault.peers] + [fault for fault in of_b if a in fault.peers]
        delay_ms = sum(fault.by_ms for fault in on_link if fault.kind == "delay")
        return (
            all(fault.kind != "partition" for fault in on_link)
            and delay_ms <= TOLERATED_DELAY * self._network.period_ms
        )


def is_in_a_quorum(name: str, group: set[str], broken: list[tuple[str, str]], quorum: int) -> bool:
    """One end of each broken link must go. That makes 1,024 tries at 21 of 31, in place of 44 million."""
    if name not in group or len(group) < quorum:
        return False
    broken = [link for link in broken if group.issuperset(link)]
    return not broken or any(is_in_a_quorum(name, group - {end}, broken, quorum) for end in broken[0])
