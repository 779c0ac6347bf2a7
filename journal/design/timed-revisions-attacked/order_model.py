"""A random model of the order of one key's uploads under timed revisions. It needs only Python 3.

    python3 order_model.py [RUNS]            prints how many runs break each rule set
    python3 order_model.py RULES WORLD KIND  prints the shortest such run that it finds

Seven honest seats are explicit. The two liars accept and stamp everything, keep every descriptor and
certificate, choose the merged votes, and lie about the time. So four honest seats are a quorum. Three machines
share the key, and each command ends before the next begins. The constants are scaled down.

It has no messages or budgets. A round is one step, and so are a receipt's stamps. A flood is played by what it
does to the `left` lines and the floor.

`first` is the design as it was written, `mended` has each rule that the attack added, and `mended-X` lacks X.

The verdicts compare each list with the last receipt, by the true order of the commands:

    displaced  An earlier command's descriptor keeps the acknowledged one out, or replaces it.
    revived    A dropped descriptor, or one from before an acknowledged one that was dropped, is listed again.
    late       The next list lacks the acknowledged one.
    lost       It is never listed, though all seven are then connected for long.
    refused    Four honest seats are up and the origin is honest, and a command gets no receipt.
"""

import copy
import random
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from multiprocessing import Pool

START, PERIOD, SKEW = 1_800_000_000, 60, 2
CERT, IDLE, KEPT = 2, 5, 16  # These stand for 12, 24 and 168 lists.
DATE_ERROR = 2 * PERIOD  # Two hours, which at hourly periods are far shorter than an entry's life.
FRESH = CERT * PERIOD
TIMED = 1 << 30  # A lower revision is a counter.
KINDS = ["displaced", "revived", "late", "lost", "refused"]

# Each rule that the attack added, and the world that needs it.
ADDED = {
    # The floor follows when forgotten entries were dropped, and not their revisions.
    "floor-by-drop": "late+floods",
    "first-floor": "versions",  # A list without `left` lines has a floor of its own time.
    "floor-only-admits": "deluge",  # The merge ignores the floor.
    "stamps-bar": "brief",  # A stamped revision bars an equal or lower one.
    "own-stamps-stay": "probes",  # What a peer hands on never replaces a stamped upload.
    "always-sign": "brief",  # A command that changes nothing still signs a new revision.
    "date-bound": "far-ahead",  # The agent signs nothing if the time is far from its own clock.
}
RULES = {
    "first": {"lead", "stamps-bar", "always-sign"},  # Its own model had those two, though its text didn't.
    "mended": set(ADDED),
    "mended+lead": {*ADDED, "lead"},
    **{f"mended-{it}": set(ADDED) - {it} for it in ADDED},
}
WORLDS = {
    "brief": set(),
    "floods": {"floods", "slow"},
    "deluge": {"floods", "slow", "deluge"},  # So many keys leave that a line lasts for one list.
    "late+floods": {"floods", "snapshots"},
    "late+deluge": {"floods", "snapshots", "deluge"},
    "probes": {"probes", "snapshots"},
    "passed-over": {"passed-over", "floods", "slow"},
    "versions": {"versions"},
    "counters": {"counters", "floods"},
    "voidings": {"voidings", "floods"},
    "far-ahead": {"voidings", "far-ahead"},  # The authorities' clocks are, and the relay's is right.
    "all-ahead": {"voidings", "all-ahead"},
    "bit-ahead": {"bit-ahead"},
}


@dataclass(frozen=True)
class Descriptor:
    command: int
    revision: int
    date: int
    digest: int
    answers: bool  # Whether its address answers probes.


@dataclass(frozen=True)
class List:
    time: int
    entry: Descriptor | None = None
    idle_since: int | None = None
    left: tuple[int, int, int] | None = None  # The revision, and the height and time of the drop.
    floor: int | None = 0  # None in merge version 6.
    shown: int = 0  # The latest command that any list has shown.


Seat = dict[Descriptor, int]  # The height at which each was stamped.


