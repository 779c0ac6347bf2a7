"""Judges what servers answered, and that they went on."""

from collections import Counter, defaultdict

from judge.findings import Finding

from ..events import Answer, Crash, Fault, Holding, Stall, Stop, Traffic
from ..lists import Lists
from ..record import Record
from . import has_wrong_clock

# A cache may lose 10 s to a false referral and stop asking for feeds after 30 s, and it then needs a snapshot.
OPENING_MS = 60_000
# It may spend 5% of its cap that it has saved and 10% more in debt, and each kill forgets a second of traffic.
MOST_OF_A_CAP = 0.2
STOPPING_MS = 13_000
# The names of caches begin so.
CACHES = ("cache", "fallback", "listed")


def check(record: Record, lists: Lists) -> list[Finding]:
    findings = [it(record, lists) for it in (check_lists, check_caches, check_opening, check_history)]
    return findings + [it(record) for it in (check_cap, check_endurance, check_stops)]


def check_lists(record: Record, lists: Lists) -> Finding:
    finding = Finding("one-list", needs="lists")
    finding.count("lists", len(lists.true))
    finding.count("maps", len(lists.maps))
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
    return [it for it in record.all(Fault, node) if it.kind not in ("pause", "cut")]


def check_caches(record: Record, lists: Lists) -> Finding:
    """A cache gives nothing older than it gave before, or than was out when it started."""
    finding = Finding("caught-up", needs="answers")
    for node, answers in answers_of_caches(record).items():
        given, own = 0, starts(record, node)
        for answer in (it for it in answers if not has_wrong_clock(record, it)):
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
    for node in (it for it in record.nodes(Fault) if it.startswith(CACHES)):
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


def check_stops(record: Record) -> Finding:
    finding = Finding("stops", needs="stops")
    for stop in record.all(Stop):
        finding.count("stops")
        if stop.code != 0 or stop.ended_ms - stop.began_ms > STOPPING_MS:
            finding.violate(f"SIGTERM led to {stop}")
    return finding
