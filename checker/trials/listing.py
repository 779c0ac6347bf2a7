"""What a list and its annex say of each relay."""

from dataclasses import dataclass

from judge.commitments import values
from judge.document import ENTRY_STARTS, Header


@dataclass(frozen=True)
class Entry:
    role: str
    id: str
    key: str
    address: str
    flags: list[str]
    weight: int
    policy: str
    family: str
    nickname: str
    revision: int
    standing: str
    idle_since: int | None

    @property
    def is_usable(self) -> bool:
        return self.role == "relay" and self.has("Running", "Valid")

    @property
    def host(self) -> str:
        return self.address.rsplit(":", 1)[0]

    @property
    def wide_range(self) -> str:
        """Trials have only IPv4 addresses."""
        return self.host.rsplit(".", 2)[0]

    def has(self, *flags: str) -> bool:
        return all(it in self.flags for it in flags)

    def allows(self, port: int) -> bool:
        verb, spans = self.policy.split(":")
        ends = (it.split("-") for it in spans.split(","))
        return (verb == "accept") == any(int(it[0]) <= port <= int(it[-1]) for it in ends)


class Listing:
    def __init__(self, header: Header, body: str, annex: str) -> None:
        self.header, self.body, self.annex = header, body, annex
        self.period, self.height = header.period, header.height
        lines = (line.split(" ") for line in body.splitlines() if line.startswith(ENTRY_STARTS))
        further = (line.split(" ") for line in values("entry", annex))
        self.entries = {it.id: it for it in map(read_entry, lines, further)}
        self.relays = [it for it in self.entries.values() if it.role == "relay"]
        self.usable = {it.address: it for it in self.relays if it.is_usable}

    def words(self, keyword: str) -> list[str]:
        """Those of the first line that begins so, or none."""
        return next((it.split(" ") for it in values(keyword, self.body)), [])


def read_entry(line: list[str], further: list[str]) -> Entry:
    role, name, key, ipv4, ipv6, flags, weight, _, policy, family = line[:10]
    _, nickname, revision, standing, _, _, _, idle_since = further[:8]
    return Entry(
        role=role,
        id=name,
        key=key,
        address=ipv6 if ipv4 == "-" else ipv4,
        flags=[] if flags == "-" else flags.split(","),
        weight=int(weight),
        policy=policy,
        family=name if family == "-" else family,
        nickname=nickname,
        revision=int(revision),
        standing=standing,
        idle_since=None if idle_since == "-" else int(idle_since),
    )
