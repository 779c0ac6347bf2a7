"""Judges what the archive kept, and works out the answer to each of its queries from the lists."""

import csv
import json
from base64 import b64decode
from collections.abc import Iterator
from ipaddress import ip_address, ip_network
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from judge.findings import Finding

from ..events import Answer, Request, Run
from ..harms import LOSSES
from ..listing import Entry, Listing
from ..lists import Lists
from ..record import Record
from . import is_quiet

ARCHIVE = "archive"
FLAGS = ["BadExit", "Exit", "Fast", "Guard", "Running", "Stable", "Valid"]


def check(record: Record, lists: Lists) -> list[Finding]:
    return [check_keeping(record, lists), check_queries(record, lists), check_backups(record)]


def check_keeping(record: Record, lists: Lists) -> Finding:
    """It denies no list that it has given from the same disk, and ends with the chain and its votes."""
    finding, given_ms = Finding("archive-keeps", needs="lists at the end"), dict[int, int]()
    last_answers = {it.asked: it for it in record.all(Answer, ARCHIVE)}
    for answer in record.all(Answer, ARCHIVE):
        period = answer.asked or 0
        if answer.file:
            finding.count("answers")
            given_ms[period] = answer.began_ms
        elif answer.status == 404 and period in given_ms and not record.is_void(period):
            if not any(it.kind in LOSSES for it in record.faults(given_ms[period], answer.ended_ms, ARCHIVE)):
                finding.violate(f"it gave period {period} at {given_ms[period]}, and none at {answer.ended_ms}")
    requests = record.all(Request)
    swept = {int(it.path.rsplit("/", 1)[1]) for it in requests if it.path.startswith("/v1/period/")}
    for listing in (it for it in lists.last_chain() if it.period in swept):
        finding.count("lists at the end")
        if lists.listing(last_answers[listing.period].file) is not listing:
            finding.violate(f"it ended without the list of period {listing.period}")
        # Authorities are asked only for the votes that it lacks.
        if any(it.path == f"/v1/evidence/{listing.period}" and it.status == 200 for it in requests):
            finding.violate(f"it ended without the votes of period {listing.period}, which an authority has")
    return finding


def check_backups(record: Record) -> Finding:
    """A copy of the running archive passes its audit, unless the archive's own disk has had a loss."""
    finding = Finding("archive-backups", needs="passed")
    for run in record.all(Run, "backup"):
        finding.count(answer := run.said.get("check", "refused"))
        has_lost = any(it.kind in LOSSES for it in record.faults(0, run.ended_ms, ARCHIVE))
        if (
            answer != "passed"
            and not has_lost
            and is_quiet(record, run.given["copied_ms"], run.ended_ms, ARCHIVE)
        ):
            finding.violate(f"a copy of the archive isn't whole: {run}")
    return finding


def check_queries(record: Record, lists: Lists) -> Finding:
    finding = Finding("archive-queries", needs="/v1/relays")
    judges = {"/v1/relays": relays, "/v1/relays.csv": table, "/v1/totals.csv": totals, "/v1/votes/": votes}
    for request in record.all(Request, ARCHIVE):
        url = urlsplit(request.path)
        kind = url.path.rstrip("0123456789")
        # Until it has the new network file, it goes by void lists.
        if kind not in judges or request.status != 200 or record.faults(request.began_ms, request.ended_ms):
            continue
        text = record.text(request.file).decode()
        pairs = list(judges[kind](lists, request, dict(parse_qsl(url.query)), text))
        finding.count(kind, bool(pairs))
        if wrong := next((it for it in pairs if it[0] != it[1]), None):
            finding.violate(f"{request.path} at {request.ended_ms} gave {wrong[0]} for {wrong[1]}")
    return finding


# What it said, each beside what it should have said.
Pairs = Iterator[tuple[object, object]]


def relays(lists: Lists, _: Request, query: dict[str, str], text: str) -> Pairs:
    page = json.loads(text)
    chain = lists.chain(lists.of_period(page["period"]))
    if not page["complete"] or not chain or chain[0].height > 1:
        return
    last = {it.id: (it, listing.period) for listing in chain for it in listing.relays}
    after, until = rank(query.get("after", "")), rank(page["next"]) if page["next"] else b"\xff" * 17
    expected = [
        it
        for it in sorted(last, key=rank)
        if after < rank(it) <= until
        and (last[it][1] == page["period"]) != ("listed" in query)
        and matches(last[it][0], query)
    ]
    yield [it["id"] for it in page["relays"]], expected
    for said in page["relays"]:
        relay, period = last.get(said["id"], (None, 0))
        fields = relay and [relay.nickname, [relay.address], relay.flags, relay.weight, period]
        yield [said[it] for it in ("nickname", "addresses", "flags", "weight", "last_listed")], fields
        history = [
            (it["period"], (it["flags"], it["weight"]) if it["listed"] else None) for it in said["history"]
        ]
        yield history, changes(chain, said["id"])[-int(query["history"]) :]


def rank(relay: str) -> bytes:
    return b64decode(relay + "==") if relay else b""


def matches(relay: Entry, query: dict[str, str]) -> bool:
    return (
        relay.has(*filter(None, query.get("flag", "").split(",")))
        and query.get("nickname", "").lower() in relay.nickname.lower()
        and ip_address(relay.host) in ip_network(query.get("address", "0.0.0.0/0"))
    )


def changes(chain: list[Listing], relay: str) -> list[tuple[int, Any]]:
    states = [(it.period, (entry := it.entries.get(relay)) and (entry.flags, entry.weight)) for it in chain]
    return [now for now, before in zip(states, [(0, None), *states], strict=False) if now[1] != before[1]]


def table(lists: Lists, request: Request, query: dict[str, str], text: str) -> Pairs:
    """A list may come after the request, and one that was passed over may never reach the archive."""
    rows = list(csv.DictReader(text.splitlines()))
    if rows and (listing := lists.of_period(int(rows[0]["period"]))):
        at = int(query["at"])
        due = [it.period for it in lists.last_chain() if it.period <= min(at, lists.due(request.began_ms) - 1)]
        yield max(due, default=0) <= listing.period <= at, True
        yield (
            [(it["id"], it["ipv4"], it["flags"].split(), int(it["weight"])) for it in rows],
            [(it.id, it.address, it.flags, it.weight) for it in listing.relays],
        )


def totals(lists: Lists, request: Request, _: dict[str, str], text: str) -> Pairs:
    rows = {int(it["period"]): it for it in csv.DictReader(text.splitlines())}
    if "lanternway-missing" not in request.headers:
        yield (
            [it.period for it in lists.chain(lists.of_period(max(rows, default=0))) if it.period not in rows],
            [],
        )
    for period, row in rows.items():
        if listing := lists.of_period(period):
            groups = {flag.lower(): [it for it in listing.relays if it.has(flag)] for flag in FLAGS}
            for name, group in (groups | {"relays": listing.relays}).items():
                said = period, name, int(row[name]), int(row[f"{name}_weight"])
                yield said, (period, name, len(group), sum(it.weight for it in group))


def votes(lists: Lists, request: Request, _: dict[str, str], text: str) -> Pairs:
    said = json.loads(text)
    if listing := lists.of_period(int(request.path.rsplit("/", 1)[1])):
        yield (said["digest"], len(said["votes"])), (listing.header.digest, len(listing.header.voters))
