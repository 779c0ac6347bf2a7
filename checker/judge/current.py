"""No cache holds a client on an old list, while the new one is on time at an honest fallback."""

from .catalogue import Catalogue
from .events import Running, Use, Wave
from .findings import Finding
from .history import History

# What "within seconds" allows a client that starts after the top.
FETCH_MS = 10_000
# A real client in a wave sleeps until the top, and its wait includes waking.
WAKING_MS = 250


def check(history: History, catalogue: Catalogue) -> Finding:
    finding = Finding("current", needs="clients judged")
    for period in history.periods:
        if not is_in_reach(history, catalogue, period):
            finding.count("periods late or out of reach")
            continue
        top_ms = history.network.valid_after_ms(period)
        kinds = {fault.kind for cache in history.caches for fault in history.faults(cache, top_ms, top_ms)}
        finding.count("periods with bad caches", "bad-cache" in kinds)
        check_watchers(finding, history, period)
        for wave in history.all(Wave):
            # Over a slow link or through swamped caches, a wait is a figure and not a promise.
            if wave.period == period and history.loopback:
                check_wave(finding, wave)
    return finding


def is_in_reach(history: History, catalogue: Catalogue, period: int) -> bool:
    network = history.network
    due_ms = network.deadline_ms(period) + network.skew_ms
    return any(
        (catalogue.first_served_ms(fallback, period) or due_ms + 1) <= due_ms
        # Cache faults go from cut to cut, give or take the moment at which they are recorded.
        and not history.faults(
            fallback, network.cut_ms(period) + network.skew_ms, network.cut_ms(period + 1) - network.skew_ms
        )
        for fallback in history.fallbacks
    )


def check_watchers(finding: Finding, history: History, period: int) -> None:
    network = history.network
    top_ms = network.valid_after_ms(period)
    if history.end_ms < top_ms + network.round_ms:
        return
    starts = (start for start in history.all(Running) if start.time_ms < top_ms + network.round_ms)
    for name, start in {start.node: start for start in starts}.items():
        if start.time_ms > network.cut_ms(period) or abs(start.clock_offset_ms) > network.skew_ms:
            continue
        finding.count("clients judged")
        finding.count("watchers")
        uses = [use for use in history.all(Use) if use.node == name and use.held in ("downloaded", "rebuilt")]
        behind_ms = max((use.clock_ms - top_ms for use in uses if use.period < period), default=-1)
        if behind_ms >= 0:
            finding.violate(f"{name} still had an older list {behind_ms} ms into period {period}")
        elif not any(use.used and use.period == period for use in uses):
            finding.violate(f"{name} never used period {period}")


def check_wave(finding: Finding, wave: Wave) -> None:
    for name, limit_ms in (("ahead", WAKING_MS), ("warm", FETCH_MS), ("cold", FETCH_MS)):
        waits = wave.record[name]["waits"]
        finding.count("clients judged", sum(count for _, count in waits["ms_counts"]) + waits["unfinished"])
        late = [(ms, count) for ms, count in waits["ms_counts"] if ms > limit_ms]
        who = f"{name} clients of {wave.node}"
        if late:
            total = sum(count for _, count in late)
            finding.violate(f"{total} {who} waited for period {wave.period}, up to {max(late)[0]} ms")
        if waits["unfinished"]:
            finding.violate(f"{waits['unfinished']} {who} never got period {wave.period}")
