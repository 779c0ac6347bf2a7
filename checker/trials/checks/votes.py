"""Judges each list by what the operators had set, and by the production rules."""

import math
from collections import Counter

from judge.findings import Finding

from ..events import Run, Setting
from ..listing import Listing
from ..lists import Lists
from ..record import Record
from . import is_quiet

# A setting takes effect within a second. The rest is for a busy machine.
READING_MS = 2500
SANCTIONS = ("bad-exit", "reject")
FOUNDING_DOCUMENTS, GUARD_AGE, FULL_WEIGHT_AGE = 4, 192, 168
FIRST_WEIGHT, MOST_WEIGHT, MOST_ON_AN_ADDRESS = 20, 10_000, 16
# A range gets 14% of each position, and a listed weight may stay while it is within a quarter of its due.
MOST_OF_A_POSITION = 0.14 * 1.25


def check(record: Record, lists: Lists) -> list[Finding]:
    settings, sanctions = Finding("settings", needs="changes"), Finding("sanctions", needs="lists with one")
    for name in sorted({it.name for it in record.all(Setting)}):
        check_setting(sanctions if name.startswith(SANCTIONS) else settings, record, lists, name)
    strict = [it for it in lists.listings.values() if it.words("param production-rules")]
    return [
        settings,
        sanctions,
        check_ages(lists, strict),
        check_shares(lists, strict),
        check_keys(record, lists),
    ]


def check_keys(record: Record, lists: Lists) -> Finding:
    """A revocation is in the next list of a quiet time and in all later ones."""
    finding, network = Finding("signing-keys", needs="revocations"), record.network
    for run in record.all(Run):
        if run.what not in ("rotate", "revoke") or run.code != 0:
            continue
        seat, floor = network.names.index(run.node), run.said["serial"] * (run.what == "revoke")
        later = [it for it in lists.last_chain() if network.cut_ms(it.period) > run.ended_ms + READING_MS]
        quiet = (
            it for it in later if is_quiet(record, network.cut_ms(it.period), network.cut_ms(it.period + 1))
        )
        if first := next(quiet, None):
            finding.count("revocations" if floor else "rotations")
            if lacking := [it for it in later[later.index(first) :] if it.header.floors.get(seat, 0) < floor]:
                finding.violate(f"period {lacking[0].period} lacks the revocation of {run}")
    return finding


def shown(listing: Listing, name: str) -> int | None:
    """The setting's value in this list, if that tells it."""
    kind, subject = name.split(" ")
    if kind not in SANCTIONS:
        words = listing.words(name)
        return int(words[0]) if words and kind == "param" else int(bool(words))
    if not (entry := listing.entries.get(subject)):
        return None
    return int(entry.has("BadExit") if kind == "bad-exit" else not entry.has("Valid"))


def check_setting(finding: Finding, record: Record, lists: Lists, name: str) -> None:
    """It takes a majority of the seats, but to impose a sanction only one of the merged votes."""
    is_sanction = name.startswith(SANCTIONS)
    for parent, child in lists.steps():
        old, new = shown(parent, name), shown(child, name)
        if old is None or new is None:
            continue
        votes = [may_have_voted(record, seat, name, child.period) for seat in child.header.voters]
        finding.count("changes", old != new)
        finding.count("lists with one", is_sanction and new)
        for value in {new}.union(*votes):
            needed = (len(votes) if is_sanction and value else len(record.network.names)) // 2 + 1
            if value == new != old and sum(value in it for it in votes) < needed:
                finding.violate(f"period {child.period} sets {name} to {new} on {votes}")
            if value != new and votes.count({value}) >= needed:
                finding.violate(f"period {child.period} has {name} at {new} against {votes}")


def may_have_voted(record: Record, seat: int, name: str, period: int) -> set[int]:
    node, network = record.network.names[seat], record.network
    began_ms, ended_ms = network.cut_ms(period) - READING_MS, network.cut_ms(period + 1)
    # One that was paused may vote before it has read its file again.
    pauses = (it for it in record.faults(began_ms, ended_ms, node) if it.kind == "pause")
    began_ms = min([began_ms, *(it.began_ms - READING_MS for it in pauses)])
    written = [it for it in record.all(Setting, node) if it.name == name and it.began_ms <= ended_ms]
    earlier = [it for it in written if it.ended_ms < began_ms]
    return {it.value for it in written[max(0, len(earlier) - 1) :]}


def check_ages(lists: Lists, strict: list[Listing]) -> Finding:
    """A relay that came after the founding is no guard yet, and has no more weight than it has earned."""
    finding, first_heights = Finding("ages", needs="young relays"), dict[str, int]()
    for listing in lists.listings.values():
        for relay in listing.relays:
            first_heights.setdefault(relay.id, listing.height)
    for listing in strict:
        founded = min(map(int, listing.words("founding-height")), default=math.inf) + FOUNDING_DOCUMENTS
        for relay in (it for it in listing.usable.values() if first_heights[it.id] > founded):
            finding.count("young relays")
            age = listing.height - first_heights[relay.id] + 1
            # It doubles in steps, so it may be one step above the smooth curve.
            earned = 2 * FIRST_WEIGHT * (MOST_WEIGHT / FIRST_WEIGHT) ** min(1, age / FULL_WEIGHT_AGE)
            if relay.weight > earned or (relay.has("Guard") and age < GUARD_AGE):
                finding.violate(f"period {listing.period} has {relay} at age {age}")
    return finding


def check_shares(lists: Lists, strict: list[Listing]) -> Finding:
    """Of an address's places, and of the first hops' weight once the same ranges have had guards a while."""
    finding = Finding("shares", needs="lists")
    for listing in strict:
        finding.count("lists")
        for host, count in Counter(it.host for it in listing.usable.values()).items():
            finding.count("full addresses", count == MOST_ON_AN_ADDRESS)
            if count > MOST_ON_AN_ADDRESS:
                finding.violate(f"period {listing.period} has {count} relays in use at {host}")
        recent, weights = lists.chain(listing)[-3:], first_hop_weights(listing)
        if (
            len(recent) == 3
            and weights
            and all(first_hop_weights(it).keys() == weights.keys() for it in recent)
        ):
            finding.count("with settled weights")
            wide_range, weight = weights.most_common(1)[0]
            if weight > MOST_OF_A_POSITION * weights.total():
                share = weight / weights.total()
                finding.violate(f"period {listing.period} gives {share:.0%} of first hops to {wide_range}")
    return finding


def first_hop_weights(listing: Listing) -> Counter[str]:
    guard_only, _, both, _ = map(int, listing.words("position-weights"))
    weights = Counter[str]()
    for relay in listing.usable.values():
        if relay.has("Guard") and not relay.has("BadExit"):
            weights[relay.wide_range] += relay.weight * (both if relay.has("Exit") else guard_only)
    return +weights
