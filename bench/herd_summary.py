"""Prints the herd's figures from reports of `lanternway-lab run --json` or `simulate --json`, in a line a period."""

import json
import sys
from pathlib import Path
from typing import Any


def seconds(value: float | None) -> str:
    return "never" if value is None else f"{value:.3g}"


def describe(name: str, waits: dict[str, Any]) -> str:
    floor = f" (floor {seconds(waits['floor'])})" if "floor" in waits else ""
    never = f", {waits['unfinished']} never" if waits["unfinished"] else ""
    cost = f"{waits['requests_a_client']:.2f} requests, {waits['bytes_a_client'] / 1000:.1f} kB"
    return f"{name} {seconds(waits['p99'])} s{floor}, {cost}{never}"


def summarise(report: dict[str, Any]) -> None:
    title = f"{report['scenario']}, seed {report['seed']}"
    if report["shrink"] > 1:
        title += f", shrunk {report['shrink']} times"
    title = ", ".join([title, *report.get("set", [])])
    if not report.get("passed", True):
        print(f"{title}: FAILED", *report["problems"], sep="; ")
    if unready := sum("yet to build" in note for note in report.get("notes", [])):
        print(f"{title}: {unready} caches were still building replies, so the waits are those of a restart")
    for period in report["periods"]:
        waits = period["waits"]
        if not waits:
            continue
        figures = [describe(name, waits[name]) for name in ("warm", "cold", "ahead") if name in waits]
        figures.append(f"delta {period['delta_bytes']} B, snapshot {period['snapshot_bytes']} B")
        if goodput := period["goodput"]:
            figures.append(f"goodput {goodput['of_peak']:.0%} of peak, {goodput['of_uplinks']:.0%} of links")
        if period["late_list_s"] is not None:
            figures.append(f"late list to 99% {period['late_list_s']:.1f} s")
        if not report.get("simulated"):
            link = seconds(report["link"]["lateness"]["p99"]) if report["link"] else "0"
            figures.append(f"generator late {seconds(waits['generator_lateness']['p99'])}, link late {link}")
        if starved := report.get("caches_starved"):
            figures.append(f"caches starved {starved:.0%}")
        if period.get("void"):
            figures.append("TOO LATE TO COUNT")
        print(f"{title}:", "; ".join(figures))


def main() -> None:
    for path in sys.argv[1:]:
        report = json.loads(Path(path).read_text(encoding="utf-8"))
        if "periods" in report:
            summarise(report)
        else:
            print(f"{path}: {report['error']}")


if __name__ == "__main__":
    main()
