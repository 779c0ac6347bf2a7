#!/usr/bin/env python3
"""Exhaustive model of the proposed chain: today's round, plus a lock and a seal.

The round (PBFT) is a black box: one period and one parent give at most one
decision, and it is the merge of a quorum's votes. Liars vote, report and seal
anything that they can prove. The adversary chooses every set of voters, who
sees a decision, who sees a final document, and when disks fail. Periods are
played in turn, which is sound because no authority acts in a period after it
has entered a later one. There is no time, no body, no upload and no key.

A document is (parent, period, committee of its child). A lock is (period of
the decision, document). A node is (group, head, lock).
"""

import itertools
import sys
import time
from collections import Counter, deque
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import Any

# The parent of the first document is the empty tuple.
Document = tuple[Any, ...]
Group = tuple[int, ...]
Lock = tuple[int, Document]
Node = tuple[Group, Document, Lock]
State = tuple[
    int, tuple[Node, ...], frozenset[Lock], frozenset[Document], tuple[tuple[Lock, int], ...], int, int
]

GENESIS: Document = ((), 0, 0)
NO_LOCK: Lock = (0, ())


def subsets(nodes: Sequence[Hashable], indices: Iterable[int]) -> Iterator[list[int]]:
    """Every subset of the indices, up to nodes that are alike."""
    alike: dict[Hashable, list[int]] = {}
    for i in indices:
        alike.setdefault(nodes[i], []).append(i)
    for counts in itertools.product(*(range(len(v) + 1) for v in alike.values())):
        yield [i for v, c in zip(alike.values(), counts) for i in v[:c]]


def descends(a: Document, b: Document) -> bool:
    while a and a != b:
        a = a[0]
    return a == b


def sits(group: Group, parent: Document) -> bool:
    """A negative number in a group is the period of a loss that only the old committee made up for."""
    if parent[2] not in group:
        return False
    change = parent
    while change[2] and change[0][2]:
        change = change[0]
    return bool(parent[2] == 0 or change[1] >= -min(group))