class Run:
    def __init__(self, rules: str, world: str, seed: int) -> None:
        self.rules, self.world, self.lot = RULES[rules], WORLDS[world], random.Random(seed)
        self.time, self.ahead, self.lead = START, 0, 0
        self.void_from: int | None = None
        self.is_version_7 = "versions" not in self.world
        self.chain = [List(START, floor=0 if self.is_version_7 else None)]
        self.seats: list[Seat] = [{} for _ in range(7)]
        self.skews = [self.lot.randint(0, SKEW) for _ in self.seats]
        self.up, self.is_running = list(range(7)), True
        self.folders = [0, 0, 0]
        self.signed: list[Descriptor] = []
        self.certificates: Seat = {}
        self.commands, self.receipts = 0, 0
        self.promised: Descriptor | None = None
        self.due = 0
        self.faults: set[str] = set()
        self.log: list[str] = []

    @property
    def height(self) -> int:
        return len(self.chain) - 1

    @property
    def head(self) -> List:
        return self.chain[-1]

    @property
    def now(self) -> int:
        return self.time + self.ahead

    def say(self, text: str) -> None:
        self.log.append(f"{self.time - START:5} s  {text}")

    def fault(self, kind: str) -> None:
        if kind not in self.faults:
            self.faults.add(kind)
            self.say(f"*** {kind}")

    def some(self, least: int) -> list[int]:
        return self.lot.sample(self.up, self.lot.randint(least, len(self.up)))

    # What the list says.

    def known(self) -> int:
        return self.head.entry.revision if self.head.entry else self.head.left[0] if self.head.left else 0

    def floor(self) -> int:
        return self.head.time + self.lead - FRESH if self.head.floor is None else self.head.floor

    def is_stale(self, it: Descriptor) -> bool:
        """Whether the list may have forgotten a higher revision of an unlisted key."""
        return not self.known() and (it.date if it.revision < TIMED else it.revision) <= self.floor()

    # An authority.

    def accept(self, seat: Seat, it: Descriptor) -> int | None:
        """Returns None, or a refusal as the revision to exceed."""
        is_spared = self.certificates.get(it, -IDLE) + IDLE > self.height
        if self.is_stale(it) or not (it.answers or is_spared):
            return 0
        rivals = [d.revision for d, height in seat.items() if height + CERT >= self.height and d != it]
        known = max([self.known(), *(rivals if "stamps-bar" in self.rules else [])])
        return known if known >= it.revision else None

    def post(self, it: Descriptor, acceptors: list[int], stampers: list[int]) -> tuple[bool, list[int]]:
        """Returns whether it has a receipt, and the refusals."""
        answers = [self.accept(self.seats[n], it) for n in acceptors]
        refusals = [answer for answer in answers if answer is not None]
        if len(answers) - len(refusals) < 4:
            return False, refusals
        self.certificates[it] = self.height
        for n in stampers:
            self.seats[n][it] = self.height
        return len(stampers) >= 4, refusals

    def repost(self) -> None:
        for n in self.up:
            for it, height in list(self.seats[n].items()):
                if it.revision <= self.known():
                    continue
                if height + CERT < self.height:
                    self.post(it, self.up, self.up)
                    continue
                for m in self.up:
                    self.seats[m].setdefault(it, height)

    # A relay.

    def told_time(self) -> int:
        """The third highest of the answers. A lying origin that passes them on chooses which."""
        true = self.now + self.lead
        times = [true + self.skews[n] for n in self.some(3)]
        return sorted(times + [true + self.lot.choice([-9999, 9999])] * 2)[-3]

    def sign(self, machine: int, above: int, answers: bool) -> Descriptor | None:
        revision = max(self.folders[machine], above) + 1
        # A relay's own clock is right, unless the authorities' time server is its own too.
        date = self.time if "far-ahead" in self.world else self.now
        if "counters" not in self.world:
            told = self.told_time()
            if "date-bound" in self.rules and abs(told - self.lead - date) > DATE_ERROR:
                return None
            revision = max(revision, self.known() + 1, told)
            if revision - told <= SKEW + 1:
                self.time += revision - told
        self.folders[machine] = revision
        self.signed.append(Descriptor(self.commands, revision, date, self.lot.getrandbits(20), answers))
        return self.signed[-1]

    def restate(self) -> None:
        """A command asks for what is listed already, and gets a receipt for that."""
        self.commands += 1
        assert self.head.entry
        self.promised, self.due = replace(self.head.entry, command=self.commands), self.height
        self.chain[-1] = replace(self.head, entry=self.promised, shown=self.commands)
        self.say("a command repeats what is listed")

    def command(self) -> None:
        entry = self.head.entry
        is_settled = all(it.revision <= self.known() for it in self.certificates)
        if "always-sign" not in self.rules and entry and is_settled and self.lot.random() < 0.2:
            return self.restate()
        self.commands += 1
        machine = 0 if "counters" in self.world else self.lot.randrange(3)
        if "counters" not in self.world and self.lot.random() < 0.2:
            self.folders[machine] = self.lot.choice([0] + [it.revision for it in self.signed[:3]])
        fails, above = self.lot.random() < 0.45, 0
        answers = not (fails and "probes" in self.world and self.lot.random() < 0.5)
        backup = copy.deepcopy(self.seats) if "snapshots" in self.world and not fails else None
        is_far_off = "far-ahead" in self.world and self.ahead > DATE_ERROR
        for attempt in range(self.lot.randint(1, 3) if fails else 6):
            it = self.sign(machine, above, answers)
            if not it or is_far_off:
                return None
            if "slow" in self.world and not attempt:  # A budget keeps it waiting.
                for _ in range(self.lot.choice([0, 0, 1, CERT])):
                    self.round()
            stampers = self.some(0)[:3] if fails else self.some(4)[: self.lot.choice([4, 7])]
            has_receipt, refusals = self.post(it, self.some(0) if fails else self.up, stampers)
            self.say(f"machine {machine} signs {it}: {'receipt' if has_receipt else 'refused'}")
            if has_receipt:
                return self.acknowledge(it, backup, stampers)
            above = max([0, *refusals])
            self.time += 1
        if not fails:
            self.fault("refused")
        self.time += SKEW + 1
        return None

    def acknowledge(self, it: Descriptor, backup: list[Seat] | None, stampers: list[int]) -> None:
        self.promised, self.receipts, self.due = it, self.receipts + 1, self.height + 1
        if backup and self.lot.random() < 0.5:
            self.snapshot(backup, stampers)
        elif self.lot.random() < 0.2:  # The stamps came after the cut.
            self.due += 1
            self.round(without=it)

    # The adversary.

    def replay(self) -> None:
        if self.signed:
            it = self.lot.choice(self.signed[-self.lot.choice([3, 99]) :])
            self.say(f"a liar posts {it}")
            self.post(it, self.some(4), self.some(0))

    def partition(self) -> None:
        self.up = self.lot.sample(range(7), self.lot.choice([4, 4, 5, 7]))
        self.say(f"seats {sorted(self.up)} are up")

    def snapshot(self, backup: list[Seat], stampers: list[int]) -> None:
        self.seats[stampers[0]] = backup[stampers[0]]
        self.up = [n for n in range(7) if n not in stampers[1:4]]
        self.say(f"seat {stampers[0]} goes back to a snapshot, and {stampers[1:4]} are cut off")
        for _ in range(self.lot.choice([1, CERT + 2])):
            self.round()
        if self.lot.random() < 0.4:
            self.up = list(range(7))
            if "probes" in self.world:
                self.commands += 1
                self.sign(0, 0, answers=False)
                self.time += SKEW + 1
            for n in stampers[1:4]:
                self.lose_disk(n)

    def lose_disk(self, n: int | None = None) -> None:
        if len(self.up) < 5:
            return
        n, *peers = self.lot.sample(self.up, 5) if n is None else [n]
        # Beside a snapshot, six peers may include no holder. No rule helps then, so all are asked.
        if "snapshots" in self.world or not peers:
            peers = [m for m in range(7) if m != n]
        self.say(f"seat {n} loses its disk")
        heir: Seat = {}
        for m in peers:
            heir.update((it, max(height, heir.get(it, height))) for it, height in self.seats[m].items())
        if "own-stamps-stay" not in self.rules and self.signed:  # A liar hands on the highest that it has.
            highest = max(self.signed, key=lambda it: it.revision)
            heir = {highest: -KEPT} | {it: h for it, h in heir.items() if h + CERT >= self.height}
        self.seats[n] = heir

    def voiding(self) -> None:
        if self.void_from is None:
            is_rival = not {"far-ahead", "all-ahead"} & self.world
            self.void_from, self.ahead = self.height, 0 if is_rival else 500 * PERIOD
            return self.say(f"void lists begin, {self.ahead} s ahead")
        base, self.void_from = self.void_from, None
        if "lead" in self.rules and self.ahead:
            self.lead += self.ahead + PERIOD
        self.ahead = 0
        self.say(f"the lists after height {base} are voided")
        return self.go_back(base)

    def go_back(self, base: int) -> None:
        del self.chain[base + 1 :]
        self.due = min(self.due, base + 1)
        self.certificates = {it: min(h, base) for it, h in self.certificates.items()}
        self.seats = [{it: min(h, base) for it, h in seat.items()} for seat in self.seats]

    def pass_over(self) -> None:
        """A list reaches few. Uploads are judged by it, and then the next builds on its parent."""
        self.round()
        if self.lot.random() < 0.5:
            height = self.height
            self.command()
            if self.height > height:
                return
        self.say("that list is passed over")
        self.go_back(self.height - 1)

    def step_clocks(self) -> None:
        """The honest clocks are all a little ahead, or are set right again. No period is voided."""
        self.ahead = 0 if self.ahead else self.lot.choice([10, 50])
        self.say(f"the clocks are {self.ahead} s ahead")

    def change_version(self) -> None:
        self.is_version_7 = not self.is_version_7
        self.say(f"merge version {6 + self.is_version_7} is ordered")

    # The round.

    def next_floor(self, forgotten: list[tuple[int, int]]) -> int | None:
        """Takes the revision of each forgotten line, and the time of its drop."""
        if not self.is_version_7:
            return None
        floor = self.floor() if "first-floor" in self.rules else self.head.floor or 0
        for revision, dropped in forgotten:
            if "floor-by-drop" in self.rules:
                floor = max(floor, dropped + self.lead - FRESH)
            else:
                floor = max(floor, min(revision, self.now + self.lead - FRESH))
        return floor

    def round(self, is_calm: bool = False, without: Descriptor | None = None) -> None:
        self.time += PERIOD - self.time % PERIOD
        parent, height = self.head, self.height + 1
        voters = self.up if is_calm else self.lot.sample(self.up, 4)
        named = [it for n in voters for it, h in self.seats[n].items() if h + CERT >= self.height]
        kept = [it for it, h in self.certificates.items() if h + CERT >= self.height]
        named = [it for it in named + [it for it in kept if self.lot.random() < 0.4] if it != without]
        if "floor-only-admits" not in self.rules:
            named = [it for it in named if not self.is_stale(it)]
        best = max(named, key=lambda it: (it.revision, -it.digest), default=None)
        entry: Descriptor | None = parent.entry
        idle_since, left, shown = parent.idle_since, parent.left, parent.shown
        forgotten, kept_for = [], 0 if "deluge" in self.world else KEPT
        if "floods" in self.world and height > KEPT:  # In each period a key that signed u32::MAX is forgotten.
            forgotten.append((2**32 - 1, self.chain[height - kept_for - 1].time))
        if best and best.revision > self.known():
            entry, idle_since, left = best, None, None
        if entry:
            idle_since = None if self.is_running else idle_since or height
            shown = max(shown, entry.command)
            if idle_since and height - idle_since >= IDLE:
                left = entry.revision, height, self.now
                entry = idle_since = None
        elif left and height - left[1] > kept_for:
            forgotten.append((left[0], left[2]))
            left = None
        left = left if self.is_version_7 else None
        self.chain.append(List(self.now, entry, idle_since, left, self.next_floor(forgotten), shown))
        if entry != parent.entry:
            self.say(f"list {height} has {entry}")
        self.judge(parent)
        self.repost()

    def judge(self, parent: List) -> None:
        promised, entry = self.promised, self.head.entry
        if entry and not parent.entry and any(it.entry == entry for it in self.chain[:-1]):
            return self.fault("revived")
        if not promised or self.height < self.due:
            return None
        is_earlier = entry and entry.command < promised.command
        if is_earlier and entry != parent.entry and parent.shown >= promised.command:
            was_shown = parent.entry and parent.entry.command >= promised.command
            self.fault("displaced" if was_shown else "revived")
        elif self.head.shown < promised.command:
            is_beaten = entry and is_earlier and entry.revision >= promised.revision
            self.fault("displaced" if is_beaten else "late")
        return None

    def idle(self) -> None:
        """The relay stops, as after a farewell, for some lists or until it is dropped."""
        self.is_running = False
        for _ in range(self.lot.choice([2, IDLE + 1])):
            self.round()
        self.is_running = self.lot.random() < 0.5

    def play(self, steps: int) -> "Run":
        moves: list[Callable[[], None]] = [self.command] * 6 + [self.round] * 4 + [self.replay] * 3
        moves += [self.partition] * 2 + [self.lose_disk] * 2 + [self.idle]
        extras = {
            "voidings": self.voiding,
            "passed-over": self.pass_over,
            "bit-ahead": self.step_clocks,
            "versions": self.change_version,
        }
        moves += [move for name, move in extras.items() if name in self.world] * 2
        for _ in range((KEPT + 2) * ("floods" in self.world)):
            self.round()
        for _ in range(steps):
            self.time += self.lot.choice([0, 1, 1, 3, 20])
            if self.void_from is not None and self.height - self.void_from > KEPT - IDLE - 2:
                self.voiding()
            self.lot.choice(moves)()
        if self.void_from is not None:
            self.voiding()
        self.up, self.is_running = list(range(7)), False
        for _ in range(2 * IDLE + 4):
            self.round(is_calm=True)
        if self.promised and self.head.shown < self.promised.command and "displaced" not in self.faults:
            self.fault("lost")
        if self.lot.random() < 0.2:  # The list forgets the key, and liars try all that they have kept.
            for _ in range(KEPT + 2):
                self.round()
            for it in self.signed:
                self.post(it, self.up, self.up)
            self.round()
        return self


