"""Judges each list by what the relay hosts' files said."""

from judge.findings import Finding

from ..events import Section, Setting
from ..listing import Entry
from ..lists import Lists
from ..record import Record
from . import is_quiet

# A change is taken up within 2 s, and a relay is probed once a period.
SETTLING_PERIODS = 3


def check(record: Record, lists: Lists) -> list[Finding]:
    finding = Finding("agents", needs="edits shown")
    rejected = {it.name.removeprefix("reject ") for it in record.all(Setting)}
    hosts = [it.address.rsplit(":", 1)[0] for it in record.all(Section) if it.address]
    for relay in record.nodes(Section):
        sections = record.all(Section, relay)
        # One that is rejected, or that shares its address, may rightly be kept out.
        is_owed = relay not in rejected and hosts.count((sections[0].address or "").rsplit(":", 1)[0]) <= len(
            sections
        )
        for listing in lists.listings.values():
            entry, cut_ms = listing.entries.get(relay), record.network.cut_ms(listing.period)
            written = [it for it in sections if it.began_ms < cut_ms + record.network.period_ms]
            if entry and entry.key not in {it.key for it in written}:
                finding.violate(f"period {listing.period} has a key that was never given: {entry}")
            if not (is_owed and written and is_settled(record, written[-1], cut_ms)):
                continue
            last = written[-1]
            finding.count(
                "relays taken out" if not last.address else "edits shown" if written[1:] else "unedited"
            )
            if not is_shown(last, entry):
                finding.violate(f"period {listing.period} has {entry} for {last}")
    return [finding]


def is_settled(record: Record, section: Section, cut_ms: int) -> bool:
    period_ms = record.network.period_ms
    is_old = max(section.ended_ms, record.network.genesis_ms) < cut_ms - SETTLING_PERIODS * period_ms
    return is_old and is_quiet(
        record, cut_ms, cut_ms + period_ms, section.host, periods_before=SETTLING_PERIODS
    )


def is_shown(section: Section, entry: Entry | None) -> bool:
    if not entry or not section.address:
        return not section.address and not (entry and entry.has("Running"))
    listed = entry.address, entry.nickname, entry.key, entry.policy
    return entry.is_usable and listed == (section.address, section.nickname, section.key, section.policy)
