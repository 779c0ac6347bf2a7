"""Hand-overs, revocations and merge orders take effect, and stay in effect."""

from itertools import pairwise

from .availability import Availability
from .catalogue import Catalogue
from .events import Fault
from .findings import Finding
from .history import History

# A document names a hand-over this many periods before it starts.
NAMING_PERIODS = 2
# For an authority to see a new file in its keys folder.
NOTICE_MS = 2000


def is_up(history: History, availability: Availability, name: str, period: int) -> bool:
    network = history.network
    return name in availability.connected(period, network.cut_ms(period), network.deadline_ms(period))


def check_handovers(history: History, catalogue: Catalogue, availability: Availability) -> Finding:
    finding = Finding("hand-overs", needs="hand-overs judged")
    network = history.network
    for before, after in pairwise(catalogue.documents):
        if after.handovers[: len(before.handovers)] != before.handovers:
            finding.violate(f"period {after.period} lacks a hand-over that period {before.period} has")
    installed = {(f.epoch, f.starts, f.seat) for f in history.all(Fault) if f.kind == "hand-over"}
    for handover in {handover for header in catalogue.documents for handover in header.handovers}:
        if (handover.epoch, handover.starts, network.names[handover.seat]) not in installed:
            finding.violate(f"nobody installed {handover}")

    for wanted in history.standing_handovers:
        first = wanted.starts - NAMING_PERIODS
        earlier = [h.next_handover for h in catalogue.documents if h.period < first and h.next_handover]
        if (
            wanted.time_ms + NOTICE_MS > network.cut_ms(first)
            or any(named.epoch == wanted.epoch for named in earlier)
            or not all(is_up(history, availability, wanted.node, p) for p in range(first, wanted.starts))
        ):
            continue
        header = next((header for header in catalogue.documents if header.period >= wanted.starts), None)
        if header:
            finding.count("hand-overs judged")
            finding.count("replacements", sum(epoch == wanted.epoch for epoch, _, _ in installed) > 1)
            terms = [(h.epoch, h.starts, network.names[h.seat]) for h in header.handovers]
            if (wanted.epoch, wanted.starts, wanted.seat) not in terms:
                finding.violate(f"period {header.period} lacks the hand-over of {wanted.seat}'s seat")
    return finding


def check_revocations(history: History, catalogue: Catalogue, availability: Availability) -> Finding:
    finding = Finding("revocations", needs="revocations judged")
    network = history.network
    for before, after in pairwise(catalogue.documents):
        for seat, floor in before.floors.items():
            same_key = after.identities[seat] == before.identities[seat]
            if (
                after.parent == (before.period, before.digest)
                and same_key
                and after.floors.get(seat, 0) < floor
            ):
                finding.violate(f"period {after.period} revives keys of {network.names[seat]}")

    for fault in history.all(Fault):
        if not fault.revoke or not history.is_honest(fault.node):
            continue
        seat = network.names.index(fault.node)
        # Documents whose rounds had ended can't have it.
        ended = [h for h in catalogue.documents if network.cut_ms(h.period + 1) <= fault.time_ms]
        floor = ended[-1].floors.get(seat, 0) if ended else 0
        for header in catalogue.documents:
            cut_ms = network.cut_ms(header.period)
            if cut_ms >= fault.time_ms + NOTICE_MS and is_up(history, availability, fault.node, header.period):
                finding.count("revocations judged")
                if header.floors.get(seat, 0) <= floor:
                    finding.violate(
                        f"period {header.period} lacks {fault.node}'s revocation at {fault.time_ms}"
                    )
                break
    check_thefts(finding, history, catalogue)
    return finding


def check_thefts(finding: Finding, history: History, catalogue: Catalogue) -> None:
    """Under `stolen-key` the owner revokes after each round, so each document must raise its floor."""
    network = history.network
    for before, after in pairwise(catalogue.documents):
        start_ms, end_ms = network.cut_ms(before.period), network.deadline_ms(after.period)
        for name in history.liars:
            faults = history.faults(name, start_ms + network.skew_ms, end_ms)
            if (
                after.period == before.period + 1
                and {fault.how for fault in faults} == {"stolen-key"}
                and all(history.faults(name, ms, ms) for ms in (start_ms + network.skew_ms, end_ms))
                and (catalogue.first_served_ms(name, before.period) or end_ms) <= start_ms + network.round_ms
            ):
                seat = network.names.index(name)
                finding.count("revocations judged")
                finding.count("against a thief")
                if after.floors.get(seat, 0) <= before.floors.get(seat, 0):
                    finding.violate(f"a thief kept {name}'s revocation out of period {after.period}")


def check_merge_orders(history: History, catalogue: Catalogue, availability: Availability) -> Finding:
    finding = Finding("merge-orders", needs="orders judged")
    network = history.network
    for before, after in pairwise(h for h in catalogue.documents if h.period in history.periods):
        finding.count("moves up", after.merge > before.merge)
        finding.count("moves down", after.merge < before.merge)
    for order in history.all(Fault):
        if order.kind != "merge-order" or not history.is_honest(order.node):
            continue
        later = (h for h in catalogue.documents if network.cut_ms(h.period) >= order.time_ms + NOTICE_MS)
        header = next(later, None)
        if header and is_up(history, availability, order.node, header.period):
            finding.count("orders judged")
            if header.merge != order.version:
                finding.violate(f"period {header.period} has merge {header.merge}, not {order.version}")
    return finding
