"""Judges each receipt of a trial against every later list: it is shown, and nothing older displaces it."""

import math

from judge.document import Header
from judge.findings import Finding
from judge.uploads import IDLE_DOCUMENTS

from ..events import Command, Fault, Forgetting, Retirement, Run
from ..listing import Entry
from ..lists import Lists
from ..record import Record

# Holders that return have this many periods before the cut of the list that must show a late upload.
REPOSTING_PERIODS = 2
# A receipt for a later period than this was given on wrong clocks.
MOST_PERIODS_AHEAD = 10


def check(record: Record, lists: Lists) -> list[Finding]:
    kept, order = Finding("receipts", needs="receipts"), Finding("order", needs="receipts")
    revoked = Finding("revoked-keys", needs="receipts that revoke")
    commands = record.all(Command)
    chain = [(it.header, it.entries) for it in lists.listings.values()] if commands else []
    for receipt in (it for it in commands if it.revision):
        first, rivals = first_owed(record, receipt), record.all(Command, receipt.node)
        owed = [(header, entries.get(receipt.node)) for header, entries in chain if header.period >= first]
        if not owed:
            continue
        kept.count("receipts")
        kept.count("by signing keys", receipt.serial > 0)
        kept.count("for void periods", record.is_void(receipt.listed_from or 0))
        early = [
            it.get(receipt.node) for header, it in chain if (receipt.listed_from or 0) <= header.period < first
        ]
        is_newest = any(entry and entry.revision == receipt.revision for _, entry in owed)
        kept.count("listed late", is_newest and not all(is_shown(receipt, it) for it in early))
        if lapse := first_lapse(receipt, owed):
            kept.violate(f"{receipt} is not honoured by period {lapse[0].period}, which has {lapse[1]}")
        order.count("receipts")
        order.count(
            "after a command without one", any(not it.revision and precedes(it, receipt) for it in rivals)
        )
        revoked.count("receipts that revoke", receipt.revokes_below > 0)
        revoked.count("tries with a revoked key", sum(is_retry(it, receipt) for it in rivals))
        for header, entry in owed:
            authors = [it for it in rivals if entry and may_have_signed(record, it, entry, header)]
            shows = f"period {header.period} has {entry} in place of {receipt}"
            if entry and all(precedes(it, receipt) for it in authors):
                order.violate(shows)
                break
            if entry and all(it.serial < receipt.revokes_below for it in authors):
                revoked.violate(shows)
                break
    return [kept, order, revoked, check_retirements(record, lists)]


def check_retirements(record: Record, lists: Lists) -> Finding:
    finding = Finding("retirements", needs="retirements")
    for retirement in record.all(Retirement):
        first = first_owed(record, retirement)
        owed = [it for it in lists.listings.values() if it.period >= first]
        finding.count("retirements", bool(owed))
        for listing in owed:
            entry = listing.entries.get(retirement.node)
            is_barred = f"\nretired {retirement.node} " in listing.annex
            if not (entry.standing == "retired" and not entry.is_usable if entry else is_barred):
                finding.violate(f"after {retirement}, period {listing.period} has {entry}")
                break
        # An authority that is behind may stamp an upload that the merge then passes over, but not six of them.
        shown_ms = min((lists.first_served_ms(it.period) for it in owed[1:]), default=math.inf)
        for run in (it for it in record.all(Run, retirement.node) if it.began_ms > shown_ms):
            finding.count("tries to return")
            if run.code == 0:
                finding.violate(f"{run.node} got a receipt at {run.ended_ms}, though its key was retired")
    return finding


def first_owed(record: Record, receipt: Command | Retirement) -> int:
    """The period that it names, unless that is void or its stamps were forgotten."""
    network, named = record.network, receipt.listed_from or 0

    def first_cut_after(time_ms: int) -> int:
        return next(it for it in range(network.period_at(time_ms), 2**32) if network.cut_ms(it) >= time_ms)

    if record.is_void(named) and named > network.period_at(receipt.ended_ms) + MOST_PERIODS_AHEAD:
        ends = (
            it.ended_ms for it in record.all(Fault) if it.kind == "voiding" and it.ended_ms > receipt.began_ms
        )
        return first_cut_after(min(ends))
    for loss in record.all(Forgetting):
        if loss.began_ms <= receipt.ended_ms and receipt.began_ms <= loss.restored_ms:
            return first_cut_after(loss.ended_ms) + REPOSTING_PERIODS
    return named


def is_shown(receipt: Command, entry: Entry | None) -> bool:
    # A list without the relay is as its farewell would have left it.
    return entry.revision >= (receipt.revision or 0) if entry else receipt.nickname is None


def first_lapse(
    receipt: Command, owed: list[tuple[Header, Entry | None]]
) -> tuple[Header, Entry | None] | None:
    """An entry may go once it has been idle for long enough."""
    idle_since = None
    for header, entry in owed:
        is_dropped = not entry and idle_since is not None and header.height - idle_since >= IDLE_DOCUMENTS
        if not (is_shown(receipt, entry) or is_dropped):
            return header, entry
        idle_since = entry.idle_since if entry else idle_since
    return None


def may_have_signed(record: Record, command: Command, entry: Entry, header: Header) -> bool:
    is_in_time = command.began_ms < record.network.cut_ms(header.period + 1)
    # A farewell repeats an earlier command's nickname.
    nickname = entry.nickname if entry.standing == "active" else None
    return is_in_time and command.nickname == nickname and entry.revision <= (command.revision or 2**32)


def precedes(command: Command, receipt: Command) -> bool:
    return command.ended_ms <= receipt.began_ms


def is_retry(command: Command, receipt: Command) -> bool:
    return command.serial < receipt.revokes_below and command.began_ms >= receipt.ended_ms
