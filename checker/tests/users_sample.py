"""A small record of the trial `users` in which every promise is kept, for tests to doctor."""

import json
import shutil
from base64 import b64decode
from collections.abc import Callable
from dataclasses import replace
from typing import Any

from sample import NAMES, Sample, public, rfc3339, sha256

from judge.commitments import in_map_order, parts, parts_line, spell, tree_root
from trials import events
from trials.checks.apps import responsible
from trials.events import Event
from trials.listing import Listing
from trials.lists import verify
from trials.record import Recorder
from trials.verdicts import judge_trial

LAST = 8
FOUNDERS, LATECOMER, RETIRED = range(8), 8, 9
# Changes the text of a period's list, with its annex after it, before that is signed.
Doctor = Callable[[int, str], str]


def relay_id(number: int) -> str:
    return spell(b64decode(public(f"relay{number}") + "=")[:16])


def address(number: int) -> str:
    return f"127.{number + 1}.0.1:7000"


def keys(number: int) -> list[str]:
    return [relay_id(number), public(f"onion{number}")]


def entry(number: int, flags: str, weight: int, standing: str = "active", place: str = "") -> tuple[str, str]:
    return (
        f"relay {' '.join(keys(number))} {place or address(number)} - {flags} {weight} 1 accept:443 -\n",
        f"entry {public(f'relay{number}')} r{number} 1 {standing} - - - - 0 0 0 0 -\n",
    )


