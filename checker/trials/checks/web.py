"""Judges servers' `/health`, and the headers, ranges and conditions of their replies by docs/http.md."""

import re
from email.utils import parsedate_to_datetime

from judge.findings import Finding
from judge.network import STALE_PERIODS

from ..events import Request
from ..lists import Lists
from ..record import Record
from . import has_wrong_clock, is_quiet
from .clients import REACTION_MS

TEXTS = re.compile(r"/v1/(document|annex)(/\d+)?")
A_YEAR = "max-age=31536000"
# For an authority that has lost its disk.
RECOVERY_PERIODS = 3


def check(record: Record, lists: Lists) -> list[Finding]:
    return [check_replies(record), check_health(record, lists)]


def check_health(record: Record, lists: Lists) -> Finding:
    """It is 200 in a quiet time, and never while no list is current, or for a cache usable."""
    finding = Finding("health", needs="status 200")
    for request in (it for it in record.all(Request) if it.path == "/health"):
        began_ms, ended_ms, node = request.began_ms, request.ended_ms, request.node
        if record.faults(began_ms, ended_ms) or has_wrong_clock(record, request):
            continue
        finding.count(f"status {request.status}")
        oldest = record.network.period_at(began_ms) - STALE_PERIODS * (node not in record.network.names)
        has_list = any(
            it >= oldest and lists.first_served_ms(it) < ended_ms + REACTION_MS for it in lists.served_ms
        )
        is_well = is_quiet(record, began_ms, ended_ms, node, periods_before=RECOVERY_PERIODS)
        is_current = lists.due(began_ms) == record.network.period_at(ended_ms)
        if (not has_list) if request.status == 200 else (is_well and is_current):
            finding.violate(f"{node} at {ended_ms} gave {request.status}: {record.text(request.file)[:200]!r}")
    return finding


def check_replies(record: Record) -> Finding:
    finding, requests = Finding("http", needs="whole replies"), record.all(Request)
    files: dict[str, str] = {}
    tags: dict[str, str] = {}
    for request in (it for it in requests if TEXTS.fullmatch(it.path) and it.status == 200):
        finding.count("whole replies")
        tag = request.headers.get("etag", "")
        if (files.setdefault(tag, request.file), tags.setdefault(request.file, tag)) != (request.file, tag):
            finding.violate(f"tags and bodies don't go together: {request}")
        if flaw := keeping_flaw(record, request):
            finding.violate(f"{flaw}: {request}")
    for request in requests:
        if request.sent.keys() - {"origin"} and (file := files.get(request.headers.get("etag", ""))):
            finding.count(f"status {request.status}")
            if (request.status, record.text(request.file)) != expected(request, record.text(file)):
                finding.violate(f"a range or a condition wasn't heeded: {request}")
    return finding


def keeping_flaw(record: Record, request: Request) -> str | None:
    headers = request.headers
    if headers.get("access-control-allow-origin") != "*" and "origin" in request.sent:
        return "a web page can't read it"
    if (A_YEAR in headers.get("cache-control", "")) != (request.path != "/v1/document"):
        return "just a named period's text may be kept for a year"
    if "expires" in headers:
        end_ms = record.network.valid_after_ms(int(headers["lanternway-period"]) + 1)
        if 1000 * parsedate_to_datetime(headers["expires"]).timestamp() >= end_ms:
            return "it may be kept after its period"
    return None


def expected(request: Request, text: bytes) -> tuple[int, bytes]:
    sent, tag = request.sent, request.headers["etag"]
    if sent.get("if-none-match") == tag:
        return 304, b""
    if "range" not in sent or sent.get("if-range", tag) != tag:
        return 200, text
    first, last = map(int, sent["range"].removeprefix("bytes=").split("-"))
    return (206, text[first : last + 1]) if first < len(text) else (416, b"")
