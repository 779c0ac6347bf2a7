#!/usr/bin/env python3
"""Small exhaustive models of what chain_model.py leaves out. Each has the proposal's rule and a repair.
None has time, keys or PBFT's messages. Usage: attacks.py [lost] [reset] [size] [migration]"""

import itertools
import sys
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import TypeVar

from chain_model import GENESIS, SWAP, Model, State, subsets

S = TypeVar("S", bound=Hashable)
Chain = tuple[tuple[int, int], ...]
Signer = tuple[int, Chain]
Eras = tuple[int, tuple[Signer, ...], tuple[Chain, ...], tuple[tuple[int, Chain, bool], ...]]


def search(
    first: S,
    moves: Callable[[S], Iterable[tuple[str, S]]],
    faults: Callable[[S], Iterable[str]],
    stop_at: int = 99,
) -> str:
    came: dict[S, tuple[S, str] | None] = {first: None}
    found: dict[str, S] = {}
    queue = deque([first])
    while queue and len(found) < stop_at:
        state = queue.popleft()
        for label, new in moves(state):
            if new not in came:
                came[new] = state, label
                queue.append(new)
                for fault in faults(new):
                    found.setdefault(fault, new)

    def trace(state: S) -> str:
        steps = []
        while step := came[state]:
            state, label = step
            steps.append(label)
        return "; ".join(
            k + (f" x{n}" if (n := len(list(g))) > 1 else "") for k, g in itertools.groupby(steps[::-1])
        )

    return "".join(f"\n    {k}: {trace(v)}" for k, v in found.items()) or f" no fault in {len(came)} states"


def lost() -> None:
    """Rule 7. The open round has no document, liars are silent, and cuts pass for ever."""

    def publishes(sound: int, lost: int, rule: str) -> bool:
        while lost:
            lost_peers = 0 if rule == "proposal" else lost - 1  # A lost peer never votes.
            if sound < 6 and sound + lost_peers < 8:
                break
            sound, lost = sound + 1, lost - 1
        return sound >= 6

    worse = [
        (s, l)
        for s in range(10)
        for l in range(10 - s)
        if publishes(s, l, "today") and not publishes(s, l, "proposal")
    ]
    print("rule 7: (sound, lost) that publish today, and never under the proposal:", worse)


def reset() -> None:
    """Seven honest and two liars. Four honest of one era make a final document, on that era's newest.
    A document is the tuple of its chain's (reset, period). Periods 3 and 4 may be signed ahead of time.
    Operators draft on the newest document that they see, and either go ahead or give the draft up."""
    for title, drafts, repair in [
        ("the proposal, one draft", 1, False),
        ("the proposal, two drafts", 2, False),
        ("repaired", 2, True),
    ]:

        def moves(state: Eras, drafts: int = drafts, repair: bool = repair) -> Iterator[tuple[str, Eras]]:
            # A node is (its reset, the last that it signed). A reset is (era, base, wanted).
            now, nodes, docs, resets = state

            def put(pairs: Iterable[tuple[int, Signer]]) -> tuple[Signer, ...]:
                changes = dict(pairs)
                return tuple(sorted(changes.get(i, n) for i, n in enumerate(nodes)))

            if now < 4:
                yield "cut", (now + 1, nodes, docs, resets)
            for r, (era, base, wanted) in enumerate(resets):
                head = max((d for d in docs if d[-1][0] == r), key=len, default=base)
                for p in {now} | ({3, 4} if r == 0 and now == 1 else set()):
                    if p in [q for _, q in head] or head != base and p <= head[-1][1]:
                        continue
                    doc = head + ((r, p),)
                    for four in subsets(
                        nodes,
                        [i for i, n in enumerate(nodes) if n[0] == r and p not in [q for _, q in n[1][-1:]]],
                    ):
                        if len(four) == 4:
                            yield (
                                f"R{r} signs {p}",
                                (now, put((i, (r, doc)) for i in four), docs + (doc,), resets),
                            )
                for i in {n: i for i, n in enumerate(nodes)}.values():
                    own, signed = nodes[i]
                    if era > resets[own][0] and (not repair or wanted and base[: len(signed)] == signed):
                        yield f"one takes R{r}", (now, put([(i, (r, signed))]), docs, resets)
            if len(resets) <= drafts:
                for seen in {docs, docs[:-1]}:  # Liars may hide the last.
                    base = seen[-1] if seen else ()
                    era = len(resets) if repair else 1 + (resets[base[-1][0]][0] if base else 0)
                    for wanted in (True, False):
                        label = f"R{len(resets)} drafted on {[p for _, p in base]}" + (
                            "" if wanted else " and given up"
                        )
                        yield label, (now, nodes, docs, resets + ((era, base, wanted),))

        def faults(state: Eras) -> Iterator[str]:
            _, nodes, docs, resets = state
            for old in docs[:-1]:
                new = docs[-1]
                if old[-1][1] == new[-1][1]:
                    yield "TWO LISTS"
                elif new[: len(old)] != old:
                    yield "FINAL UNDONE" + ("" if resets[new[-1][0]][2] else " BY A DRAFT THAT WAS GIVEN UP")
            top = max(resets[n[0]][0] for n in nodes)
            if all(sum(n[0] == r or resets[n[0]][0] < top for n in nodes) < 6 for r in range(len(resets))):
                yield "DIVIDED"

        first: Eras = (1, ((0, ()),) * 7, (), ((0, (), True),))
        print(f"reset, {title}:" + search(first, moves, faults, drafts + 2), flush=True)


