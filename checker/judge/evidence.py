"""A check that finds nothing wrong because its events are missing has not passed."""

from collections import Counter
from collections.abc import Iterator

from .catalogue import Catalogue
from .events import KINDS, Fault, Finished, InUse, Recovered, Refreshes, Served, Signature, Started, Vote, Wave
from .findings import Report
from .history import DEAD, History

# For each kind of event, the checks that would miss a violation without it.
RELIED_ON_BY = {
    "signature": ["one-list"],
    "vote": ["on-time", "uploads"],
    "decided": ["recovery"],
    "acknowledged": ["uploads"],
    "accused": ["accusations"],
    "served": ["one-list", "chain", "uploads"],
    "in-use": ["on-time"],
    "receipt": ["uploads"],
    "bad-upload": ["invalid-uploads"],
    "refreshes": ["one-list", "exact-bytes"],
    "running": ["current"],
    "wave": ["current"],
    "use": ["expiry", "current"],
    "fault": ["crashes", "hand-overs", "revocations"],
    "recovered": ["on-time", "recovery", "caches"],
    "started": ["crashes"],
    "finished": ["accusations", "crashes"],
}

# The kind of event that is missing, and how that shows.
Gap = tuple[str, str]


def fail_where_missing(history: History, catalogue: Catalogue, report: Report) -> None:
    findings = {finding.name: finding for finding in report.promises + report.others}
    for gaps in (lost(history), of_rounds(history, catalogue), of_processes(history), of_clients(history)):
        for kind, sign in gaps:
            for name in RELIED_ON_BY[kind]:
                findings[name].violate(f"the history lacks `{kind}` events: {sign}")


def lost(history: History) -> Iterator[Gap]:
    """Events that were written and are gone. The other functions find those that were never recorded."""
    for name, kind in KINDS.items():
        if (found := len(history.all(kind))) < history.written.get(name, 0):
            yield name, f"it has {found} of {history.written[name]}"


def of_rounds(history: History, catalogue: Catalogue) -> Iterator[Gap]:
    network = history.network
    signed = {(event.node, event.line) for event in history.all(Signature)}
    voted = {(vote.node, vote.period) for vote in history.all(Vote)}
    asked = {(answer.node, network.period_at(answer.time_ms)) for answer in history.all(InUse)}
    documents = {header.period: header for header in catalogue.documents}
    lines = {
        (served.period, line)
        for served in history.all(Served)
        if served.file in catalogue.good
        for line in served.signatures.splitlines()
    }
    own_lines = {(period, network.names[int(line.split(" ")[1])], line) for period, line in lines}
    unsigned = {(period, name) for period, name, line in own_lines if (name, line) not in signed}
    first_served_ms = {served.node: served.time_ms for served in reversed(history.all(Served))}
    for period in history.periods:
        top_ms, next_cut_ms = network.valid_after_ms(period), network.cut_ms(period + 1)
        for name in history.honest_authorities:
            # A host that loses power loses the end of its record.
            if any(fault.kind == "power" for fault in history.faults(name, top_ms - network.period_ms, 1e99)):
                continue
            if (period, name) in unsigned:
                yield "signature", f"{name} signed period {period}"
            voters = documents[period].voters if period in documents else []
            if network.names.index(name) in voters and (name, period) not in voted:
                yield "vote", f"period {period} merged that of {name}"
            # One with a fault, or just after one, may give no answer.
            is_well = not history.faults(name, top_ms - 2 * network.period_ms, next_cut_ms)
            has_list = first_served_ms.get(name, top_ms) < top_ms
            is_missing = is_well and has_list and next_cut_ms <= history.end_ms and (name, period) not in asked
            if is_missing and must_have_caught_up(history, name, top_ms):
                yield "in-use", f"{name} has none in period {period}"


def must_have_caught_up(history: History, name: str, time_ms: int) -> bool:
    """It answers no client until then, and that may wait for others' faults to end."""
    starts = (it.time_ms for it in history.all(Started) if it.node == name and it.time_ms <= time_ms)
    started_ms = max(starts, default=0)
    since_ms = max(started_ms, time_ms - 2 * history.network.period_ms)
    if not any(history.faults(peer, since_ms, time_ms) for peer in history.network.names):
        # Silent liars can keep it waiting too.
        if len(history.honest_authorities) >= len(history.network.names):
            return True
    return any(vote.node == name and started_ms <= vote.time_ms <= time_ms for vote in history.all(Vote))


def of_processes(history: History) -> Iterator[Gap]:
    faults = history.all(Fault)
    starts = Counter(start.node for start in history.all(Started))
    deaths = Counter(fault.node for fault in faults if fault.kind in DEAD)
    accounted = {event.node for event in history.all(Finished)} | {f.node for f in faults if f.kind == "power"}
    for node in history.network.names:
        if node not in accounted:
            yield "finished", f"the record of {node} is cut short"
        if starts[node] > deaths[node] + 1:
            yield "fault", f"{node} started {starts[node]} times, and ended {deaths[node]} times"
    for node in {vote.node for vote in history.all(Vote)} - set(starts):
        yield "started", f"{node} voted"
    ended = {(recovered.node, recovered.id) for recovered in history.all(Recovered)}
    for fault in faults:
        # A pause that never ended would excuse its node for the rest of the run.
        if fault.kind == "pause" and (fault.node, fault.id) not in ended:
            late_ms = fault.time_ms + history.network.period_ms
            votes = (v for v in history.all(Vote) if v.node == fault.node and v.time_ms > late_ms)
            if any(fault in history.faults(vote.node, vote.time_ms, vote.time_ms) for vote in votes):
                yield "recovered", f"{fault.node} voted while it was paused"


def of_clients(history: History) -> Iterator[Gap]:
    refreshed = {refreshes.node for refreshes in history.all(Refreshes)}
    for wave in history.all(Wave):
        finished = any(wave.record[name]["waits"]["ms_counts"] for name in ("warm", "cold", "ahead"))
        if finished and wave.node not in refreshed:
            yield "refreshes", f"clients of {wave.node} finished in period {wave.period}"
