"""Every list that anyone served or used in a trial, verified once."""

import math

from judge.document import Header, NotADocument, check_signatures, read_header

from .record import Answer, Fetch, Record

# A list that one server has just given may not have reached the others.
SPREAD_MS = 1000


class Lists:
    def __init__(self, record: Record) -> None:
        self._network = record.network
        # By file: those that a client may accept, and why it must refuse the others.
        self.good: dict[str, Header] = {}
        self.bad: dict[str, str] = {}
        self.bodies: dict[str, bytes] = {}
        for file in filter(
            None, {it.file for it in record.all(Answer)} | {it.file for it in record.all(Fetch)}
        ):
            body, keyword, rest = record.text(file).partition(b"\nsignature ")
            try:
                header = read_header(record.network, body + b"\n")
                check_signatures(record.network, header, (keyword + rest)[1:].decode("ascii", "replace"))
                self.good[file], self.bodies[header.digest] = header, body + b"\n"
            except NotADocument as error:
                self.bad[file] = str(error)
        true = {it.digest: it for it in self.good.values() if not record.is_void(it.period)}
        self.true = sorted(true.values(), key=lambda it: it.period)
        self._served_ms: dict[int, float] = {}
        for answer in record.all(Answer):
            if (period := self.period(answer.file)) and not record.is_void(period):
                self._served_ms[period] = min(answer.ended_ms, self._served_ms.get(period, math.inf))

    def period(self, file: str | None) -> int:
        """It is 0 for no file, and for a bad one."""
        return self.good[file].period if file in self.good else 0

    def due(self, time_ms: int) -> int:
        """The newest period that had begun by then, and whose list had spread."""
        now = self._network.period_at(time_ms)
        return max(
            (it for it, ms in self._served_ms.items() if it <= now and ms + SPREAD_MS <= time_ms), default=0
        )

    def is_usable(self, period: int, began_ms: int, ended_ms: int) -> bool:
        """At some moment of this time."""
        return self._network.valid_after_ms(period) <= ended_ms and began_ms <= self._network.limit_ms(period)
