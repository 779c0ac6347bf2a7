"""An app, as a process of its own. It records what the library gives it, and plays the relays of its paths."""

import argparse
import os
import random
import time
from contextlib import suppress
from pathlib import Path

import lanternway

from judge.network import read_network
from rig.waiting import now_ms

from ..checks.apps import RESPONSIBLE_COUNT, RESPONSIBLE_KEY
from ..events import Circuit, Handshake, View, Waking
from ..record import Recorder
from .hosts import folder_at
from .router import Router

NETWORK_FILE = Path("network.toml")
LIMITS_S = [0.01, 0.1, 1, 12, 12]
# In periods. After the longer ones, only an errand can bring a list.
SLEEPS = [0.3, 1, 5, 7]


class App:
    def __init__(self, options: argparse.Namespace) -> None:
        self._name, self._wants_map = options.name, not options.whole_lists
        self._recorder = Recorder(options.record, f"{options.name}-{os.getpid()}.jsonl")
        self._lot = random.Random(f"{options.seed} {os.getpid()}")
        self._router = Router(self._name, self._recorder) if options.sleeps else None
        self._client = lanternway.Client(
            NETWORK_FILE,
            state_dir=self._name,
            whole_lists=options.whole_lists,
            mirrors=options.mirror or (),
            proxy=self._router.url if self._router else None,
            dormant=options.sleeps,
        )

    def live(self) -> None:
        if self._router:
            self._router.serve(self._client)
        while True:
            if self._router:
                self._wake(self._router)
            # The list may change or expire between any two calls, and what they gave then says nothing.
            with suppress(lanternway.NoListError):
                self._look()
                self._build_circuit()
            period_s = read_network(NETWORK_FILE).period_ms / 1000
            time.sleep(self._lot.choice(SLEEPS) * period_s if self._router else 0.3)

    def _wake(self, router: Router) -> None:
        limit_s, before, began_ms = self._lot.choice(LIMITS_S), self._client.status().period, now_ms()
        with router.awake(), suppress(lanternway.Error, TimeoutError):
            self._client.refresh_within(limit_s)
        status = self._client.status()
        self._recorder.add(
            Waking(
                node=self._name,
                began_ms=began_ms,
                ended_ms=now_ms(),
                limit_ms=round(1000 * limit_s),
                before=before,
                after=status.period,
                is_dormant=status.dormant,
            )
        )

    def _look(self) -> None:
        client, began_ms = self._client, now_ms()
        status, file, guards, responsible = client.status(), None, [], None
        if status.digest:
            file, responsible = self._recorder.keep(client.document().encode()), []
            with suppress(lanternway.NoGuardError):
                guards = [it.addresses[0] for it in client.guards()]
            with suppress(lanternway.NoRelayError):
                responsible = [
                    it.addresses[0] for it in client.responsible_for(RESPONSIBLE_KEY, RESPONSIBLE_COUNT)
                ]
        if client.status().digest == status.digest:
            self._recorder.add(
                View(
                    node=self._name,
                    began_ms=began_ms,
                    ended_ms=now_ms(),
                    file=file,
                    wants_map=self._wants_map,
                    is_dormant=status.dormant,
                    splits=len(status.splits),
                    guards=guards,
                    responsible=responsible,
                )
            )

    def _build_circuit(self) -> None:
        client, lot, began_ms = self._client, self._lot, now_ms()
        digest, hops, guards = client.status().digest, [], []
        with suppress(lanternway.NoGuardError):
            guards = [it.addresses[0] for it in client.guards()]
        unwanted = [[], [], [], [], guards[:1], ["127.200.0.0/16"], ["127.32.0.0/11"], ["127.0.0.0/8"]]
        excluded = [lot.choice(unwanted) for _ in range(3)] if lot.random() < 0.5 else [[], [], []]
        wishes = lanternway.Wishes(
            guard_excluding=excluded[0], middle_excluding=excluded[1], exit_excluding=excluded[2]
        )
        port, is_stable = lot.choice([443, 443, 80, 22]), lot.random() < 0.3
        with suppress(lanternway.NoGuardError, lanternway.NoRelayError):
            path = client.path(port, stable=is_stable, wishes=wishes)
            hops = [path.guard, path.middle, path.exit]
        if not digest or client.status().digest != digest:
            return
        self._recorder.add(
            Circuit(
                node=self._name,
                began_ms=began_ms,
                ended_ms=now_ms(),
                digest=digest,
                port=port,
                is_stable=is_stable,
                excluded=excluded,
                hops=[it.addresses[0] for it in hops],
                first_guard=next(iter(guards), None),
            )
        )
        for hop in hops:
            self._shake_hands(digest, hop, lot.choice([hop, hop, *hops]).addresses[0])

    def _shake_hands(self, digest: str, hop: lanternway.Hop, prover: str) -> None:
        began_ms, proof, keys = now_ms(), b"", None
        with suppress(FileNotFoundError):
            proof = (folder_at(prover) / "proofs" / str(hop.period)).read_bytes()
        with suppress(lanternway.ProofError):
            given = self._client.keys(hop, proof)
            keys = [given.id, given.onion_key]
        self._recorder.add(
            Handshake(
                node=self._name,
                began_ms=began_ms,
                ended_ms=now_ms(),
                digest=digest,
                address=hop.addresses[0],
                prover=prover,
                has_proof=bool(proof),
                keys=keys,
            )
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="also that of its state folder")
    parser.add_argument("record", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--whole-lists", action="store_true")
    parser.add_argument("--mirror")
    parser.add_argument("--sleeps", action="store_true", help="it is dormant, and has a router")
    App(parser.parse_args()).live()