def play(rules: str, world: str, seed: int) -> Run:
    return Run(rules, world, seed).play(6 + seed % 30)


def cell(job: tuple[str, str, int]) -> str:
    rules, world, runs = job
    counts: Counter[str] = Counter()
    for seed in range(runs):
        run = play(rules, world, seed)
        counts.update(run.faults)
        counts["receipts"] += run.receipts
    return f"{rules:26}{world:13}" + "".join(f"{counts[it]:10}" for it in [*KINDS, "receipts"])


def main() -> None:
    if len(sys.argv) == 4:
        rules, world, kind = sys.argv[1:]
        found = [run for seed in range(3000) if kind in (run := play(rules, world, seed)).faults]
        logs = ["\n".join(run.log).split(f"*** {kind}")[0] + kind for run in found]
        return print(min(logs, key=len, default="No run shows that."))
    runs = int(sys.argv[1]) if sys.argv[1:] else 1000
    print(f"{'rules':26}{'world':13}" + "".join(f"{it:>10}" for it in [*KINDS, "receipts"]), f" of {runs} runs")
    with Pool(4) as pool:
        cells = [(rules, world, runs) for rules in ("first", "mended", "mended+lead") for world in WORLDS]
        for line in pool.imap(cell, cells + [(f"mended-{it}", world, runs) for it, world in ADDED.items()]):
            print(line, flush=True)
    return None


if __name__ == "__main__":
    main()