class Model:
    def __init__(
        self,
        groups: dict[Group, int],
        quorums: list[int],
        periods: int,
        liars: int = 2,
        wipes: int = 0,
        snapshots: int = 0,
        off: str = "",
    ) -> None:
        # groups: how many honest nodes sit in the committees (0,), (0, 1) and (1,)
        self.groups, self.periods, self.off = groups, periods, off
        self.quorums, self.need = quorums, [q - liars for q in quorums]
        self.wipes, self.snapshots = wipes, snapshots

    def start(self) -> State:
        nodes = tuple(sorted((g, GENESIS, NO_LOCK) for g, n in self.groups.items() for _ in range(n)))
        # period, nodes, decisions, final documents, honest seals, faults left
        return (1, nodes, frozenset(), frozenset([GENESIS]), (), self.wipes, self.snapshots)

    def moves(self, state: State) -> Iterator[tuple[str, State]]:
        p, nodes, decided, final, seals, wipes, snaps = state

        def put(changes: list[tuple[int, Node]], **kw: Any) -> State:
            new = list(nodes)
            for i, node in changes:
                new[i] = node
            s: dict[str, Any] = {
                "p": p,
                "decided": decided,
                "final": final,
                "seals": seals,
                "wipes": wipes,
                "snaps": snaps,
                **kw,
            }
            return (s["p"], tuple(sorted(new)), s["decided"], s["final"], s["seals"], s["wipes"], s["snaps"])

        kinds = {n: i for i, n in enumerate(nodes)}.values()
        pooled = self.off == "seal-names-period"
        if p < self.periods:
            yield "cut", put([], p=p + 1, seals=seals if pooled else ())
        # A quorum votes on a parent, and the round decides their merge.
        parents = final | {d for _, d in decided} if self.off == "parent-is-final" else final
        for parent in parents:
            if parent[1] >= p or any(b == p and d[0] == parent for b, d in decided):
                continue
            c = parent[2]
            able = [
                i for i, n in enumerate(nodes) if sits(n[0], parent) and (n[1] == parent or n[1][1] < parent[1])
            ]
            for voters in subsets(nodes, able):
                if len(voters) != self.need[c]:
                    continue  # More honest voters add only locks that a liar could show.
                moved = [(i, (nodes[i][0], parent, NO_LOCK)) for i in voters if nodes[i][1] != parent]
                locks = [nodes[i][2] for i in voters if nodes[i][1] == parent] or [NO_LOCK]
                if self.off == "latest-lock":
                    least = min([l for l in locks if l != NO_LOCK] or [NO_LOCK])
                else:
                    least = NO_LOCK if self.off == "lock" else max(locks)
                values = {d for b, d in decided if d[0] == parent and b >= least[0]}
                if least == NO_LOCK:
                    values |= {(parent, p, k) for k in range(c, len(self.need))}
                for d in values:
                    yield f"decide {name(d)}", put(moved, decided=decided | {(p, d)})
        # A node stores a decision of the open period as its lock, and seals it.
        for b, d in decided:
            if b != p and self.off != "no-late-seal":
                continue
            key = (0 if pooled else b, d)
            for i in kinds:
                group, head, lock = nodes[i]
                if not sits(group, d[0]) or not (head == d[0] or head[1] < d[0][1]):
                    continue
                if head == d[0] and lock[0] >= b or d in final:
                    continue
                count = Counter(dict(seals))
                count[key] += not (pooled and lock[1] == d)
                done = count[key] >= self.need[d[0][2]]
                if done:
                    del count[key]
                yield (
                    f"seal {name(d)}",
                    put(
                        [(i, (group, d[0], (b, d)))],
                        seals=tuple(sorted(count.items())),
                        final=final | {d} if done else final,
                    ),
                )
        for i in kinds:
            group = nodes[i][0]
            # The whole disk goes back, and nobody notices. It sits out the open period.
            if snaps and p < self.periods:
                yield "snapshot, cut", put([(i, (group, GENESIS, NO_LOCK))], snaps=snaps - 1, p=p + 1, seals=())
            if min(group) < 0:  # It learns of the new committee, and asks six of that one too.
                for peers in filter(None, subsets(nodes, [j for j in range(len(nodes)) if j != i])):
                    for known in (d for d in final if d[2] == 1):
                        if len(peers) == self.need[1] and all(sits(nodes[j][0], known) for j in peers):
                            shown = [nodes[j][1:] for j in peers + [i]] + [(known, NO_LOCK)]
                            head, lock = max(shown, key=lambda x: (x[0][1], x[1][0]))
                            yield "ask again", put([(i, (group[:-1], head, lock))])
            if wipes:  # A noticed loss. It takes the newest head and lock from its peers.
                at_once = self.off == "answers-after-the-round"
                if not at_once and p == self.periods:
                    continue
                for peers in filter(None, subsets(nodes, [j for j in range(len(nodes)) if j != i])):
                    head, lock = max(
                        ((nodes[j][1], nodes[j][2]) for j in peers), key=lambda x: (x[0][1], x[1][0])
                    )
                    c = head[2]  # The peers are a quorum of the committee that the newest head names.
                    if len(peers) == self.need[c] - (self.off == "six-peers") and all(
                        sits(nodes[j][0], head) for j in peers
                    ):
                        seats = tuple(k for k in group if k >= 0)
                        if c == 0 and 1 in seats and self.off != "lost-in-each-committee":
                            seats += (-p,)
                        change = [(i, (seats, head, lock))]
                        yield (
                            ("wipe", put(change, wipes=wipes - 1))
                            if at_once
                            else ("wipe, cut", put(change, wipes=wipes - 1, p=p + 1, seals=()))
                        )

    def agreements_needed(self, state: State) -> int:
        """The most agreements that any quorum of honest nodes needs for the next period's list."""
        _, nodes, decided, *_ = state
        most = 0
        for six in subsets(nodes, range(len(nodes))):
            if len(six) == self.quorums[0]:
                head = max((nodes[i][1] for i in six), key=lambda d: d[1])

                def depth(h: Document) -> int:  # Liars may show any decision that was ever made on this parent.
                    return 1 + max((depth(d) for _, d in decided if d[0] == h), default=0)

                most = max(most, depth(head))
        return most

    def run(self, limit_s: int = 420) -> str:
        began, first = time.time(), self.start()
        came: dict[State, tuple[State, str] | None] = {first: None}
        found: dict[str, State] = {}
        queue, most = deque([first]), 0
        while queue:
            state = queue.popleft()
            if len(self.need) == 1 and not self.off and not self.snapshots:
                most = max(most, self.agreements_needed(state))
            for label, new in self.moves(state):
                if new in came:
                    continue
                came[new] = (state, label)
                queue.append(new)
                if new[3] != state[3]:
                    for a, b in itertools.combinations(new[3], 2):
                        if not descends(a, b) and not descends(b, a):
                            found.setdefault("FORK", new)
                            if a[1] == b[1] and a[0][2] != b[0][2]:
                                found.setdefault("TWO COMMITTEES IN ONE PERIOD", new)
            if found and (len(self.need) == 1 or self.wipes or len(found) == 2):
                break
            if time.time() - began > limit_s:
                return f"UNFINISHED after {len(came)} states; so far {list(found)}"
        if not found:
            longest = max(len(s[3]) - 1 for s in came)
            return f"safe, {len(came)} states, longest chain {longest}" + (
                f", at most {most} agreements" if most else ""
            )
        steps, state = [], list(found.values())[-1]
        while step := came[state]:
            state, label = step
            steps.append(label)
        trace = "; ".join(
            k + (f" x{n}" if (n := len(list(g))) > 1 else "") for k, g in itertools.groupby(reversed(steps))
        )
        return f"{' and '.join(found)}: {trace}"