class Users:
    """In eight periods, five operators set a parameter for period 4, and all make relay 7 a bad exit."""

    def __init__(self, sample: Sample, doctor: Doctor = lambda _, text: text) -> None:
        self._sample, self._doctor, self.recorder = sample, doctor, Recorder(sample.folder / "trial")
        self.events: dict[str, Event] = {}
        self.files: dict[int, str] = {}
        self.listings: dict[int, Listing] = {}
        for period in range(1, LAST + 1):
            self._publish(period)
        self._add_operators()
        self._add_apps()
        self._add_archive()
        self._add_commands()

    def add(self, label: str, kind: type[Event], node: str, period: int, second: int, /, **fields: Any) -> None:  # noqa: ANN401
        began_ms = self._sample.network.valid_after_ms(period) + 1000 * second
        self.events[label] = kind(node=node, began_ms=began_ms, ended_ms=began_ms + 100, **fields)

    def change(self, label: str, **fields: Any) -> None:  # noqa: ANN401
        self.events[label] = replace(self.events[label], **fields)

    def add_to_network_file(self, text: str) -> None:
        with (self._sample.folder / "network.toml").open("a") as network_file:
            network_file.write(text)

    def keep(self, text: str) -> str:
        return self.recorder.keep(text.encode())

    def text(self, file: str) -> str:
        return (self.recorder.folder / "files" / file).read_text()

    def map_of(self, period: int) -> str:
        """Unlike a real map it has ids and keys, which no check reads."""
        body, signatures = self.text(self.files[period]).split("\nparts ")
        header, *entries = body.split("\nrelay ")
        start = "\n".join([header, *in_map_order([f"relay {it}" for it in entries])])
        return f"lanternway-map {spell(parts(body)[2])} -\n{start}\n" + signatures.split("\n", 1)[1]

    def verdicts(self) -> dict[str, str]:
        shutil.copy(self._sample.folder / "network.toml", self.recorder.folder)
        for event in self.events.values():
            self.recorder.add(event)
        return {it.name: it.verdict for it in judge_trial(self.recorder.folder).others}

    def _publish(self, period: int) -> None:
        network, flags = self._sample.network, "Guard,Running,Stable,Valid"
        entries = [entry(it, "BadExit," * (it == 7) + flags, 5000) for it in FOUNDERS]
        entries += [entry(LATECOMER, "Running,Valid", 20)] * (period > 5) + [entry(RETIRED, "-", 0, "retired")]
        header = [
            f"lanternway-directory 2\nnetwork {network.identity}\nperiod {period}",
            f"valid-after {rfc3339(network.valid_after_ms(period))}",
            f"valid-until {rfc3339(network.valid_after_ms(period + 1))}\nheight {period}",
            *(f"parent {it.period} {it.header.digest}" for it in list(self.listings.values())[-1:]),
            f"random {period - 1} {public(f'random{period}')}\nfounding-height 1\nmerge 6",
            f"votes {sha256('')} 0 1 2 3 4 5 6 7 8\nannex ANNEX\nparam key-proofs 1\nparam production-rules 1",
            *["param trial 2"] * (period > 3),
            f"key 8 {9 * (period > 2)} 1 -",
            "required-version 0.5.0 2020-01-01T00:00:00Z\nposition-weights 5000 5000 5000 5000\n",
        ]
        lines, further = ("".join(it) for it in zip(*entries, strict=True))
        text = self._doctor(period, "\n".join(header) + f"{lines}parts PARTS\nlanternway-annex 2\n{further}")
        body, word, rest = text.partition("lanternway-annex")
        body = body.replace("ANNEX", self.keep(word + rest))
        body = body.replace("parts PARTS", parts_line(parts(body[: body.index("\nparts ")])))
        signed = body + "".join(f"{self._sample.line(seat, period, sha256(body))}\n" for seat in range(6))
        self.files[period] = self.keep(signed)
        self.listings[period] = Listing(verify(network, signed.encode()), body, word + rest)
        self.add(f"list {period}", events.Answer, NAMES[0], period, 0, status=200, file=self.files[period])

    def _add_operators(self) -> None:
        for name in NAMES:
            self.add(f"{name} at first", events.Setting, name, 0, 0, name="param trial", value=0)
            self.add(f"{name} bans", events.Setting, name, 0, 0, name=f"bad-exit {relay_id(7)}", value=1)
        for name in NAMES[:5]:
            self.add(f"{name} sets", events.Setting, name, 3, 20, name="param trial", value=2)
        for label, number, period in [*((f"section {it}", it, 0) for it in FOUNDERS), ("edit", 6, 2)]:
            terms = {"address": address(number), "nickname": f"r{number}", "key": keys(number)[1]}
            self.add(
                label, events.Section, relay_id(number), period, 0, host="host0", policy="accept:443", **terms
            )
        self.add("retirement", events.Retirement, relay_id(RETIRED), 1, 1, listed_from=2)
        self.add(
            "return", events.Run, relay_id(RETIRED), 5, 0, what="upload", code=1, said={"error": "retired"}
        )
        self.add("revocation", events.Run, NAMES[8], 2, 0, what="revoke", code=0, said={"serial": 9})
        self.add("stop", events.Stop, "cache1", 2, 0, code=0)

    def _add_apps(self) -> None:
        for period in (6, 7):
            terms: dict[str, Any] = {"guards": [address(0)], "responsible": responsible(self.listings[period])}
            file = self.keep(self.map_of(period))
            self.add(f"view {period}", events.View, "app", period, 10, file=file, wants_map=True, **terms)
        digest = self.listings[7].header.digest
        terms = {"port": 443, "is_stable": True, "first_guard": address(0), "digest": digest}
        hops = [address(it) for it in range(3)]
        self.add("path", events.Circuit, "app", 7, 11, hops=hops, excluded=[[], [], []], **terms)
        self.add("wish", events.Circuit, "app", 7, 11, hops=hops, excluded=[[], ["127.9.0.0/16"], []], **terms)
        terms = {"digest": digest, "address": address(1), "has_proof": True}
        self.add("proof", events.Handshake, "app", 7, 12, prover=address(1), keys=keys(1), **terms)
        self.add("false proof", events.Handshake, "app", 7, 12, prover=address(2), keys=None, **terms)
        self.add(
            "waking", events.Waking, "phone", 7, 20, limit_ms=12_000, before=None, after=7, is_dormant=True
        )
        self.add("errand", events.Connection, "phone", 7, 20, server="127.0.0.1:9100", guards=[address(0)])
        self.add_to_network_file('url = "http://127.0.0.1:9100"\n')
        terms = {"file": self.files[7], "digest": digest, "only_from": "mirror"}
        self.add("mirrored", events.Fetch, "client", 7, 30, code=0, **terms)

    def request(self, label: str, node: str, path: str, body: str, status: int = 200, **more: Any) -> None:  # noqa: ANN401
        self.add(label, events.Request, node, LAST, 30, path=path, status=status, file=self.keep(body), **more)

    def _add_archive(self) -> None:
        for label, second in ("archived", 10), ("archived at the end", 20):
            self.add(label, events.Answer, "archive", LAST, second, status=200, file=self.files[3], asked=3)
        terms = {
            "what": "audit chain",
            "said": {"check": "passed"},
            "given": {"copied_ms": self._sample.cut(5)},
        }
        self.add("backup", events.Run, "backup", 5, 0, code=0, **terms)
        self.request("sweep", "archive", "/v1/period/3", "{}")
        state = {"flags": ["Running", "Valid"], "weight": 20}
        relay = {"id": relay_id(LATECOMER), "nickname": "r8", "addresses": [address(LATECOMER)], **state}
        relay |= {"last_listed": LAST, "history": [{"period": 6, "listed": True, **state}]}
        page = json.dumps({"period": LAST, "complete": True, "relays": [relay], "next": None})
        self.request("query", "archive", "/v1/relays?nickname=R8&history=24", page)
        rows = (f"3,{it.id},{it.address},{' '.join(it.flags)},{it.weight}\n" for it in self.listings[3].relays)
        self.request("table", "archive", "/v1/relays.csv?at=3", "period,id,ipv4,flags,weight\n" + "".join(rows))

    def _add_commands(self) -> None:
        leaves = [f"{it} {self.listings[it].header.digest}\n".encode() for it in (1, 2)]
        self.request(
            "checkpoint", NAMES[1], "/v1/log/checkpoint", f"l/n/a/1/0\n2\n{spell(tree_root(leaves))}=\n"
        )
        self.request("health", NAMES[1], "/health", "serving")
        headers = {"etag": '"a"', "cache-control": "max-age=31536000"}
        self.request("whole", "cache1", "/v1/annex/3", "an annex", headers=headers)
        self.request(
            "range", "cache1", "/v1/annex/3", "annex", 206, headers=headers, sent={"range": "bytes=3-9"}
        )
        said = {"check": "passed", "digest": self.listings[3].header.digest}
        self.add(
            "audit", events.Run, "auditor", 5, 0, what="audit merge", code=0, said=said, given={"period": 3}
        )
        given = {"file": self.files[3], "at_ms": self._sample.network.limit_ms(3) + 1000}
        self.add(
            "verify", events.Run, "courier", 5, 0, what="verify", code=1, said={"error": "old"}, given=given
        )
