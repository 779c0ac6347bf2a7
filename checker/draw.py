"""Draws a scenario from a seed: a mix of faults that nobody chose, under a stream of uploads."""

import json
import random
import sys

PERIOD_SECONDS = 16
PERIODS = 10
AUTHORITIES = range(1, 10)
CACHES = range(1, 7)
STEPS = ["vote", "propose", "prepare", "commit", "sign", "publish"]
LIES = """withheld-data split-proposal silent selective last-moment two-faced-vote false-opinions
    invented-relays oversized-vote censoring-proposal forged-proposal signs-everything view-rush replay framing
    forged-receipts hoarded-uploads false-stamps hidden-document split-signatures false-clock flood
    false-catch-up revoked-acceptance stolen-key edge-batches shifting-keys stale-certificates""".split()
BAD_CACHES = """stale corrupt truncated trickling five-signatures expanding false-hints silent dawdling
    accomplices always-busy false-range""".split()
MISHAPS = """kill kill restart reboot pause pause old-disk empty-disk full-disk silence partition partition
    delay throttle clock renew-key""".split()
CUT = 7 / 12
WORST_SEEDS = 10_000
# The periods from which a seat is vacant, and held again.
VACATED, FILLED = 4, 12

Table = dict[str, object]


def timing(lot: random.Random) -> Table:
    """At a step, close to the cut, or at any time. It ends within a period, often in mid-round."""
    kind = lot.randrange(3)
    if kind == 0:
        at = lot.choice(STEPS) + lot.choice(["", "+2ms", "+30ms"])
        return {"at": at, "for": f"{lot.choice([0.01, 0.05, 0.15, 0.3])}p"}
    start = CUT + lot.uniform(-0.03, 0.03) if kind == 1 else lot.uniform(0, 0.9)
    return {"at": f"begin+{start:.3f}p", "for": f"{lot.uniform(0.005, 0.98 - start):.3f}p"}


def mishap(lot: random.Random, period: int, victim: int) -> Table:
    kind = lot.choice(MISHAPS)
    if kind == "old-disk" and period == 1:
        kind = "empty-disk"
    fault: Table = {"kind": kind, "authorities": [victim], **timing(lot)}
    if kind in ("partition", "delay"):
        fault["peers"] = lot.sample([other for other in AUTHORITIES if other != victim], lot.randint(1, 8))
        fault["direction"] = lot.choice(["both", "in", "out"])
    extras: dict[str, Table] = {
        "delay": {"by": lot.choice(["30ms", "0.03p", "0.1p"])},
        "throttle": {"bits_per_second": lot.choice([0, 50_000, 2_000_000])},
        "clock": {"by": lot.choice(["", "-"]) + lot.choice(["0.015p", "0.1p", "1p", "1h"])},
        "old-disk": {"age": 1, "reboot": lot.random() < 0.5},
        "empty-disk": {"reboot": lot.random() < 0.5},
        "renew-key": {"revoke": lot.random() < 0.5},
    }
    return fault | extras.get(kind, {})


def period_faults(lot: random.Random, period: int, liars: list[int]) -> list[Table]:
    honest = [number for number in AUTHORITIES if number not in liars]
    faults: list[Table] = []
    if liars:
        faults += [
            {"kind": "lie", "how": how, "authorities": liars} for how in lot.sample(LIES, lot.randint(1, 3))
        ]
    # Mostly exactly six are left, so that the period is due. Sometimes only safety is promised.
    victims = 3 - len(liars) if lot.random() < 0.7 else lot.randint(3, 5 - len(liars))
    faults += [mishap(lot, period, victim) for victim in lot.sample(honest, victims)]
    # A running authority ignores a step of its clock, so half of them start on the wrong time.
    for clock in [fault for fault in faults if fault["kind"] == "clock" and lot.random() < 0.5]:
        faults.append({"kind": "restart", "authorities": clock["authorities"], "at": clock["at"]})
    bad, killed = lot.sample(CACHES[2:4], 1), lot.sample(CACHES[4:], 1)
    faults.append({"kind": "bad-cache", "how": lot.choice(BAD_CACHES), "caches": bad})
    kind = lot.choice(["kill", "pause", "empty-disk"])
    faults.append({"kind": kind, "caches": killed, "at": f"begin+{lot.uniform(0, 0.7):.3f}p", "for": "0.2p"})
    return faults


