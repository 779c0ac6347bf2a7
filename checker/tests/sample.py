"""A small history in which every promise is kept, made with real keys, for tests to doctor."""

import base64
import hashlib
import json
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from judge import judge_history
from judge.findings import Finding
from judge.network import read_network, statement

NAMES = [f"authority{number}" for number in range(1, 10)]
PERIODS = [2, 3, 4]
RELAY = "A" * 43

Fields = dict[str, Any]


def spell(raw: bytes) -> str:
    return base64.b64encode(raw).decode().rstrip("=")


def sha256(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()


def secret(label: str) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(sha256(label)))


def public(label: str) -> str:
    return spell(secret(label).public_key().public_bytes_raw())


def rfc3339(time_ms: int) -> str:
    return datetime.fromtimestamp(time_ms // 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


class Sample:
    """Periods 2 to 4 of a one-minute network. A relay's revision 2 is acknowledged for period 3."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        (folder / "bodies").mkdir()
        (folder / "network.toml").write_text(
            'name = "test"\ngenesis = "2027-01-01T00:00:00Z"\nperiod = "1m"\nquorum = 6\nliars = 2\n'
            + "".join(f'[[authority]]\nname = "{name}"\nidentity = "{public(name)}"\n' for name in NAMES)
        )
        self.network = read_network(folder / "network.toml")
        self.liars: list[str] = []
        self.events: list[Fields] = []
        self.written: dict[str, int] = {}
        self.identities = list(NAMES)
        self.digests: dict[int, str] = {}
        self.files: dict[int, str] = {}
        for period in PERIODS:
            for name in NAMES:
                self.add(self.cut(period), name, "vote", period=period)
            self.publish(period, self.body(period, revision=min(period - 1, 2)))
        for node in [*NAMES, "cache1"]:
            self.add(self.cut(2) - 20_000, node, "started", journal="lost", disk="new")
            self.add(self.cut(5), node, "finished")
        self.receipt(self.cut(3) - 100, revision=2, listed_from=3)
        self.refresh(3, self.files[3])
        self.use(self.network.limit_ms(2), used=True)
        self.use(self.network.limit_ms(2) + 1, used=False)

    def cut(self, period: int) -> int:
        return self.network.cut_ms(period)

    def add(self, time_ms: int, node: str, event: str, **fields: object) -> None:
        self.events.append({"time_ms": time_ms, "node": node, "event": event, **fields})

    def find(self, **fields: object) -> list[Fields]:
        return [event for event in self.events if all(event.get(k) == v for k, v in fields.items())]

    def remove(self, **fields: object) -> None:
        for event in self.find(**fields):
            self.events.remove(event)

    def body(self, period: int, revision: int | None = 2, idle: str = "-", height: int | None = None) -> str:
        parent = f"parent {period - 1} {self.digests[period - 1]}\n" if period - 1 in self.digests else ""
        entry = f"relay {RELAY[:22]} {RELAY} 127.0.0.1:1 - Valid 1 1 reject:1-65535 -\n"
        annex = "lanternway-annex 2\n"
        if revision:
            annex += f"entry {RELAY} a {revision} active - - - {idle} 0 0 0 0 -\n"
        (self.folder / "bodies" / sha256(annex)).write_text(annex)
        return (
            f"lanternway-directory 2\nnetwork {self.network.identity}\nperiod {period}\n"
            f"valid-after {rfc3339(self.network.valid_after_ms(period))}\n"
            f"valid-until {rfc3339(self.network.valid_after_ms(period + 1))}\n"
            f"height {height or period + 100}\n{parent}merge 2\nvotes {sha256('')} 0 1 2 3 4 5 6 7 8\n"
            f"annex {sha256(annex)}\n{entry if revision else ''}"
        )

    def line(self, seat: int, period: int, digest: str) -> str:
        subject = f"{public(f'signing{seat}')} 1 0 0 4294967295"
        certified = secret(self.identities[seat]).sign(statement("key-certificate", sha256(subject)))
        signed = secret(f"signing{seat}").sign(statement("document", digest, self.network.identity, period))
        return f"signature {seat} {subject} {spell(certified)} {spell(signed)}"

    def sign(self, period: int, digest: str, seats: range) -> None:
        for seat in seats:
            line = self.line(seat, period, digest)
            self.add(self.cut(period), NAMES[seat], "signature", period=period, digest=digest, line=line)

    def serve(self, node: str, period: int, body: str, seats: range) -> str:
        digest = sha256(body)
        (self.folder / "bodies" / digest).write_text(body)
        block = "".join(f"{self.line(seat, period, digest)}\n" for seat in seats)
        file = sha256(body + block)
        time_ms = self.cut(period) + 1000
        self.add(time_ms, node, "served", period=period, digest=digest, signatures=block, file=file)
        return file

    def publish(self, period: int, body: str, seats: range = range(9)) -> None:
        """Replaces whatever was published for the period."""
        self.unpublish(period)
        self.digests[period] = sha256(body)
        self.sign(period, sha256(body), seats)
        for node in [*NAMES, "cache1"]:
            self.files[period] = self.serve(node, period, body, seats)
        self.remove(event="in-use", during=period)
        self.in_use(period, period, NAMES)

    def unpublish(self, period: int) -> None:
        for event in ("signature", "served", "in-use", "refreshes"):
            self.remove(event=event, period=period)
        self.in_use(period, period - 1 if period - 1 in self.files else None, NAMES)

    def in_use(self, during: int, period: int | None, nodes: list[str] = NAMES[:1]) -> None:
        file, time_ms = self.files[period] if period else None, self.network.valid_after_ms(during) + 15_000
        for node in nodes:
            self.add(time_ms, node, "in-use", period=period, file=file, during=during)

    def receipt(
        self, time_ms: int, revision: int, listed_from: int, voted: int = 0, relay_clock_ms: int = 0
    ) -> None:
        terms = {"batch": sha256(str(time_ms)), "listed_from": listed_from}
        self.add(time_ms, NAMES[0], "acknowledged", voted=voted, **terms)
        fields = {"relay": RELAY, "revision": revision, "origin": NAMES[0]}
        self.add(time_ms + relay_clock_ms, "relays1", "receipt", **fields, **terms)

    def refresh(self, period: int, file: str, source: str | None = "cache1") -> None:
        fields = {"source": source, "period": period, "file": file, "via": "delta", "count": 1000}
        self.add(self.network.valid_after_ms(period), "clients1", "refreshes", **fields)

    def use(self, clock_ms: int, used: bool, held: str = "memory") -> None:
        self.add(clock_ms, "watcher1", "use", period=2, clock_ms=clock_ms, held=held, used=used, cause=None)

    def fault(self, names: list[str], kind: str, start_ms: int, end_ms: int, **fields: object) -> None:
        for name in names:
            number = len(self.find(event="fault"))
            self.add(start_ms, name, "fault", id=number, kind=kind, **fields)
            self.add(end_ms, name, "recovered", id=number)

    def restart(self, names: list[str], time_ms: int, journal: str, disk: str, kind: str = "kill") -> None:
        self.fault(names, kind, time_ms - 1, time_ms)
        for name in names:
            self.add(time_ms, name, "started", journal=journal, disk=disk)

    def write(self) -> None:
        periods = [
            {
                "period": period,
                "cut_ms": self.cut(period),
                "deadline_ms": self.network.deadline_ms(period),
                "valid_after_ms": self.network.valid_after_ms(period),
            }
            for period in PERIODS
        ]
        run = {
            "version": 1,
            "periods": periods,
            "caches": ["cache1"],
            "fallbacks": ["cache1"],
            "loopback": True,
            "liars": self.liars,
            "bad_caches": [],
            "end_ms": self.cut(5),
            "events": self.written or Counter(event["event"] for event in self.events),
        }
        (self.folder / "run.json").write_text(json.dumps(run))
        (self.folder / "events.jsonl").write_text("".join(json.dumps(event) + "\n" for event in self.events))

    def judge(self) -> dict[str, Finding]:
        self.write()
        report = judge_history(self.folder)
        return {finding.name: finding for finding in report.promises + report.others}

    def failures(self) -> set[str]:
        return {name for name, finding in self.judge().items() if finding.verdict == "fail"}
