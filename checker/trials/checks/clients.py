"""Judges what `fetch` and `follow` wrote and libraries gave, and who saw a client."""

from collections import Counter, defaultdict

from judge.findings import Finding
from judge.tenure import proves_keys

from ..events import Fault, Fetch, View
from ..harms import LOSSES
from ..lists import Lists
from ..record import Record
from . import is_quiet

# The names of the servers that any client may ask when its guards fail begin so.
WITNESSES = ("authority", "fallback", "listed")
GUARDS, GUARDS_IN_A_LIFE, SEE_A_COLD_CLIENT = 4, 8, 12
# A refresh that is over sooner has asked one guard, or two without datagrams.
QUICK_MS = 2000
# A running client has this long to act on the time, beside a failing guard and on a busy machine.
REACTION_MS = 3000


def check(record: Record, lists: Lists) -> list[Finding]:
    checks = check_bytes, check_delivery, check_mirror, check_views, check_following, check_forms
    return [*(it(record, lists) for it in checks), check_exposure(record)]


def check_bytes(record: Record, lists: Lists) -> Finding:
    """`--out` has the signed list that was reported, never outside its time, and no kill sets it back."""
    finding, held = Finding("exact-bytes", needs="fetches"), Counter[str]()
    for fetch in record.all(Fetch):
        period, who = lists.period(fetch.file), f"{fetch.node} at {fetch.ended_ms}"
        if is_misled(record, fetch.began_ms, fetch.ended_ms):
            held[fetch.node] = 0
            continue
        if period < held[fetch.node] and (period or fetch.ended_ms < record.network.limit_ms(held[fetch.node])):
            finding.violate(f"{who} went back from period {held[fetch.node]} to {period}")
        held[fetch.node] = max(period, held[fetch.node])
        finding.count("killed", fetch.code is None)
        if fetch.code != 0:
            continue
        finding.count("fetches")
        finding.count(f"by {fetch.via}")
        finding.count("resumed", fetch.resumes)
        if not period or lists.good[fetch.file or ""].digest != fetch.digest:
            finding.violate(f"{who} reported another list than it wrote")
        elif not lists.is_usable(period, fetch.began_ms, fetch.ended_ms):
            finding.violate(f"{who} used period {period} outside its time")
    return finding


def is_misled(record: Record, began_ms: int, ended_ms: int) -> bool:
    """While six authorities tell a false time, a client may go by that, and give up its lists."""
    return any(it.kind == "false-time" for it in record.faults(began_ms, ended_ms))


def check_delivery(record: Record, lists: Lists) -> Finding:
    """A fetch that is left to end gets the list, if a server that had it was well meanwhile."""
    finding = Finding("delivered", needs="fetches")
    for fetch in record.all(Fetch):
        if fetch.code is None or fetch.only_from == "mirror":
            continue
        due = lists.due(fetch.began_ms)
        holders = (it for it, ms in lists.served_ms.get(due, {}).items() if ms < fetch.began_ms)
        wells = (it for it in holders if not record.faults(fetch.began_ms, fetch.ended_ms, it))
        if not set(wells) - {"archive"} or has_expired_for_all(record, lists, fetch):
            finding.count("with no list to be had")
            continue
        finding.count("fetches")
        finding.counts.update(f"with {it}" for it in (fetch.trouble, fetch.mishap) if it)
        require_period(finding, lists, fetch, due)
    return finding