def leader_faults(lot: random.Random, seats: list[int]) -> list[Table]:
    """Of three authorities that lead in a row, two lie and one fails as it leads."""
    *liars, victim = seats
    faults: list[Table] = [
        {"kind": "lie", "how": how, "authorities": liars} for how in lot.sample(LIES, lot.randint(1, 4))
    ]
    kind, at = (
        lot.choice(["kill", "pause", "silence"]),
        lot.choice(["begin", "vote+2ms", "propose", "propose+2ms"]),
    )
    return [*faults, {"kind": kind, "authorities": [victim], "at": at}]


def vacancy_faults(lot: random.Random) -> list[Table]:
    """Two lie throughout, while a seat is vacated and then filled. In between, all honest ones are needed."""
    seat, *others = lot.sample(AUTHORITIES, len(AUTHORITIES))
    liars, honest = others[:2], others[2:]
    handover: Table = {"kind": "hand-over", "authorities": honest, "seat": seat}
    faults: list[Table] = [
        handover | {"period": 1, "starts": VACATED, "vacant": True},
        {"period": f"{VACATED + 1}-{FILLED - 1}", "kind": "kill", "authorities": [seat]},
        handover | {"period": FILLED - 3, "starts": FILLED, "epoch": 2},
        {"period": FILLED, "kind": "take-over", "authorities": [seat]},
    ]
    for period in range(1, FILLED + 2):
        lies = lot.sample(
            [*LIES, *["straddled-handover", "rival-handover", "kept-uploads"] * 2], lot.randint(1, 3)
        )
        faults += [
            {"period": period, "kind": "lie", "how": how, "authorities": liars} for how in sorted(set(lies))
        ]
        victims = lot.sample(honest, lot.choice([0, 0, 1, 2]))
        faults += [{"period": period, **mishap(lot, period, victim)} for victim in victims]
    return faults


def draw(seed: int, vacancy: bool = False) -> str:
    """From `WORST_SEEDS` on, a run without a vacancy is short, and its faulty authorities lead first."""
    lot = random.Random(seed)
    liars = lot.sample(AUTHORITIES, lot.choice([0, 1, 2, 2]))
    history = lot.randint(2, 12)
    periods = FILLED + 2 if vacancy else PERIODS if seed < WORST_SEEDS else 3
    run: Table = {
        "seed": seed,
        "period": f"{PERIOD_SECONDS}s",
        "periods": periods,
        "history": history,
        "relays": 1000,
        "caches": len(CACHES),
        "watchers": ["0s", "3.75p"],
    }
    relays: Table = {
        "churn.reupload": 0.5,
        "churn.join": 0.03,
        "churn.key": 0.03,
        "invalid": 0.05,
        "replayed": 0.05,
    }
    tables: list[tuple[str, Table]] = [
        ("[run]", run),
        ("[authorities]", {"round_trips_ms": [[lot.choice([2, 20, 60])]]}),
        ("[relays]", relays),
        ("[clients]", {"count": 1000, "window": "3s", "real": 0.02}),
    ]
    # The run's first period is number history + 2 mod 9, and period p is led by seat p mod 9.
    seats = lot.sample([(history + 2 + view) % 9 + 1 for view in range(3)], 3) if seed >= WORST_SEEDS else []
    # The last period is calm, so that the uploads of the one before fall due.
    tables += [("[[fault]]", fault) for fault in vacancy_faults(lot)] if vacancy else []
    for period in range(1, 1 if vacancy else periods):
        faults = leader_faults(lot, seats) if seats else period_faults(lot, period, liars)
        tables += [("[[fault]]", {"period": period, **fault}) for fault in faults]
    return "\n".join(
        heading + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        for heading, table in tables
    )


if __name__ == "__main__":
    print(draw(int(sys.argv[1]), "--vacancy" in sys.argv))
