"""Judges when each list was signed, and what it carries on from its parent."""

import re
from collections import Counter

from judge.commitments import check_frontier, check_log, check_parts, spell, tree_root
from judge.findings import Finding
from judge.tenure import check_tenure, check_vacated
from judge.uploads import IDLE_DOCUMENTS

from ..events import ALL, Fault, Request
from ..listing import Listing
from ..lists import Lists
from ..record import Record

# A fault is noted just before it is caused.
ONSET_MS = 500


def check(record: Record, lists: Lists) -> list[Finding]:
    findings = [it(lists) for it in (check_commitments, check_random, check_drops)]
    return [check_signing(record, lists), check_checkpoints(record, lists), *findings]


def check_signing(record: Record, lists: Lists) -> Finding:
    """No list comes before its cut, or of a void period, or of a round in which no quorum was there."""
    finding, network = Finding("signed-in-turn", needs="lists"), record.network
    periods = {it.period for it in lists.true}
    finding.count("lists", len(periods))
    for period in range(2, max(periods, default=0) + 1):
        cut_ms, end_ms = network.cut_ms(period), network.cut_ms(period + 1)
        faults = (it for it in record.faults(cut_ms, cut_ms, *network.names) if it.node != ALL)
        absent = {it.node for it in faults if it.began_ms + ONSET_MS < cut_ms and end_ms < it.ended_ms}
        if len(network.names) - len(absent) < network.quorum:
            finding.count("rounds without a quorum")
            if period in periods:
                finding.violate(f"period {period} has a list, though {sorted(absent)} were away")
        if lists.first_served_ms(period) < cut_ms - network.skew_ms:
            finding.violate(f"the list of period {period} was served before its cut")
    for fault in (it for it in record.all(Fault) if it.kind == "coming-voiding"):
        passed = range(network.period_at(fault.began_ms), network.period_at(fault.ended_ms) + 1)
        for period in filter(record.is_void, passed):
            finding.count("void periods")
            if any(it.period == period for it in lists.good.values()):
                finding.violate(f"period {period} was voided before it came, and has a list")
    return finding


def check_commitments(lists: Lists) -> Finding:
    """The lines `height`, `parts` and `log`, and the words `since=`."""
    finding = Finding("commitments", needs="lists")
    for parent, child in lists.steps():
        finding.count("lists")
        try:
            check_parts(child.body)
            check_frontier(child.body, child.annex)
            check_log(child.body, leaf(parent), parent.body, parent.annex)
            check_tenure(child.body, parent.body, parent.annex)
            check_vacated(child.body, child.annex, parent.body, parent.annex)
        except ValueError as error:
            finding.violate(f"period {child.period} has a {error}")
        if child.height != parent.height + 1:
            finding.violate(f"period {child.period} has height {child.height} after {parent.height}")
    for listing in list(lists.listings.values())[1:]:
        if not listing.header.parent:
            finding.violate(f"period {listing.period} begins the chain anew")
    return finding


def leaf(listing: Listing) -> bytes:
    return f"{listing.period} {listing.header.digest}\n".encode()


def check_checkpoints(record: Record, lists: Lists) -> Finding:
    """Each is of a beginning of the last chain, unless it has lists that were voided."""
    finding, chain = Finding("checkpoints", needs="checkpoints"), lists.last_chain()
    for request in record.all(Request):
        if request.path != "/v1/log/checkpoint" or request.status != 200:
            continue
        origin, size, root = record.text(request.file).decode().split("\n")[:3]
        leaves = [leaf(it) for it in chain if it.height >= int(origin.split("/")[3])][: int(size)]
        if record.faults(request.began_ms, request.ended_ms) or chain[0].height > 1:
            continue
        finding.count("checkpoints")
        if len(leaves) != int(size) or f"{spell(tree_root(leaves))}=" != root:
            finding.violate(
                f"{request.node} at {request.ended_ms} signed a log of {size} that is off the chain"
            )
    return finding


def check_random(lists: Lists) -> Finding:
    finding, values = Finding("random", needs="values"), Counter[str]()
    for listing in lists.listings.values():
        if words := listing.words("random"):
            finding.count("values")
            finding.count("drawn", is_drawn(listing))
            values[words[1]] += 1
    for value in (it for it, count in values.items() if count > 1):
        finding.violate(f"the value {value} came twice")
    return finding


def is_drawn(listing: Listing) -> bool:
    """By docs/formats/random.md."""
    names_a_new_voiding = re.search(rf"(?m)^voided \d+ \d+ {listing.height}$", listing.body)
    return listing.words("random")[:1] == [str(listing.period - 1)] and not names_a_new_voiding


def check_drops(lists: Lists) -> Finding:
    """An entry goes exactly when it has been idle for long enough, and so no outage drops one."""
    finding = Finding("drops", needs="entries carried on")
    for parent, child in lists.steps():
        for name, entry in parent.entries.items():
            idle = 0 if entry.idle_since is None else child.height - entry.idle_since
            later = child.entries.get(name)
            finding.count("entries carried on" if later else "dropped")
            if not later and idle < IDLE_DOCUMENTS:
                finding.violate(f"period {child.period} drops {entry}")
            if later and later.idle_since == entry.idle_since and idle > IDLE_DOCUMENTS:
                finding.violate(f"period {child.period} still has {entry}")
    return finding
