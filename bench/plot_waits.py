"""Draws the waits in reports of `lanternway-lab run --json` or `simulate --json` as one SVG plot.

    python3 bench/plot_waits.py "After=new.json" "Before=old.json" > waits.svg

The first report's lines are solid, and the others' dashed. The share of clients that are still
waiting is on a logarithmic scale, so that the slowest hundredth can be seen.
"""

import argparse
import json
import math
from dataclasses import dataclass
from html import escape
from pathlib import Path

WIDTH, HEIGHT = 720, 360
LEFT, RIGHT, TOP, BOTTOM = 64, 700, 20, 310
DECADES = 3
COLOURS = {"warm": "#0072b2", "cold": "#d55e00"}
DASHES = ["none", "6 4", "2 3", "10 3 2 3"]


@dataclass
class Curve:
    label: str
    colour: str
    dashes: str
    # Seconds, and the share of the class that was still waiting then.
    points: list[tuple[float, float]]


def read_curves(argument: str, period: int, dashes: str) -> list[Curve]:
    name, _, path = argument.rpartition("=")
    periods = json.loads(Path(path).read_text(encoding="utf-8")).get("periods", [])
    if not 1 <= period <= len(periods):
        raise ValueError(f"{path} has no period {period}")
    if periods[period - 1].get("void"):
        raise ValueError(f"the rig was late in {path}, so its waits count for nothing")
    curves = []
    for kind, colour in COLOURS.items():
        if waits := periods[period - 1]["waits"].get(kind):
            points = [(wait, 1 - share) for share, wait in waits["quantiles"] if wait is not None]
            p99 = "never" if waits["p99"] is None else f"{waits['p99']:.2f} s"
            curves.append(Curve(f"{name or Path(path).stem}, {kind}: p99 {p99}", colour, dashes, points))
    return curves


def tick_step(longest: float) -> float:
    """The least round step that divides the axis into at most eight parts."""
    power = 10.0 ** math.floor(math.log10(longest / 8))
    return next(power * factor for factor in (1, 2, 5, 10) if power * factor * 8 >= longest)


def text(x: float, y: float, words: str, anchor: str = "middle", more: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}"{more}>{escape(words)}</text>'


def line(points: list[tuple[float, float]], colour: str, width: float = 1, dashes: str = "none") -> str:
    places = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    style = f'stroke="{colour}" stroke-width="{width}" stroke-dasharray="{dashes}"'
    return f'<polyline points="{places}" fill="none" {style}/>'


def draw(curves: list[Curve]) -> str:
    longest = max((wait for curve in curves for wait, _ in curve.points), default=0.0)
    if longest == 0:
        raise ValueError("no client finished, so there is nothing to draw")
    step = tick_step(longest)
    ticks = math.ceil(longest / step)

    def x_of(wait: float) -> float:
        return LEFT + (RIGHT - LEFT) * wait / (ticks * step)

    def y_of(share: float) -> float:
        return TOP - (BOTTOM - TOP) * math.log10(share) / DECADES

    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for wait in (tick * step for tick in range(ticks + 1)):
        parts.append(line([(x_of(wait), TOP), (x_of(wait), BOTTOM)], "#ddd"))
        parts.append(text(x_of(wait), BOTTOM + 18, f"{wait:g}"))
    for share in (10.0**-decade for decade in range(DECADES + 1)):
        parts.append(line([(LEFT, y_of(share)), (RIGHT, y_of(share))], "#ddd"))
        parts.append(text(LEFT - 6, y_of(share) + 4, f"{share * 100:g}%", "end"))
    parts.append(text((LEFT + RIGHT) / 2, HEIGHT - 10, "Seconds since the client asked"))
    parts.append(text(-(TOP + BOTTOM) / 2, 16, "Clients still waiting", more=' transform="rotate(-90)"'))
    for row, curve in enumerate(curves):
        points = [(x_of(wait), y_of(share)) for wait, share in curve.points]
        y = TOP + 16.0 + 18 * row
        for places in (points, [(RIGHT - 36.0, y - 4), (RIGHT - 6.0, y - 4)]):
            parts.append(line(places, curve.colour, 2, curve.dashes))
        parts.append(text(RIGHT - 42, y, curve.label, "end"))
    size = f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="13"'
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" {size}>', *parts, "</svg>"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("reports", nargs="+", metavar="[NAME=]REPORT")
    parser.add_argument("--period", type=int, default=1, help="which of each run's periods, from 1")
    arguments = parser.parse_args()
    if len(arguments.reports) > len(DASHES):
        parser.error(f"give at most {len(DASHES)} reports")
    try:
        pairs = zip(arguments.reports, DASHES, strict=False)
        print(draw([curve for one, dashes in pairs for curve in read_curves(one, arguments.period, dashes)]))
    except (OSError, ValueError) as error:
        parser.exit(1, f"error: {error}\n")


if __name__ == "__main__":
    main()
