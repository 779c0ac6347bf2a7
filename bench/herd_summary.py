"""Prints the herd's figures from reports of `lanternway-lab run --json`, in two lines a period."""

import json
import sys
from pathlib import Path
from typing import Any


def seconds(value: float | None) -> str:
    return "never" if value is None else f"{value:.3f}"


def describe(name: str, waits: dict[str, Any]) -> str:
    floor = f" (floor {seconds(waits['floor'])})" if "floor" in waits else ""
    return (
        f"{name} p99 {seconds(waits['p99'])}{floor} p50 {seconds(waits['p50'])},"
        f" {waits['requests_a_client']:.2f} requests, {waits['unfinished']} never"
    )


def summarise(report: dict[str, Any]) -> None:
    link_late = seconds(report["link"]["lateness"]["p99"]) if report["link"] else "0"
    shrunk = f", shrunk {report['shrink']} times" if report["shrink"] > 1 else ""
    print(
        f"== {report['scenario']}, seed {report['seed']}{shrunk}: {'passed' if report['passed'] else 'FAILED'}"
    )
    for problem in report["problems"]:
        print(problem)
    for period in report["periods"]:
        waits = period["waits"]
        if not waits:
            continue
        print("; ".join(describe(name, waits[name]) for name in ("warm", "cold", "ahead") if name in waits))
        figures = [f"delta {period['delta_bytes']} B", f"snapshot {period['snapshot_bytes']} B"]
        if goodput := period["goodput"]:
            figures.append(f"goodput {goodput['of_peak']:.0%} of peak, {goodput['of_uplinks']:.0%} of links")
        if period["late_list_s"] is not None:
            figures.append(f"late list to 99% {period['late_list_s']:.1f} s")
        figures.append(f"generator late {seconds(waits['generator_lateness']['p99'])}, link late {link_late}")
        figures += [f"{cause} {count}" for cause, count in period["failed_requests"].items()]
        print("  " + ", ".join(figures))


def main() -> None:
    for path in sys.argv[1:]:
        report = json.loads(Path(path).read_text(encoding="utf-8"))
        if "periods" in report:
            summarise(report)
        else:
            print(f"== {path}: {report['error']}")


if __name__ == "__main__":
    main()
