"""Promise 2: a document by each deadline that six can meet, and otherwise the old one."""

from .availability import Availability
from .catalogue import Catalogue
from .events import Decided, InUse, Started
from .findings import Finding
from .history import History

# Later views double in length, and three bad leaders may each take one.
SHORT_VIEWS = 4


def check(history: History, catalogue: Catalogue, availability: Availability) -> Finding:
    finding = Finding("on-time", needs="periods due")
    network = history.network
    published = {header.period for header in catalogue.documents}
    for period in history.periods:
        deadline_ms = network.deadline_ms(period)
        connected = availability.connected(period, network.cut_ms(period), deadline_ms)
        if not connected:
            finding.count("not due, published" if period in published else "not due, missed")
            count_excused(finding, history, catalogue, availability, period)
            continue
        finding.count("periods due")
        finding.count("with a bare quorum", len(connected) == network.quorum)
        if late := lateness(catalogue, connected, period, deadline_ms):
            finding.violate(f"period {period}, with {len(connected)} connected, missed its deadline: {late}")
    for answer in history.all(InUse):
        if history.is_honest(answer.node):
            check_in_use(finding, history, catalogue, answer)
    return finding


def count_excused(
    finding: Finding, history: History, catalogue: Catalogue, availability: Availability, period: int
) -> None:
    """Counts a list that only a proven wait excuses, so that those waits can't grow unseen."""
    cut_ms, deadline_ms = history.network.cut_ms(period), history.network.deadline_ms(period)
    running = availability.connected(period, cut_ms, deadline_ms, excuse_waits=False)
    if not running:
        return
    # A lost disk is named first, since its wait is the longer.
    cause = min(wait for name in running if (wait := availability.wait_of(name, period, cut_ms, deadline_ms)))
    served = sorted(ms for name in running if (ms := catalogue.first_served_ms(name, period)) is not None)
    if len(served) < history.network.quorum:
        finding.count(f"missed for {cause}")
    elif (late_ms := served[history.network.quorum - 1] - deadline_ms) > 0:
        finding.count(f"late for {cause}")
        finding.count(f"ms late for {cause}", late_ms)


def lateness(catalogue: Catalogue, nodes: set[str], period: int, due_ms: int) -> str:
    """Names the nodes that didn't serve the period's document by then."""
    late = []
    for node in sorted(nodes):
        served_ms = catalogue.first_served_ms(node, period)
        if served_ms is None:
            late.append(f"{node} never")
        elif served_ms > due_ms:
            late.append(f"{node} by {served_ms - due_ms} ms")
    return ", ".join(late)


def check_in_use(finding: Finding, history: History, catalogue: Catalogue, answer: InUse) -> None:
    network = history.network
    # The request was made a little before its answer was recorded.
    asked_ms = answer.time_ms - network.skew_ms
    offsets = history.clock_errors(answer.node, asked_ms, answer.time_ms)
    said = f"{answer.node} had period {answer.period} in use during period {network.period_at(answer.time_ms)}"
    if answer.period is not None and answer.file is not None:
        finding.count("old lists kept in use", answer.period < network.period_at(asked_ms))
        if flaw := catalogue.flaw(answer.file, answer.period):
            finding.violate(f"{said}, but {flaw}")
        elif answer.period > network.period_at(answer.time_ms + max([0, *offsets])):
            finding.violate(f"{said}, before it was valid")
        elif network.limit_ms(answer.period) < asked_ms + min([0, *offsets]):
            finding.violate(f"{said}, after it had expired")
    else:
        finding.count("answers with no list")

    current = network.period_at(asked_ms + min([0, *offsets]))
    for period in range(current, answer.period or 0, -1):
        if network.limit_ms(period) < answer.time_ms + max([0, *offsets]):
            break
        if must_hold(history, catalogue, answer.node, period, asked_ms):
            finding.violate(f"{said}, although it had served period {period}")
            break


def must_hold(history: History, catalogue: Catalogue, node: str, period: int, time_ms: int) -> bool:
    """It served this document. If it lost its disk since, so did a quorum, from which it must catch up."""

    def since_ms(name: str) -> int:
        served_ms = catalogue.first_served_ms(name, period)
        return time_ms if served_ms is None else served_ms

    if since_ms(node) >= time_ms:
        return False
    lost_disk = any(
        start.node == node and start.disk in ("old", "empty") and since_ms(node) <= start.time_ms <= time_ms
        for start in history.all(Started)
    )
    holders = sum(since_ms(name) < time_ms for name in history.honest_authorities)
    return not lost_disk or holders >= history.network.quorum


def check_recovery(history: History, catalogue: Catalogue, availability: Availability) -> Finding:
    """A round goes on until the next cut: six that come together late have a round's length from then."""
    finding = Finding("recovery", needs="rounds healed")
    network = history.network
    for period in history.periods:
        cut_ms, next_cut_ms = network.cut_ms(period), network.cut_ms(period + 1)
        if availability.connected(period, cut_ms, network.deadline_ms(period)):
            continue
        has_long_views = any(it.period == period and it.view >= SHORT_VIEWS for it in history.all(Decided))
        is_healed = False
        for healed_ms in availability.heals(cut_ms, next_cut_ms - network.round_ms):
            allowed_ms = network.period_ms if has_long_views else network.round_ms
            due_ms = min(healed_ms + allowed_ms, next_cut_ms)
            if connected := availability.connected(period, healed_ms, due_ms):
                is_healed = True
                if late := lateness(catalogue, connected, period, due_ms):
                    finding.violate(f"period {period} healed {healed_ms - cut_ms} ms after its cut: {late}")
                    break
        finding.count("rounds healed", is_healed)
    return finding


def check_caches(history: History, catalogue: Catalogue, availability: Availability) -> Finding:
    """Sound caches hold a document that was due before clients switch to it."""
    finding = Finding("caches", needs="fetches due")
    network = history.network
    for period in history.periods:
        cut_ms, top_ms = network.cut_ms(period), network.valid_after_ms(period)
        if top_ms > cut_ms and availability.connected(period, cut_ms, top_ms):
            sound = {
                c for c in history.caches if history.is_honest(c) and not history.faults(c, cut_ms, top_ms)
            }
            finding.count("fetches due", len(sound))
            if late := lateness(catalogue, sound, period, top_ms):
                finding.violate(f"period {period} began before caches had it: {late}")
    return finding
