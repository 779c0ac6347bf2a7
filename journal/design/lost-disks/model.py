#!/usr/bin/env python3
"""An exhaustive model of lost disks: nine seats, one upload, one document and its child.

Liars stamp, vote, hide what they hold and claim a memory whenever that does harm. Any set of
authorities may be out of reach at any step. Disks are lost any number of times, but only so many
authorities are catching up at once. A lost disk is empty, which is the worst that an old one can be.

A document that lacks an acknowledged upload always has a voter that stamped it, and that may be the
origin. The same six can go on until the certificate expires, so *missed* also means lost for good.

Left out: time and bandwidth, shares, void periods, revocations, and what follows a rival document.
A round is one step. So is catching up, except that one asker may keep the answers of lost peers.
The receipt window is modelled as an order of events: an honest origin's batch has ended before one that
was lost meanwhile may count six peers. A lying origin's batch never ends. A hand-over ends
every batch.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cache
from typing import Literal, NamedTuple

SEATS, QUORUM = 9, 6
READY, RESTARTED, LOST, NEWCOMER = range(4)  # one that is RESTARTED believes that it has its memory
DOCUMENT, CHILD = 1, 2  # 0 is the document's parent. The child makes the document final
GATHERING, STORED, ACKNOWLEDGED = range(3)

Loss = Literal["data", "keys", "snapshot", "seat", "leaver"]


@dataclass(frozen=True, eq=False)
class Design:
    name: str
    stamps: int = 6
    acknowledges_listing: bool = False  # six stamps and a signed document count too
    needs_memory: bool = True  # a peer that knows of its own loss doesn't count
    peers_after_loss: int = 5
    peers_of_newcomer: int = 5
    floor: Literal["none", "final", "newest"] = "none"  # six peers lift only the last kind
    eight_suffice: Literal["if all are lost", "always"] = "always"
    rechecks: bool = False  # a stamp counts only if its signer hasn't restarted since
    waits: bool = (
        False  # one that is lost outwaits the receipt window, unless all eight answer or it is a newcomer
    )
    counts_leaver: bool = False
    forgets_leaver: bool = True  # it counts only in the newcomer's first catching up
    forgets_answers: bool = True  # a lost peer's answer is stale once that peer has caught up


TODAY = Design("today", needs_memory=False)
SIX = Design("6 stamps, 6 peers", peers_after_loss=6, peers_of_newcomer=6)
RECOMMENDED = Design("recommended", 7, floor="newest", rechecks=True)
SEVEN = replace(RECOMMENDED, name="7 stamps, floor", counts_leaver=True)
UNCHECKED = replace(SEVEN, name="7, no rule 8", rechecks=False)
# Relays take six stamps, so a lying origin need gather no seventh.
CHEATED = replace(UNCHECKED, name="7 stamps, floor", stamps=6)
BUILT = replace(SIX, name="6 and 6, as built", waits=True, counts_leaver=True)
HASTY = replace(BUILT, name="  without the wait", waits=False)
LOYAL = replace(BUILT, name="  leaver always counts", forgets_leaver=False)
TRUSTING = replace(BUILT, name="  answers never age", forgets_answers=False)


@dataclass(frozen=True, eq=False)
class Faults:
    name: str
    losses: tuple[Loss, ...]
    at_once: int = 3
    liars: int = 2
    while_stamping: bool = False
    documents: int = CHILD
    origin: Literal["honest", "lying"] = "honest"
    slow_asker: bool = False


class Seat(NamedTuple):
    status: int = READY
    holds: int = 0  # its votes name the upload
    newest: int = 0
    floor: int = 0  # in its key folder
    counted: int = 0  # the origin has its stamp
    is_origin: int = 0  # of a batch that is open
    leaver: tuple[int, ...] = ()  # what its leaver holds and has as newest, if that is still up
    is_slow: int = 0  # it keeps answers
    has_told: int = 0  # it has given the slow asker an answer that names nothing


Seats = tuple[Seat, ...]  # the honest ones, sorted


class State(NamedTuple):
    seats: Seats
    upload: int
    made: int = 0
    shown_from: int = 0  # the first document that shows the upload, or 0


def counts(design: Design, peer: Seat) -> bool:
    return peer.status <= RESTARTED or not design.needs_memory


def may_finish(design: Design, seat: Seat, newest: int, counting: int, heard: int) -> bool:
    if heard == SEATS - 1 and design.eight_suffice == "always":
        return True
    if newest < seat.floor:
        return design.floor == "newest" and counting >= QUORUM
    needed = {RESTARTED: QUORUM - 1, LOST: design.peers_after_loss, NEWCOMER: design.peers_of_newcomer}
    return counting >= needed[seat.status] or (heard == SEATS - 1 and not counting)


@cache
def adopting(design: Design, seat: Seat, newest: int, shown_from: int) -> Seat:
    floors = {"none": 0, "final": max(seat.floor, newest - 1), "newest": newest}
    is_final = 0 < shown_from < newest
    has_told = 0 if design.forgets_answers else seat.has_told
    holds = 0 if is_final else seat.holds
    leaver = () if design.forgets_leaver else seat.leaver
    return Seat(READY, holds, newest, floors[design.floor], seat.counted, seat.is_origin, leaver, 0, has_told)


def catching_up(design: Design, faults: Faults, seat: Seat, peers: Seats, state: State) -> Iterator[Seat]:
    """Of the sets of peers that give the same, only the largest need be tried. Liars can show any document."""
    liars = faults.liars
    is_open = faults.origin == "honest" and any(peer.is_origin for peer in peers)
    must_wait = design.waits and is_open and seat.status == LOST
    if seat.is_slow:
        peers = tuple(Seat(LOST) if peer.has_told else peer for peer in peers)
    for holds in (0, 1):
        for newest in range(state.made + 1):
            heard = [peer for peer in peers if peer.holds <= holds and peer.newest <= newest]
            counting = liars + sum(counts(design, peer) for peer in heard)
            given = seat._replace(holds=int(any(peer.holds for peer in heard)))
            if may_finish(design, seat, newest, 0 if must_wait else counting, liars + len(heard)):
                yield adopting(design, given, newest, state.shown_from)
            if design.counts_leaver and seat.leaver and seat.leaver[1] <= newest:
                heir = given._replace(holds=given.holds | seat.leaver[0], floor=0)
                if may_finish(design, heir, newest, counting + 1, 0):
                    yield adopting(design, heir, newest, state.shown_from)


def losing(design: Design, loss: Loss, seat: Seat, made: int) -> Iterator[Seat]:
    counted = 0 if design.rechecks else seat.counted
    if loss == "data":  # the key folder is kept
        yield Seat(max(seat.status, LOST), 0, 0, seat.floor, counted, leaver=seat.leaver)
    elif loss == "keys":  # the key folder comes from a backup, and the data folder is empty
        yield Seat(max(seat.status, LOST), 0, 0, 0, counted)
    elif loss == "snapshot":  # both folders go back together
        yield Seat(RESTARTED, 0, 0, 0, counted)
    else:  # a hand-over. The period before may have had no document, and the floor is then higher
        is_up = loss == "leaver" and seat.status == READY
        for floor in (made, made + 1) if design.floor == "newest" else (0,):
            yield Seat(NEWCOMER, 0, 0, floor, counted, leaver=(seat.holds, seat.newest) if is_up else ())


def each(seats: Seats) -> Iterator[tuple[Seat, Seats]]:
    for place, seat in enumerate(seats):
        if place == 0 or seat != seats[place - 1]:
            yield seat, seats[:place] + seats[place + 1 :]


def joined(state: State, seat: Seat, peers: Seats) -> State:
    return State(tuple(sorted((seat, *peers))), *state[1:])


def voters(state: State, parent: int) -> list[Seat]:
    return [seat for seat in state.seats if seat.status == READY and seat.newest == parent]


def steps(design: Design, faults: Faults, state: State) -> Iterator[State]:
    """All that can happen, other than a loss."""
    for seat, peers in each(state.seats):
        if seat.status != READY:
            for caught_up in set(catching_up(design, faults, seat, peers, state)):
                rest = tuple(peer._replace(has_told=0) for peer in peers) if seat.is_slow else peers
                yield joined(state, caught_up, rest)
            if faults.slow_asker and seat.status == LOST and not seat.is_slow:
                is_asked = any(peer.is_slow for peer in peers)
                yield joined(state, seat._replace(has_told=1) if is_asked else seat._replace(is_slow=1), peers)
        elif state.upload == GATHERING:
            is_first = (
                faults.while_stamping and faults.origin == "honest" and not any(it.is_origin for it in peers)
            )
            yield joined(state, seat._replace(holds=1, counted=1, is_origin=int(is_first)), peers)
        else:
            for newest in range(seat.newest + 1, state.made + 1):
                yield joined(state, adopting(design, seat, newest, state.shown_from), peers)
    if state.upload == GATHERING:
        stamps = faults.liars + sum(seat.counted for seat in state.seats)
        seats = tuple(sorted(seat._replace(counted=0, is_origin=0) for seat in state.seats))
        if stamps >= design.stamps:
            yield State(seats, ACKNOWLEDGED)
        elif stamps >= QUORUM:
            yield State(seats, STORED)
    elif state.made < faults.documents:
        able, needed = voters(state, state.made), QUORUM - faults.liars
        if len(able) >= needed:
            yield state._replace(made=state.made + 1, shown_from=state.shown_from or state.made + 1)
        if not state.shown_from and sum(not seat.holds for seat in able) >= needed:
            yield state._replace(made=state.made + 1)


def losses(design: Design, faults: Faults, state: State) -> Iterator[State]:
    if state.upload != GATHERING or faults.while_stamping:
        for seat, peers in each(state.seats):
            if sum(peer.status != READY for peer in peers) < faults.at_once:
                for loss in faults.losses:
                    for emptied in losing(design, loss, seat, state.made):
                        emptied, rest = emptied._replace(has_told=seat.has_told), peers
                        if seat.is_origin or emptied.status == NEWCOMER != seat.status:  # the batch is gone
                            emptied = emptied._replace(counted=0)
                            rest = tuple(peer._replace(counted=0, is_origin=0) for peer in peers)
                        if seat.is_slow:
                            rest = tuple(peer._replace(has_told=0) for peer in rest)
                        yield joined(state, emptied, rest)


@cache
def resumes(design: Design, seats: Seats, cached: int = 0) -> bool:
    """Whether six become ready, if these are connected and no others answer. A fallback has `cached`."""
    newest = max(cached, *(seat.newest for seat in seats))
    after = []
    for seat in seats:
        counting = sum(counts(design, peer) for peer in seats) - counts(design, seat)
        if design.counts_leaver and seat.leaver:
            counting, seat = counting + 1, seat._replace(floor=0)
        finishes = seat.status != READY and may_finish(design, seat, newest, counting, len(seats) - 1)
        after.append(Seat(newest=newest) if finishes else seat)
    if sum(seat.status == READY for seat in after) >= QUORUM:
        return True
    return tuple(after) != seats and resumes(design, tuple(sorted(after)))


def harms(design: Design, faults: Faults, state: State) -> Iterator[str]:
    needed = QUORUM - faults.liars
    is_promised = state.upload == ACKNOWLEDGED or (design.acknowledges_listing and state.shown_from)
    for parent in range(state.shown_from or state.made + 1) if is_promised else ():
        if sum(not seat.holds for seat in voters(state, parent)) >= needed:
            yield "missed"
    if state.made == CHILD and len(voters(state, 0)) >= needed:
        yield "undone"
    if any(seat.status != READY for seat in state.seats):  # the liars now fall silent
        seats = tuple(
            sorted(Seat(seat.status, 0, seat.newest, seat.floor, leaver=seat.leaver) for seat in state.seats)
        )
        if not resumes(design, seats):
            yield "stuck"
        if not all(resumes(design, peers) for _, peers in each(seats)):
            yield "late"


HARMS = ("missed", "undone", "late", "stuck")


def explore(design: Design, faults: Faults) -> tuple[dict[str, int], int]:
    """The fewest losses that do each harm, and the number of states."""
    layer = [State((Seat(),) * (SEATS - faults.liars), GATHERING)]
    seen, lost = set(layer), 0
    fewest: dict[str, int] = {}
    while layer and len(fewest) < len(HARMS):
        for state in layer:  # it grows meanwhile
            for harm in harms(design, faults, state):
                fewest.setdefault(harm, lost)
            new = set(steps(design, faults, state)) - seen
            seen |= new
            layer += new
        layer = list({after for state in layer for after in losses(design, faults, state)} - seen)
        seen.update(layer)
        lost += 1
    return fewest, len(seen)


def print_searches() -> None:
    print("The fewest losses that do each harm, beside two liars. A dash means that no number does.")
    print("  missed: a document lacks an acknowledged upload      undone: a final document is passed over")
    print("  late:   six honest ones wait for a seventh           stuck:  all seven honest ones wait for ever")
    print(f"\n{'':46}{'':22}" + "".join(f"{word:>8}" for word in (*HARMS, "states")))
    both = (BUILT, SEVEN)
    stamping = Faults("the same, also while stamps are gathered", ("data",), while_stamping=True, documents=0)
    for faults, designs in (
        (Faults("data folders, one at a time", ("data",), 1), (TODAY, *both)),
        (Faults("data folders, three at once", ("data",)), (TODAY, *both)),
        (stamping, (BUILT, HASTY, SEVEN, UNCHECKED)),
        (replace(stamping, name="the same, and the origin lies", origin="lying"), (BUILT, CHEATED)),
        (
            Faults("the origin lies, and losses come afterwards", ("data",), documents=0, origin="lying"),
            (BUILT, CHEATED),
        ),
        (
            Faults("two at once, and one asks slowly", ("data",), 2, documents=0, slow_asker=True),
            (BUILT, TRUSTING),
        ),
        (Faults("data lost, keys from a backup, three at once", ("keys",)), both),
        (Faults("whole-disk snapshots, one at a time", ("snapshot",), 1), both),
        (Faults("hand-overs, the leaver gone", ("seat",), 1), (TODAY, *both)),
        (Faults("hand-overs, the leaver up", ("leaver",), 1), both),
        (Faults("hand-overs and data folders, three at once", ("seat", "leaver", "data")), (BUILT,)),
        (replace(stamping, losses=("seat", "leaver", "data"), at_once=2), (BUILT, LOYAL)),
    ):
        for place, design in enumerate(designs):
            fewest, states = explore(design, faults)
            cells = "".join(f"{fewest.get(harm, '-'):>8}" for harm in HARMS)
            print(f"{'' if place else faults.name:46}{design.name:22}{cells}{states:8}", flush=True)


def print_limits() -> None:
    print("\nThe fewest lost at once for an upload to be missed, with 0, 1 and 2 liars")
    cases: tuple[tuple[Design, Loss], ...] = (
        (TODAY, "data"),
        *((design, loss) for design in (BUILT, SEVEN) for loss in ("data", "snapshot")),
    )
    for design, loss in cases:
        row = []
        for liars in range(3):
            tries = (Faults("", (loss,), at_once, liars, documents=0) for at_once in range(1, SEATS + 1))
            row.append(next(it.at_once for it in tries if "missed" in explore(design, it)[0]))
        print(f"  {design.name:20}{loss:10}{row}")


def print_events() -> None:
    designs = (TODAY, BUILT, SEVEN)
    print(f"\n{'Does the list go on? Nobody lies.':58}" + "".join(f"{it.name:>19}" for it in designs))
    for name, mix, cached in (
        ("all restart, or upgrade with no marker; three down", "rrrrrr", 0),
        ("founding, no marker taken for a memory; three down", "ssssss", 0),
        ("founding, no marker taken for a loss; one down", "eeeeeeee", 0),
        ("one whole-disk restore; three down", "s.....", 0),
        ("one data folder lost; three down", "w.....", 0),
        ("a newcomer whose leaver is gone; three down", "n.....", 0),
        ("a newcomer whose leaver is up; three down", "l.....", 0),
        ("one data folder lost; two down", "w......", 0),
        ("two data folders lost; two down", "ww.....", 0),
        ("two data folders lost; three down", "ww....", 0),
        ("three data folders lost; two down", "www....", 0),
        ("five data folders lost; all are up", "wwwww....", 0),
        ("nine lost, a fallback has the list; all are up", "w" * 9, CHILD),
        ("nine lost, no fallback has it; all are up", "w" * 9, 0),
        ("nine lost, a fallback has the list; one down", "w" * 8, CHILD),
    ):
        cells = ""
        for design in designs:
            well = adopting(design, Seat(), CHILD, 0)
            kinds = {".": well, "r": well._replace(status=RESTARTED), "s": Seat(RESTARTED), "e": Seat(LOST)}
            kinds |= {
                "w": next(losing(design, "data", well, CHILD)),
                "l": next(losing(design, "leaver", well, CHILD)),
                "n": next(losing(design, "seat", well, CHILD)),
            }
            cells += (
                f"{'yes' if resumes(design, tuple(sorted(kinds[it] for it in mix)), cached) else 'WAITS':>19}"
            )
        print(f"  {name:56}{cells}")
    cells = "".join(f"{'yes' if it.stamps == QUORUM else 'NONE':>19}" for it in designs)
    print(f"  {'receipts with three down':56}{cells}")


if __name__ == "__main__":
    print_searches()
    print_limits()
    print_events()
