#!/usr/bin/env python3
"""Says where the time of a run on separate hosts went, from its history and what `sample.py` wrote."""

import argparse
import bisect
import json
import math
import statistics
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

Json = dict[str, Any]
# A link or a machine that is fuller than this has a queue.
FULL = 0.85


def lines(file: Path) -> Iterator[Json]:
    """A host that lost its power may have left a line unfinished."""
    return (json.loads(line) for line in file.open() if line.count("{") and line.count("{") == line.count("}"))


def quantile(counts: Counter[float], share: float) -> float:
    left = math.ceil(share * counts.total())
    for value in sorted(counts):
        left -= counts[value]
        if left <= 0:
            return value
    return math.nan


@dataclass
class Use:
    """Shares of a span of time. The first three overlap, and `waiting` is what the largest of them leaves.

    `machine` is the share of all the host's cores, including what a hypervisor has `stolen` from them.
    """

    computing: float
    sending: float
    disk: float
    waiting: float
    machine: float
    stolen: float


@dataclass
class Node:
    name: str
    uplink_kb_s: float
    samples: list[Json]
    outages: list[list[float]]

    def is_well(self, start: float, end: float) -> bool:
        return not any(began < end and ended > start for began, ended in self.outages)

    def use(self, start: float, end: float) -> Use:
        first, last = (bisect.bisect(self.samples, it, key=lambda it: it["time_ms"]) for it in (start, end))
        ticks = list(pairwise(self.samples[max(first - 1, 0) : last + 1]))
        sent = f"{self.name}.sent" if self.name.startswith("cache") else "sent"
        sums, span = [0.0] * 5, 0.0
        for before, after in ticks:
            grown = defaultdict(float, {key: max(after[key] - before[key], 0) for key in before.keys() & after})
            length, working = grown["time_ms"], grown["busy"] + grown["stolen"]
            shares = [
                grown[f"{self.name}.cpu_ms"] / length,
                grown[sent] / length / self.uplink_kb_s,
                grown["disk_ms"] / length,
                working / max(working + grown["idle"], 1),
                grown["stolen"] / max(working + grown["idle"], 1),
            ]
            weight = max(min(after["time_ms"], end) - max(before["time_ms"], start), 0)
            sums, span = [it + weight * share for it, share in zip(sums, shares, strict=True)], span + weight
        computing, sending, disk, machine, stolen = (it / (span or math.nan) for it in sums)
        return Use(computing, sending, disk, max(1 - max(computing, sending, disk), 0), machine, stolen)


class Run:
    def __init__(self, prepared: Path, history: Path, samples: Path) -> None:
        self.facts: Json = json.loads((history / "run.json").read_text())
        self.events: dict[tuple[str, int], list[Json]] = defaultdict(list)
        self.nodes: dict[str, Node] = {}
        self.by_address: dict[str, Node] = {}
        for index, host in enumerate(json.loads((prepared / "layout.json").read_text())["hosts"]):
            sampled = [line for file in samples.rglob(f"host{index}.samples") for line in lines(file)]
            for kind, number in (item for role in host["roles"] if role != "watchers" for item in role.items()):
                node = self.nodes[f"{kind}{number + 1}"] = Node(f"{kind}{number + 1}", math.inf, sampled, [])
                if kind == "cache":
                    config = tomllib.loads((prepared / node.name / "config.toml").read_text())
                    node.uplink_kb_s = config["capacity"]
                    self.by_address[config["address"]] = node
        # As in a simulation, an authority has a mean cache's link.
        for name in self.facts["authorities"]:
            self.nodes[name].uplink_kb_s = statistics.mean(it.uplink_kb_s for it in self.by_address.values())
        outages = {}
        for event in lines(history / "events.jsonl"):
            self.events[event["event"], event.get("period") or event.get("listed_from", 0)].append(event)
            if event["event"] == "fault" and event["node"] in self.nodes:
                outages[event["node"], event["id"]] = outage = [event["time_ms"], math.inf]
                self.nodes[event["node"]].outages.append(outage)
            elif event["event"] == "recovered" and (event["node"], event["id"]) in outages:
                outages[event["node"], event["id"]][1] = event["time_ms"]

    def first_times(self, event: str, period: int, kind: str) -> dict[str, float]:
        events = reversed(self.events[event, period])
        wanted = (it for it in events if it["node"].startswith(kind) and it["node"] not in self.facts["liars"])
        return {it["node"]: it["time_ms"] for it in wanted}

    def well(self, kind: str, start: float, end: float) -> list[Node]:
        return [it for it in self.nodes.values() if it.name.startswith(kind) and it.is_well(start, end)]


def describe(nodes: Iterable[Node], start: float, end: float) -> str:
    uses = [use for node in nodes if not math.isnan((use := node.use(start, end)).machine)]
    if not uses:
        return "not sampled"
    means = ", ".join(f"{name} {statistics.mean(vars(it)[name] for it in uses):.0%}" for name in vars(uses[0]))
    links, machines = (sum(vars(it)[name] > FULL for it in uses) for name in ("sending", "machine"))
    return f"{means}; of {len(uses)}, {links} had a full link and {machines} a full machine"


