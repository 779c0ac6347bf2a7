"""Promises 4 and 5: clients end with the signed bytes, and use them for just as long as they may."""

from .catalogue import Catalogue
from .events import Refreshes, Use
from .findings import Finding
from .history import History
from .maps import Maps


def check_bytes(history: History, catalogue: Catalogue) -> Finding:
    finding = Finding("exact-bytes", needs="refreshes by delta")
    maps = Maps(history, catalogue)
    for refreshes in history.all(Refreshes):
        source, period = refreshes.source, refreshes.period
        is_map = refreshes.parts is not None
        # A dishonest source may show the lab one file and a client another.
        of_source = catalogue.files(source, period) if source and history.is_honest(source) else set()
        of_source = set() if is_map else of_source
        is_past_the_end = period > max(history.periods, default=period)
        if is_past_the_end and not of_source and not (maps if is_map else catalogue).has(refreshes.file):
            finding.count("not judged, as the lab had stopped asking", refreshes.count)
            continue
        finding.count(f"refreshes by {refreshes.via}", refreshes.count)
        finding.count("compared with their own source", refreshes.count if of_source else 0)
        finding.count("maps", refreshes.count if is_map else 0)
        flaw = maps.flaw(refreshes) if is_map else catalogue.flaw(refreshes.file, period)
        if not flaw and of_source and refreshes.file not in of_source:
            flaw = "that source served other bytes"
        if flaw:
            finding.violate(
                f"{refreshes.count} of {refreshes.node} got {refreshes.file[:12]} for period {period}"
                f" by {refreshes.via} from {source or 'some source'}, but {flaw}"
            )
    return finding


def check_expiry(history: History) -> Finding:
    finding = Finding("expiry", needs="requests past the limit")
    network = history.network
    for use in history.all(Use):
        start_ms, limit_ms = network.valid_after_ms(use.period), network.limit_ms(use.period)
        # A client with a slow clock may have learnt the true time, and may not.
        latest_ms = max(use.clock_ms, use.time_ms)
        what = f"period {use.period} ({use.held})"
        if use.clock_ms > limit_ms:
            finding.count("requests past the limit")
            finding.count(use.held)
            if use.used:
                finding.violate(f"{use.node} used {what} {use.clock_ms - limit_ms} ms past the limit")
        elif latest_ms < start_ms:
            if use.used:
                finding.violate(f"{use.node} used {what} {start_ms - latest_ms} ms before it was valid")
        elif start_ms <= use.clock_ms and latest_ms <= limit_ms:
            finding.count("requests within it")
            finding.count("of a stale list", network.period_at(use.clock_ms) > use.period)
            if not use.used:
                finding.violate(f"{use.node} refused {what} {limit_ms - latest_ms} ms early: {use.cause}")
    return finding
