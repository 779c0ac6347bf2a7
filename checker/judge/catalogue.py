"""Every file that was served in a run, verified once."""

import hashlib
from collections import defaultdict

from .document import Header, NotADocument, check_signatures, read_header
from .events import Served
from .history import History, HistoryError


class Catalogue:
    def __init__(self, history: History) -> None:
        # By the file's SHA-256: those that a client may accept, and why it must refuse the others.
        self.good: dict[str, Header] = {}
        self.bad: dict[str, str] = {}
        by_body: dict[str, dict[tuple[str, str], None]] = defaultdict(dict)
        for served in history.all(Served):
            by_body[served.digest][served.file, served.signatures] = None
        for digest, files in by_body.items():
            self._verify(history, digest, list(files))

        self.documents = sorted(
            {header.digest: header for header in self.good.values()}.values(), key=lambda h: h.period
        )
        self.committees = {tuple(history.network.identity_keys)} | {h.identities for h in self.documents}
        self.most_entries = max((header.entry_count for header in self.documents), default=0)
        # By node and period: its answers that were a good document of that period, in order of time.
        self._answers: dict[tuple[str, int], list[Served]] = defaultdict(list)
        for served in history.all(Served):
            if self.flaw(served.file, served.period) is None:
                self._answers[served.node, served.period].append(served)

    def _verify(self, history: History, digest: str, files: list[tuple[str, str]]) -> None:
        body = history.body(digest)
        hashed = hashlib.sha256(body)
        if hashed.hexdigest() != digest:
            raise HistoryError(f"bodies/{digest} has another digest")
        for file, signatures in files:
            whole = hashed.copy()
            whole.update(signatures.encode())
            if whole.hexdigest() != file:
                raise HistoryError(f"file {file} is not bodies/{digest} and its recorded signatures")
            try:
                header = read_header(history.network, body)
                check_signatures(history.network, header, signatures)
                self.good[file] = header
            except NotADocument as error:
                self.bad[file] = str(error)

    def has(self, file: str) -> bool:
        return file in self.good or file in self.bad

    def flaw(self, file: str, period: int) -> str | None:
        """Why this file is not a document of this period."""
        if file not in self.good:
            return self.bad.get(file, "no node was seen to serve it")
        actual = self.good[file].period
        return None if actual == period else f"it is of period {actual}"

    def files(self, node: str, period: int) -> set[str]:
        return {served.file for served in self._answers.get((node, period), [])}

    def first_served_ms(self, node: str, period: int) -> int | None:
        answers = self._answers.get((node, period))
        return answers[0].time_ms if answers else None