def name(d: Document) -> str:
    return f"{name(d[0])}/{d[1]}{'*' if d[2] != d[0][2] else ''}" if d[0] else ""


NINE: dict[Group, int] = {(0,): 7}
SWAP: dict[Group, int] = {(0,): 1, (0, 1): 6, (1,): 1}
CASES = [
    ("6 of 9, 5 periods", Model(NINE, [6], 5)),
    ("6 of 9, 4 periods, 3 noticed losses", Model(NINE, [6], 4, wipes=3)),
    ("one seat handed over, 3 periods", Model(SWAP, [6, 6], 3)),
    ("6 of 9 to 5 of 7, 3 periods", Model({(0,): 2, (0, 1): 5}, [6, 5], 3)),
    ("6 of 9 to 8 of 12, 3 periods", Model({(0, 1): 7, (1,): 3}, [6, 8], 3)),
    ("off: the lock", Model(NINE, [6], 3, off="lock")),
    ("off: the latest lock wins", Model(NINE, [6], 3, off="latest-lock")),
    ("off: a seal names its period", Model(NINE, [6], 4, off="seal-names-period")),
    ("off: no seal after the next cut", Model(NINE, [6], 3, off="no-late-seal")),
    ("off: the parent is final (hand-over)", Model(SWAP, [6, 6], 2, off="parent-is-final")),
    ("off: a lost one asks six", Model(NINE, [6], 3, wipes=1, off="six-peers")),
    ("off: their answers follow the round", Model(NINE, [6], 3, wipes=1, off="answers-after-the-round")),
    ("an unnoticed snapshot, 2 liars", Model(NINE, [6], 3, snapshots=1)),
    ("the same in a hand-over", Model(SWAP, [6, 6], 2, snapshots=1)),
    ("an unnoticed snapshot, 1 liar", Model({(0,): 8}, [6], 4, liars=1, snapshots=1)),
    ("two unnoticed snapshots, no liar", Model({(0,): 9}, [6], 4, liars=0, snapshots=2)),
    ("a hand-over and 2 noticed losses, 3 periods", Model(SWAP, [6, 6], 3, wipes=2)),
    ("three unnoticed snapshots, no liar", Model({(0,): 9}, [6], 4, liars=0, snapshots=3)),
    (
        "off: a loss is made up for in each committee",
        Model(SWAP, [6, 6], 3, wipes=1, off="lost-in-each-committee"),
    ),
    ("a hand-over and 1 noticed loss, 3 periods", Model(SWAP, [6, 6], 3, wipes=1)),
]
if __name__ == "__main__":
    for n, (title, model) in enumerate(CASES):
        if len(sys.argv) == 1 or str(n) in sys.argv[1:]:
            print(f"{title}: {model.run()}", flush=True)
