"""Promise 4 for map clients: each holds exactly the map that a signed list commits to."""

from .catalogue import Catalogue
from .commitments import parts, parts_line, spell
from .events import Refreshes
from .history import History
from .tenure import proves_keys


class Maps:
    def __init__(self, history: History, catalogue: Catalogue) -> None:
        self._history = history
        self._periods = {header.digest: header.period for header in catalogue.documents}
        # By the body's digest: its three hashes, or why no client may hold it as a map.
        self._parts: dict[str, list[str] | str] = {}

    def has(self, digest: str) -> bool:
        return digest in self._periods

    def flaw(self, refreshes: Refreshes) -> str | None:
        """Why what these clients hold is not the map of a document of their period."""
        digest = refreshes.file
        if self._periods.get(digest) != refreshes.period:
            return "no node was seen to serve a signed list of that period with that digest"
        if digest not in self._parts:
            self._parts[digest] = committed(self._history.body(digest).decode("ascii"))
        expected = self._parts[digest]
        if isinstance(expected, str):
            return expected
        return None if refreshes.parts == expected else "the list commits to another map"


def committed(body: str) -> list[str] | str:
    start, last = body[:-1].rsplit("\n", 1)
    hashes = parts(start)
    if last != parts_line(hashes):
        return "the list has no true `parts` line"
    if not proves_keys(body):
        return "no relay proves its key under that list, so its map is of no use"
    return [spell(part) for part in hashes]
