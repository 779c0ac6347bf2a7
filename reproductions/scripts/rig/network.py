"""A running network as others see it: its schedule, its servers' answers and its documents."""

import http.client
import json
import time
from dataclasses import dataclass, field

# The authorities vote this share of a period before its top.
CUT_LEAD = 5 / 12


@dataclass(frozen=True)
class Document:
    text: str

    def lines(self, keyword: str) -> list[list[str]]:
        """The further words of each line that begins with the keyword."""
        return [line.split(" ")[1:] for line in self.text.splitlines() if line.startswith(keyword + " ")]

    def values(self, keyword: str) -> list[str]:
        """The word after the keyword on each such line: for `relay` the ids, and for `signature` the seats."""
        return [words[0] for words in self.lines(keyword)]

    @property
    def period(self) -> int:
        return int(self.values("period")[0])


@dataclass
class Network:
    period_s: int
    genesis: float = 0
    address: str = "127.0.0.1"
    # Each server's HTTP port, by its name.
    ports: dict[str, int] = field(default_factory=dict)

    def top(self, period: int) -> float:
        return self.genesis + (period - 1) * self.period_s

    def cut(self, period: int) -> float:
        return self.top(period) - CUT_LEAD * self.period_s

    def now(self) -> int:
        return int(self._clock())

    def open_round(self) -> int:
        """The last period whose cut has passed."""
        return int(self._clock() + CUT_LEAD)

    def say(self, *words: object) -> None:
        print(f"[period {self._clock():6.2f}]", *words)

    def get(self, name: str, path: str) -> tuple[int, str]:
        """The reply's status and text. The status is 0 if none came."""
        link = http.client.HTTPConnection(self.address, self.ports[name], timeout=3)
        try:
            link.request("GET", path)
            reply = link.getresponse()
            return reply.status, reply.read().decode(errors="replace")
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            link.close()

    def serves(self, name: str, path: str) -> bool:
        return self.get(name, path)[0] == 200

    def health(self, name: str) -> tuple[int, str]:
        code, text = self.get(name, "/health")
        return code, text.split("\n")[0]

    def newest(self, name: str) -> int:
        """The period of this authority's newest document, or 0 if it has none or doesn't answer."""
        code, text = self.get(name, "/v1/status")
        return (json.loads(text).get("newest") or 0) if code == 200 else 0

    def document(self, name: str, period: int | None = None) -> Document | None:
        """The server's document of that period, or else the one in use."""
        code, text = self.get(name, "/v1/document" if period is None else f"/v1/document/{period}")
        return Document(text) if code == 200 else None

    def _clock(self) -> float:
        return (time.time() - self.genesis) / self.period_s + 1
