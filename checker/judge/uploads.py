"""Promise 3: an acknowledged upload is listed when promised, stays listed, and doesn't come back."""

import math
from bisect import bisect_right
from collections import defaultdict

from .catalogue import Catalogue
from .document import read_entries
from .events import Acknowledged, Receipt, Started, Vote
from .findings import Finding
from .history import DEAD, History

IDLE_DOCUMENTS = 24
# A lower revision is a counter, which begins again once the list has forgotten its key.
FIRST_TIMED = 1 << 30


def check(history: History, catalogue: Catalogue) -> Finding:
    finding = Finding("uploads", needs="receipts judged")
    waiting = sorted(due_periods(finding, history), key=lambda due: due[0], reverse=True)
    # For each relay, its receipt of the highest revision that has fallen due.
    owed: dict[str, Receipt] = {}
    idle_since: dict[str, int] = {}
    # For each relay that has been dropped, the revision that it had a receipt for.
    dropped: dict[str, int] = {}
    wipes = find_wipes(history)
    for header in catalogue.documents:
        fresh = []
        while waiting and waiting[-1][0] <= header.period:
            fresh.append(waiting.pop()[1])
        if not fresh and not owed and not dropped:
            continue
        entries = read_entries(history.body(header.digest), history.body(header.annex))
        for relay, since in idle_since.items():
            if relay not in entries and header.height - since >= IDLE_DOCUMENTS:
                dropped[relay] = owed.pop(relay).revision
        for relay in dropped.keys() & entries.keys():
            was, now = dropped.pop(relay), entries[relay][0]
            finding.count("returns judged")
            if FIRST_TIMED <= now <= was:
                finding.violate(
                    f"period {header.period} revives revision {now} of {relay}, which left at {was}"
                )
        cut_ms = history.network.cut_ms(header.period)
        for receipt in fresh:
            is_listed = entries.get(receipt.relay, (0, None))[0] >= receipt.revision
            if not is_listed and was_wiped_out(history, catalogue, receipt, header.period, wipes):
                finding.count("broken and excused, as no copy need have been left")
                continue
            finding.count("receipts judged")
            faults = history.faults(receipt.origin, receipt.time_ms, max(cut_ms, receipt.time_ms))
            finding.count("origin died before the vote", any(fault.kind in DEAD for fault in faults))
            finding.count("origin is a liar", receipt.origin in history.liars)
            if receipt.relay not in owed or owed[receipt.relay].revision < receipt.revision:
                owed[receipt.relay] = receipt

        idle_since = {}
        for relay, receipt in list(owed.items()):
            revision, idle = entries.get(relay, (None, None))
            if revision is None or revision < receipt.revision:
                shown = "lacks it" if revision is None else f"has revision {revision}"
                finding.violate(f"{describe(receipt)}, but the document of period {header.period} {shown}")
                del owed[relay]
            elif idle is not None:
                idle_since[relay] = idle
    finding.count("due after the last document", len(waiting))
    return finding


def due_periods(finding: Finding, history: History) -> list[tuple[int, Receipt]]:
    """Each receipt with the period that it names, or that its origin next votes in if that is earlier.

    The relay's clock may be behind its origin's. So the next vote is the next in the origin's own
    record, after the first time that it gave this receipt to anybody.
    """
    # A vote that is sent again after a restart is not a new vote.
    first_votes: dict[str, dict[int, int]] = defaultdict(dict)
    for vote in history.all(Vote):
        first_votes[vote.node].setdefault(vote.period, vote.time_ms)
    votes = {
        name: [(time_ms, period) for period, time_ms in first_votes[name].items()]
        for name in history.honest_authorities
    }
    given: dict[tuple[str, str, int], Acknowledged] = {}
    for each in history.all(Acknowledged):
        given.setdefault((each.node, each.batch, each.listed_from), each)
    due = []
    for receipt in history.all(Receipt):
        of_origin = votes.get(receipt.origin, [])
        if own := given.get((receipt.origin, receipt.batch, receipt.listed_from)):
            # Within one millisecond, the period that it had voted in tells the order.
            index = bisect_right(of_origin, (own.time_ms, own.voted))
        else:
            # A loss of power takes the end of a record with it, and leaves only the relay's time.
            faults = history.faults(receipt.origin, 0, history.end_ms)
            if receipt.origin in votes and not any(fault.kind == "power" for fault in faults):
                finding.violate(f"the history lacks `acknowledged` events: {describe(receipt)}")
            index = bisect_right(of_origin, receipt.time_ms, key=lambda vote: vote[0])
        period = receipt.listed_from
        if index < len(of_origin):
            period = min(period, of_origin[index][1])
            finding.count("named later than the origin's next vote", period < receipt.listed_from)
        due.append((period, receipt))
    return due


def was_wiped_out(
    history: History, catalogue: Catalogue, receipt: Receipt, period: int, wipes: dict[int, set[str]]
) -> bool:
    """Whether all its holders may have lost it before anybody else had the document of this period."""
    nodes = {it for it in (*history.honest_authorities, *history.fallbacks) if history.is_honest(it)}
    return any(
        receipt.time_ms <= wipe_ms <= history.network.cut_ms(period + 1)
        and all((catalogue.first_served_ms(it, period) or math.inf) > wipe_ms for it in nodes - wiped)
        for wipe_ms, wiped in wipes.items()
    )


def find_wipes(history: History) -> dict[int, set[str]]:
    """When so many lost their disks at once that they and the liars make a quorum, and who did."""
    network = history.network
    losses = [s for s in history.all(Started) if s.node in network.names and s.disk in ("old", "empty")]

    def without_disk(time_ms: int) -> set[str]:
        return {
            loss.node
            for loss in losses
            if time_ms - network.skew_ms <= loss.time_ms <= time_ms
            or any(f.kind in ("old-disk", "empty-disk") for f in history.faults(loss.node, time_ms, time_ms))
        }

    wipes = {loss.time_ms: without_disk(loss.time_ms) for loss in losses}
    return {ms: wiped for ms, wiped in wipes.items() if len(wiped | history.liars) >= network.quorum}


def describe(receipt: Receipt) -> str:
    return (
        f"{receipt.origin} acknowledged revision {receipt.revision} of {receipt.relay}"
        f" at {receipt.time_ms}, from period {receipt.listed_from}"
    )
