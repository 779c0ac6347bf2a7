"""Judges what servers answered and what clients got in a trial."""

from collections import Counter, defaultdict
from pathlib import Path

from judge.findings import Finding, Report

from . import receipts
from .lists import Lists
from .record import Answer, Crash, Fault, Fetch, Holding, Record, Stall, Traffic

# A cache may lose 10 s to a false referral and stop asking for feeds after 30 s, and it then needs a snapshot.
OPENING_MS = 60_000
# It may spend 5% of its cap that it has saved and 10% more in debt, and each kill forgets a second of traffic.
MOST_OF_A_CAP = 0.2
# The names of the servers that any client may ask when its guards fail begin so.
WITNESSES = ("authority", "fallback", "listed")
GUARDS, GUARDS_IN_A_LIFE, SEE_A_COLD_CLIENT = 4, 8, 12
# A refresh that is over sooner has asked one guard, or two without datagrams.
QUICK_MS = 2000


def judge_trial(folder: Path) -> Report:
    record = Record(folder)
    lists = Lists(record)
    checks = [check_lists, check_caches, check_opening, check_history, check_bytes, check_delivery]
    findings = [check(record, lists) for check in checks]
    findings += [check(record) for check in (check_exposure, check_cap, check_endurance)]
    return Report([], findings + receipts.check(record, lists))


def check_lists(record: Record, lists: Lists) -> Finding:
    finding = Finding("one-list", needs="lists")
    finding.count("lists", len(lists.true))
    for file, flaw in lists.bad.items():
        finding.violate(f"file {file[:12]} was served or used, but {flaw}")
    for period, count in Counter(it.period for it in lists.true).items():
        if count > 1:
            finding.violate(f"period {period} has {count} lists")
    for answer in record.all(Answer):
        if answer.asked and answer.file and lists.period(answer.file) != answer.asked:
            finding.violate(f"{answer.node} gave period {lists.period(answer.file)} for {answer.asked}")
    return finding


def answers_of_caches(record: Record) -> dict[str, list[Answer]]:
    answers = defaultdict(list)
    for answer in record.all(Answer):
        if answer.node not in record.network.names and not answer.asked and answer.status in (200, 404):
            answers[answer.node].append(answer)
    return answers


def starts(record: Record, node: str) -> list[Fault]:
    return [it for it in record.all(Fault, node) if it.kind != "pause"]


def check_caches(record: Record, lists: Lists) -> Finding:
    """A cache gives nothing older than it gave before, or than was out when it started."""
    finding = Finding("caught-up", needs="answers")
    for node, answers in answers_of_caches(record).items():
        given, own = 0, starts(record, node)
        for answer in answers:
            finding.count("answers")
            period = lists.period(answer.file)
            least = max([given, *(lists.due(it.ended_ms) for it in own if it.ended_ms <= answer.began_ms)])
            if period < least and answer.ended_ms < record.network.limit_ms(least):
                finding.violate(f"{node} gave period {period} at {answer.ended_ms}, and owed {least}")
            if period and not lists.is_usable(period, answer.began_ms, answer.ended_ms):
                finding.violate(f"{node} had period {period} in use at {answer.ended_ms}, outside its time")
            given = max(given, period)
    return finding


def check_opening(record: Record, lists: Lists) -> Finding:
    finding, slowest_ms = Finding("opens", needs="starts"), 0
    answers = answers_of_caches(record)
    for node in {it.node for it in record.all(Fault)} - set(record.network.names):
        faults = record.all(Fault, node)
        for start in starts(record, node):
            given = (
                it.ended_ms for it in answers[node] if it.began_ms >= start.ended_ms and lists.period(it.file)
            )
            wait_ms = min(given, default=start.ended_ms + 2 * OPENING_MS) - start.ended_ms
            if any(
                0 <= it.began_ms - start.ended_ms < min(wait_ms, OPENING_MS) for it in faults if it != start
            ):
                finding.count("hit again before it opened")
                continue
            finding.count("starts")
            finding.count("empty", start.kind == "empty-disk")
            slowest_ms = max(slowest_ms, wait_ms)
            if wait_ms > OPENING_MS:
                finding.violate(f"{node} started at {start.ended_ms}, and gave no list in {OPENING_MS} ms")
    finding.count("slowest, ms", slowest_ms)
    return finding


def check_history(record: Record, lists: Lists) -> Finding:
    finding = Finding("history", needs="lists held")
    parents = {it.parent[0] for it in lists.true if it.parent}
    for holding in record.all(Holding):
        finding.count("lists held", len(holding.periods))
        if lacks := {it for it in parents if it <= lists.due(holding.began_ms)} - set(holding.periods):
            finding.violate(f"{holding.node} ended without periods {sorted(lacks)}")
    return finding


def check_bytes(record: Record, lists: Lists) -> Finding:
    """`--out` has the signed list that was reported, never outside its time, and no kill sets it back."""
    finding, held = Finding("exact-bytes", needs="fetches"), Counter[str]()
    for fetch in record.all(Fetch):
        period, who = lists.period(fetch.file), f"{fetch.node} at {fetch.ended_ms}"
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


def check_delivery(record: Record, lists: Lists) -> Finding:
    """Each client can reach some server that is well, so a fetch that is left to end gets the list."""
    finding = Finding("delivered", needs="fetches")
    for fetch in record.all(Fetch):
        if fetch.code is None:
            continue
        finding.count("fetches")
        finding.counts.update(f"with {it}" for it in (fetch.trouble, fetch.mishap) if it)
        who, due = (
            f"{fetch.node} ({fetch.trouble}, {fetch.mishap}) at {fetch.ended_ms}",
            lists.due(fetch.began_ms),
        )
        if fetch.code != 0:
            finding.violate(f"{who} exited with {fetch.code}: {fetch.error}")
        elif lists.period(fetch.file) < due:
            finding.violate(f"{who} settled for period {lists.period(fetch.file)}, with {due} out")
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


def check_cap(record: Record) -> Finding:
    finding = Finding("cap", needs="bytes sent")
    for traffic in record.all(Traffic):
        finding.count("bytes sent", traffic.sent_bytes)
        if traffic.sent_bytes > MOST_OF_A_CAP * traffic.cap_bytes:
            finding.violate(f"{traffic.node} sent {traffic.sent_bytes} bytes of {traffic.cap_bytes} at once")
    return finding


def check_endurance(record: Record) -> Finding:
    finding = Finding("endures", needs="faults")
    for fault in record.all(Fault):
        finding.count("faults")
        finding.count(fault.kind)
    for crash in record.all(Crash):
        finding.violate(f"{crash.node} had ended by itself at {crash.ended_ms}")
    for stall in record.all(Stall):
        finding.violate(f"no list came from {stall.began_ms} to {stall.ended_ms}")
    return finding
