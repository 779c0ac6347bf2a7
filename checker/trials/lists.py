"""Every list and map that anyone served or used in a trial, verified once."""

import math
from base64 import b64decode
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property

from judge.commitments import parts, parts_line
from judge.document import Header, NotADocument, check_signatures, read_header
from judge.network import Network

from .events import Answer, Fetch, View
from .listing import Listing
from .record import Record

# A list that one server has just given may not have reached the others.
SPREAD_MS = 1000
MAP_START = b"lanternway-map "


class Lists:
    def __init__(self, record: Record) -> None:
        self._record, self._network = record, record.network
        # By file: those that a client may accept, and why it must refuse the others.
        # A map has its list's header.
        self.good: dict[str, Header] = {}
        self.bad: dict[str, str] = {}
        self.bodies: dict[str, bytes] = {}
        held: list[Answer | Fetch | View] = [*record.all(Answer), *record.all(Fetch), *record.all(View)]
        files = {it.file for it in held if it.file}
        self.maps = {it for it in files if record.text(it).startswith(MAP_START)}
        for file in [*files - self.maps, *self.maps]:
            try:
                self.good[file] = (self._verify_map if file in self.maps else self._verify)(record.text(file))
            except NotADocument as error:
                self.bad[file] = str(error)
        true = {it.digest: it for it in self.good.values() if not record.is_void(it.period)}
        self.true = sorted(true.values(), key=lambda it: it.period)
        # By period and server: when it first gave that list.
        self.served_ms: dict[int, dict[str, int]] = defaultdict(dict)
        for answer in record.all(Answer):
            if (period := self.period(answer.file)) and not record.is_void(period):
                self.served_ms[period].setdefault(answer.node, answer.ended_ms)

    @cached_property
    def listings(self) -> dict[str, Listing]:
        """The true lists whose annexes any server gave, by digest and in order."""
        return {
            it.digest: Listing(it, self.bodies[it.digest].decode(), self._record.text(it.annex).decode())
            for it in self.true
            if self._record.has(it.annex)
        }

    def listing(self, file: str | None) -> Listing | None:
        return self.listings.get(self.good[file].digest) if file in self.good else None

    def of_period(self, period: int) -> Listing | None:
        return next((it for it in self.listings.values() if it.period == period), None)

    def parent(self, listing: Listing) -> Listing | None:
        return self.listings.get(listing.header.parent[1]) if listing.header.parent else None

    def steps(self) -> Iterator[tuple[Listing, Listing]]:
        """Each list after its parent."""
        return ((parent, it) for it in self.listings.values() if (parent := self.parent(it)))

    def chain(self, last: Listing | None) -> list[Listing]:
        """The list's ancestors, as far back as they were seen, and then itself."""
        chain = []
        while last:
            chain.append(last)
            last = self.parent(last)
        return chain[::-1]

    def last_chain(self) -> list[Listing]:
        return self.chain(next(reversed(self.listings.values()), None))

    def period(self, file: str | None) -> int:
        """It is 0 for no file, and for a bad one."""
        return self.good[file].period if file in self.good else 0

    def first_served_ms(self, period: int) -> float:
        return min(self.served_ms.get(period, {}).values(), default=math.inf)

    def due(self, time_ms: int) -> int:
        """The newest period that had begun by then, and whose list had spread."""
        now = self._network.period_at(time_ms)
        spread = (it for it in self.served_ms if it <= now and self.first_served_ms(it) + SPREAD_MS <= time_ms)
        return max(spread, default=0)

    def is_usable(self, period: int, began_ms: int, ended_ms: int) -> bool:
        """At some moment of this time."""
        return self._network.valid_after_ms(period) <= ended_ms and began_ms <= self._network.limit_ms(period)

    def _verify(self, text: bytes) -> Header:
        header = verify(self._network, text)
        self.bodies[header.digest] = split(text)[0]
        return header

    def _verify_map(self, text: bytes) -> Header:
        """Its header, entries and root of keys must give the `parts` line of the list that is signed."""
        body, signatures = split(text)
        try:
            first, start = body[:-1].decode("ascii").split("\n", 1)
            line = f"\n{parts_line([*parts(start)[:2], b64decode(first.split(' ')[1] + '=')])}\n".encode()
        except ValueError as error:
            raise NotADocument(f"it is a malformed map: {error!r}") from error
        for header in self.good.values():
            if self.bodies[header.digest].endswith(line):
                check_signatures(self._network, header, signatures)
                return header
        raise NotADocument("it is the map of no list that was seen")


def split(text: bytes) -> tuple[bytes, str]:
    body, keyword, rest = text.partition(b"\nsignature ")
    return body + b"\n", (keyword + rest)[1:].decode("ascii", "replace")


def verify(network: Network, text: bytes) -> Header:
    body, signatures = split(text)
    header = read_header(network, body)
    check_signatures(network, header, signatures)
    return header