def row(phase: str, seconds: Counter[float]) -> None:
    figures = (f"{quantile(seconds, share):8.2f}" for share in (0.5, 0.9, 0.99, 1))
    print(f"{phase:<34}{seconds.total():>9}{''.join(figures)}")


def print_servers(run: Run, period: int, cut: float) -> None:
    start = cut
    for phase, event, kind in [
        ("Cut to vote sent", "vote", "authority"),
        ("  to decided", "decided", "authority"),
        ("  to six signatures in hand", "published", "authority"),
        ("  to served by a cache", "served", "cache"),
    ]:
        times = run.first_times(event, period, kind)
        if not times:
            continue
        seconds = Counter((time - cut) / 1000 for time in times.values())
        row(phase, seconds)
        most = cut + 1000 * quantile(seconds, 0.9)
        print(f"      since the step before: {describe(map(run.nodes.__getitem__, times), start, most)}")
        last = run.nodes[max(times, key=times.__getitem__)]
        fault = "" if last.is_well(cut, times[last.name]) else ", which had a fault"
        print(f"      the last was {last.name}{fault}: {describe([last], start, times[last.name])}")
        start = min(times.values())


def print_stragglers(run: Run, clients: list[Json], top: float) -> None:
    def share(test: Callable[[Json], bool]) -> str:
        return f"{sum(map(test, clients)) / len(clients):.0%}"

    def span(client: Json) -> tuple[float, float]:
        start = top + client["start_ms"]
        return start, start + (client["wait_ms"] or run.facts["period_ms"])

    def first_guard(test: Callable[[Node, float, float], bool]) -> str:
        return share(lambda it: it["first"] in run.by_address and test(run.by_address[it["first"]], *span(it)))

    def failed(client: Json) -> int:
        return sum(
            not run.by_address[it].is_well(*span(client)) for it in client["servers"] if it in run.by_address
        )

    kinds = Counter(it["line"] for it in clients).most_common()
    faults = sum((Counter(it["faults"]) for it in clients), Counter[str]())
    print(f"      the {len(clients)} last: " + "; ".join(f"{it} {n / len(clients):.0%}" for it, n in kinds))
    print(
        f"        median lag {statistics.median(it['behind'] or 0 for it in clients):.0f}; "
        f"asked {statistics.mean(len(it['servers']) for it in clients):.1f} servers, "
        f"of which {statistics.mean(map(failed, clients)):.1f} had failed; "
        + ", ".join(f"{cause} {times / len(clients):.1f}" for cause, times in faults.most_common())
    )
    print(
        f"        first guard failed {first_guard(lambda it, *span: not it.is_well(*span))}, "
        f"had a full link {first_guard(lambda it, *span: it.use(*span).sending > FULL)}, "
        f"a full core {first_guard(lambda it, *span: it.use(*span).computing > FULL)}, "
        f"a full machine {first_guard(lambda it, *span: it.use(*span).machine > FULL)}"
    )


def print_clients(run: Run, period: int, top: float) -> None:
    def merged(histograms: Iterable[Json]) -> Counter[float]:
        counts = Counter[float]()
        for each in histograms:
            counts.update(
                {ms / 1000: count for ms, count in each["ms_counts"]} | {math.inf: each["unfinished"]}
            )
        return +counts

    for name in ("ahead", "warm", "cold"):
        classes = [event["record"][name] for event in run.events["wave", period]]
        if not (waits := merged(it["waits"] for it in classes)):
            continue
        row(f"Clients' waits, {name}", waits)
        if quantile(waits, 0.99) == 0:
            continue
        row("  from the top until it finished", finished := merged(it["finished_at"] for it in classes))
        most = top + 1000 * min(quantile(finished, 0.9), run.facts["period_ms"] / 1000)
        for kind in ("cache", "authority", "clients"):
            print(f"      {kind}: {describe(run.well(kind, top, most), top, most)}")
        slowest = [client for it in classes for client in it["slowest"]]
        slowest.sort(key=lambda it: -math.inf if it["wait_ms"] is None else -it["wait_ms"])
        print_stragglers(run, slowest[: math.ceil(waits.total() / 100)], top)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="the prepared folder")
    parser.add_argument("history", type=Path, help="what `lanternway-lab report --out` wrote")
    parser.add_argument("samples", type=Path, help="a folder with each host's hostN.samples somewhere under it")
    options = parser.parse_args()
    run = Run(options.dir, options.history, options.samples)
    for times in run.facts["periods"]:
        period = times["period"]
        print(f"\n{f'Period {period}, in seconds':<34}    count    half     90%     99%    last")
        if receipts := run.events["receipt", period]:
            row("An upload's receipt", Counter((it["time_ms"] - it["sent_ms"]) / 1000 for it in receipts))
        print_servers(run, period, times["cut_ms"])
        print_clients(run, period, times["valid_after_ms"])


if __name__ == "__main__":
    main()