def has_expired_for_all(record: Record, lists: Lists, fetch: Fetch) -> bool:
    """At some moment of the fetch, the newest list was no longer usable."""
    moments = [*range(fetch.began_ms, fetch.ended_ms, record.network.period_ms // 8), fetch.ended_ms]
    return any(ms >= record.network.limit_ms(lists.due(ms)) for ms in moments)


def require_period(finding: Finding, lists: Lists, fetch: Fetch, due: int) -> None:
    who = f"{fetch.node} ({fetch.trouble}, {fetch.mishap}) at {fetch.ended_ms}"
    if fetch.code != 0:
        finding.violate(f"{who} exited with {fetch.code}: {fetch.error}")
    elif lists.period(fetch.file) < due:
        finding.violate(f"{who} settled for period {lists.period(fetch.file)}, with {due} out")


def check_mirror(record: Record, lists: Lists) -> Finding:
    """A mirror that is left alone has each list, whatever befell it or its folder before."""
    finding = Finding("mirror", needs="fetches")
    for fetch in record.all(Fetch):
        if fetch.only_from == "mirror" and is_quiet(record, fetch.began_ms, fetch.ended_ms, "mirror"):
            finding.count("fetches")
            require_period(finding, lists, fetch, lists.due(fetch.began_ms - REACTION_MS))
    return finding


def check_views(record: Record, lists: Lists) -> Finding:
    """A running client uses no list outside its time, gives up none before it, and reports no split."""
    finding = Finding("in-its-time", needs="views")
    for node in record.nodes(View):
        held, since_ms = 0, 0
        for view in record.all(View, node):
            faults = record.faults(since_ms - REACTION_MS, view.ended_ms, node)
            if any(it.kind in (*LOSSES, "false-time") for it in faults):
                held = 0
            period, who, since_ms = lists.period(view.file), f"{node} at {view.ended_ms}", view.began_ms
            if is_misled(record, view.began_ms, view.ended_ms):
                continue
            # Only a program that runs can remove a file.
            began_ms = view.began_ms - REACTION_MS * view.is_out_file
            is_absent = view.is_out_file and record.faults(began_ms, view.ended_ms, node)
            finding.count("views")
            finding.count("without a list", not view.file)
            if period and not is_absent and not lists.is_usable(period, began_ms, view.ended_ms):
                finding.violate(f"{who} used period {period} outside its time")
            if period < held and (period or view.ended_ms < record.network.limit_ms(held)):
                finding.violate(f"{who} went back from period {held} to {period}")
            if view.splits:
                finding.violate(f"{who} reported a split")
            held = max(held, period)
    return finding


def check_following(record: Record, lists: Lists) -> Finding:
    finding = Finding("follows", needs="views")
    for view in record.all(View):
        if not view.is_dormant and is_quiet(record, view.began_ms, view.ended_ms, view.node):
            finding.count("views")
            if lists.period(view.file) < (due := lists.due(view.began_ms - REACTION_MS)):
                finding.violate(
                    f"{view.node} at {view.began_ms} had period {lists.period(view.file)}, not {due}"
                )
    return finding


def check_forms(record: Record, lists: Lists) -> Finding:
    """Whoever wants a map holds one exactly while relays prove their keys."""
    finding = Finding("maps", needs="maps held")
    uses: list[Fetch | View] = [*record.all(Fetch), *record.all(View)]
    proving = {digest for digest, body in lists.bodies.items() if proves_keys(body.decode())}
    for use in uses:
        if use.file in lists.good:
            is_map = use.file in lists.maps
            finding.count("maps held" if is_map else "lists held")
            if is_map != (use.wants_map and lists.good[use.file].digest in proving):
                finding.violate(f"{use.node} at {use.ended_ms} held a {'map' if is_map else 'list'}")
    return finding


def check_exposure(record: Record) -> Finding:
    finding, guards = Finding("seen", needs="calm fetches"), defaultdict[str, set[str]](set)
    faults, settling_ms = record.all(Fault), 2 * record.network.period_ms
    for fetch in record.all(Fetch):
        if fetch.seen_by is None:
            continue
        seen, who = set(fetch.seen_by), f"{fetch.node} at {fetch.ended_ms}"
        if fetch.only_from:
            finding.count("with --from")
            if seen - {fetch.only_from}:
                finding.violate(f"{who} was to ask only {fetch.only_from}, and asked {sorted(seen)}")
            continue
        if not fetch.is_cold:
            guards[fetch.node] |= {it for it in seen if not it.startswith(WITNESSES)}
        failing = (
            it.began_ms <= fetch.ended_ms and fetch.began_ms < it.ended_ms + settling_ms for it in faults
        )
        if fetch.mishap or any(failing):
            continue
        if fetch.trouble:
            label = f"most that saw a new client with {fetch.trouble}"
            finding.counts[label] = max(finding.counts[label], len(seen) * fetch.is_cold)
            continue
        finding.count("calm fetches")
        quick = fetch.ended_ms - fetch.began_ms < QUICK_MS
        if len(seen) > (SEE_A_COLD_CLIENT if fetch.is_cold else 2 if quick else GUARDS):
            finding.violate(f"{who} (cold: {fetch.is_cold}) was seen by {sorted(seen)}, though nothing failed")
    for client, seen in guards.items():
        if len(seen) > GUARDS_IN_A_LIFE:
            finding.violate(f"{client} had {len(seen)} guards")
    return finding