def size() -> None:
    """Seats 0 to 8 are the old committee, and six honest ones are up. Liars are silent."""
    for title, new, quorum in [
        ("9 to 7", range(7), 5),
        ("9 to 12", range(12), 8),
        ("one seat", range(1, 10), 6),
    ]:
        coming = [s for s in new if s > 8]
        for absent in range(len(coming) + 1):
            cases = list(itertools.combinations(range(9), 3))
            stuck = sum(len(set(new) - set(bad) - set(coming[:absent])) < quorum for bad in cases)
            print(
                f"{title}, {absent} newcomers down: no quorum for {stuck} of {len(cases)} places of the three bad seats"
            )
    # Seat 0 was down at the change. It returns after the leavers 7 and 8 have stopped, beside silent liars 1 and 2.
    print(
        "9 to 7: a member that returns finds",
        len(set(range(9)) - {7, 8} - {1, 2}),
        "of the old committee, itself included, and needs 6",
    )


def migration() -> None:
    """Release 0.4 left period 1's document hidden. Four honest signed it, and have no lock."""
    hidden = (GENESIS, 1, 0)
    SIGNED = 9  # Marks those four in a node's group.

    def faults(state: State) -> Iterator[str]:
        for a, b in itertools.combinations(state[3], 2):
            if a[1] == b[1] and a[0][2] != b[0][2]:
                yield "TWO COMMITTEES IN ONE PERIOD"
        if any(d != hidden and d[0] == GENESIS for d in state[3]):
            yield "FORK"

    for title, repair in [("the proposal", False), ("no vote on a parent older than `signed`", True)]:
        model = Model({(0,): 1, (0, 1): 2, (0, 1, SIGNED): 4, (1,): 1} if repair else SWAP, [6, 6], 3)
        _, nodes, *_ = model.start()
        if repair:  # Such a node acts only once it has that document, or a later one.
            nodes = tuple(sorted((g, hidden if SIGNED in g else h, l) for g, h, l in nodes))
        first: State = (2, nodes, frozenset(), frozenset([GENESIS, hidden]), (), 0, 0)
        print(f"migration, {title}:" + search(first, model.moves, faults, 2), flush=True)


for part in sys.argv[1:] or ["lost", "size", "migration", "reset"]:
    globals()[part]()
