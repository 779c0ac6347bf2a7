"""A trial's servers, the faults that it gives them, and the threads that load and watch them."""

import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from http.client import HTTPException
from pathlib import Path
from typing import Any

from judge.network import Network, read_network
from rig import nodes
from rig.processes import STOP_LIMIT_S, Processes, clock_ahead
from rig.product import program
from rig.waiting import now_ms, poll
from rig.web import ask, ask_tag

from . import harms
from .events import ALL, Answer, Crash, Fault, Fetch, Run, Stall, Stop
from .record import Recorder

WATCH_EVERY_S = 0.3
# Longer than a recovery of 10 s and the rounds that a restart sits out.
STALL_PERIODS = 8
# A download may take ten minutes, and then ends by itself.
COMMAND_LIMIT_S = 660
WRONG_CLOCKS_S = [-86400, -20, 20, 3600, 400 * 86400]


@dataclass
class Server:
    """Any program that runs throughout. It has a URL if it serves lists."""

    url: str
    command: list[str]
    data_dir: Path
    # Only one that has a group of its own can be cut off.
    group: int | None = None


class Stage:
    def __init__(self, recorder: Recorder, seed: int, seconds: float) -> None:
        self.recorder, self._seed, self._seconds = recorder, seed, seconds
        self.processes = Processes()
        self.servers: dict[str, Server] = {}
        self.network_file = Path("network.toml")
        self.network: Network
        self._load: list[threading.Thread] = []
        self._end = float("inf")
        self._newest = 0
        self._failing = defaultdict[str, threading.Lock](threading.Lock)
        self._deaths = defaultdict[str, Iterator[int]](itertools.count)

    def lot(self, purpose: str) -> random.Random:
        return random.Random(f"{self._seed} {purpose}")

    def adopt(self, options: str, listed: Sequence[str] = ()) -> None:
        """Has `up` found a network and play its relays. Takes its servers over, and names them by role."""
        started = nodes.up(self.processes, *options.split(), "--clients", 0)
        self.network_file = Path("net/network.toml").resolve()
        self.network = read_network(self.network_file)
        poll(lambda: self.network.period_at(now_ms()) > 1, 60 + self.network.period_ms / 1000)
        for node in (it for it in started if it.role in ("authority", "cache")):
            is_fallback = f'"{node.url}"' in self.network_file.read_text()
            role = "fallback" if is_fallback else "listed" if node.name in listed else "cache"
            node.kill()
            self.add(node.name.replace("cache", role), Server(node.url, node.command, Path(node.data_dir)))

    def add(self, name: str, server: Server, is_watched: bool = True) -> None:
        self.servers[name] = server
        self.start(name)
        if is_watched:
            threading.Thread(target=self._watch, args=(name,), daemon=True).start()

    @property
    def authorities(self) -> list[str]:
        return sorted(name for name in self.servers if name in self.network.names)

    def named(self, *starts: str) -> list[str]:
        return [name for name in self.servers if name.startswith(starts)]

    def start(self, *names: str, env: Mapping[str, str] | None = None) -> None:
        for name in names:
            server = self.servers[name]
            self.processes.spawn(name, [*harms.in_group(server.group), *server.command], env)

    def kill(self, *names: str) -> None:
        self._note_crashes(names)
        self.processes.stop(*names, how=signal.SIGKILL)

    @contextmanager
    def failing(self, names: Sequence[str], kind: str) -> Iterator[None]:
        """These have a `pause`, a `cut` or a `wrong-clock` meanwhile. Or they are dead, and may lose data."""
        with ExitStack() as undoing:
            for name in sorted(names):
                undoing.enter_context(self._failing[name])
            began_ms = now_ms()
            mends = [self._harm(name, kind) for name in names]
            yield
            for name, mend in zip(names, mends, strict=True):
                self.recorder.add(Fault(node=name, began_ms=began_ms, ended_ms=now_ms(), kind=kind))
                mend()

    def fail(self, plan: Sequence[tuple[str, str, float, float]]) -> None:
        """Each row has a server, a kind of fault, and the seconds until it begins and for which it lasts."""

        def play(name: str, kind: str, delay_s: float, length_s: float) -> None:
            time.sleep(delay_s)
            with self.failing([name], kind):
                time.sleep(length_s)

        with ThreadPoolExecutor(len(plan)) as pool:
            list(pool.map(lambda row: play(*row), plan))

    def await_lists(self, count: int) -> None:
        """Until this many more have been in use."""
        for _ in range(count):
            began_ms, before = now_ms(), self._newest
            if not poll(lambda: self._newest != before, STALL_PERIODS * self.network.period_ms / 1000):  # noqa: B023
                self.recorder.add(Stall(node=ALL, began_ms=began_ms, ended_ms=now_ms()))
                return

    def await_service(self, names: Sequence[str], limit_s: float) -> None:
        deadline = time.monotonic() + limit_s
        for url in (self.servers[name].url + "/v1/document" for name in names):
            poll(lambda: ask_tag(url)[0] == 200, deadline - time.monotonic(), WATCH_EVERY_S)  # noqa: B023
        time.sleep(3 * WATCH_EVERY_S)

    def begin(self, *load: Callable[[], None]) -> None:
        """Each of these runs in a thread, and should return once the trial is over."""
        self._end = time.monotonic() + self._seconds
        self._load = [threading.Thread(target=it) for it in load]
        for thread in self._load:
            thread.start()

    def is_over(self) -> bool:
        return time.monotonic() > self._end

    def finish(self) -> None:
        for thread in self._load:
            thread.join()
        self.await_lists(3)
        self._note_crashes(list(self.servers))
        sources = sorted(name for name, it in self.servers.items() if it.url)
        for period in range(1, self.network.period_at(now_ms()) + 1):
            for name in self.lot(f"asked for {period}").sample(sources, 3):
                self.read(name, period)
        shutil.copy(self.network_file, self.recorder.folder / "network.toml")

    def read(self, name: str, period: int | None = None) -> int:
        """Records a server's list, and keeps that list's annex. Returns the status."""
        url, began_ms = self.servers[name].url, now_ms()
        status, text = whole(url + ("/v1/document" if period is None else f"/v1/document/{period}"))
        file = self.recorder.keep(text) if status == 200 else None
        self.recorder.add(
            Answer(node=name, began_ms=began_ms, ended_ms=now_ms(), status=status, file=file, asked=period)
        )
        if not file:
            return status
        its, annex = (text.split(word, 1)[1].split(None, 1)[0].decode() for word in (b"\nperiod ", b"\nannex "))
        # Only a list that was signed ahead of time makes way for an earlier one.
        is_newer = int(its) > self._newest or self._newest > self.network.period_at(now_ms())
        if is_newer and name in self.network.names and period is None:
            self._newest = int(its)
        if not (self.recorder.folder / "files" / annex).exists():
            self.recorder.keep(whole(f"{url}/v1/annex/{its}")[1])
        return status

    def run(
        self,
        words: Sequence[object],
        prefix: Sequence[str] = (),
        env: Mapping[str, str] | None = None,
        meddle: Callable[[subprocess.Popen[bytes]], None] = lambda _: None,
    ) -> tuple[int | None, dict[str, Any]]:
        """A command's exit code and its JSON. One that `meddle` kills has neither."""
        command = [*prefix, program(), *map(str, words), "--network", str(self.network_file), "--json"]
        with (
            open("commands.log", "ab") as log,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=env) as process,
        ):
            meddle(process)
            output = process.communicate(timeout=COMMAND_LIMIT_S)[0]
        if process.returncode == -signal.SIGKILL:
            return None, {}
        return process.returncode, json.loads(output or "{}")

    def note(self, node: str, what: str, words: Sequence[object], **given: object) -> Run:
        """Runs a command, and records it."""
        began_ms = now_ms()
        code, said = self.run(words)
        run = Run(node=node, began_ms=began_ms, ended_ms=now_ms(), what=what, code=code, said=said, given=given)
        self.recorder.add(run)
        return run

    def fetch(self, client: str, *words: str, **how: Any) -> Fetch:  # noqa: ANN401
        """Runs it in the client's folder. The caller records it."""
        state, out, began_ms = Path("clients", client), Path("clients", f"{client}.txt"), now_ms()
        is_cold, resumes = not out.exists(), (state / "partial").exists()
        code, said = self.run(["fetch", "--state", state, "--out", out, *words], **how)
        return Fetch(
            node=client,
            began_ms=began_ms,
            ended_ms=now_ms(),
            code=code,
            file=self.recorder.keep(out.read_bytes()) if out.exists() else None,
            is_cold=is_cold,
            resumes=resumes,
            wants_map="--map" in words,
            **{key: said.get(key) for key in ("digest", "via", "error")},
        )

    def _harm(self, name: str, kind: str) -> Callable[[], None]:
        """Returns what ends the fault."""
        server = self.servers[name]
        if kind == "pause":
            self.processes.send(name, signal.SIGSTOP)
            return lambda: self.processes.send(name, signal.SIGCONT)
        if kind == "cut":
            return harms.cut_off(server.group, server.url)
        self._stop(name) if kind == "restart" else self.kill(name)
        lot = self.lot(f"{name} {next(self._deaths[name])}")
        if kind == "wrong-clock":
            self.start(name, env=os.environ | clock_ahead(lot.choice(WRONG_CLOCKS_S)))
            return lambda: self._harm(name, "kill")()
        harms.spoil(server.data_dir, kind, lot)
        return lambda: self.start(name)

    def _stop(self, name: str) -> None:
        self._note_crashes([name])
        process, began_ms = self.processes.process(name), now_ms()
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(STOP_LIMIT_S)
        self.recorder.add(Stop(node=name, began_ms=began_ms, ended_ms=now_ms(), code=process.returncode))
        self.processes.stop(name, how=signal.SIGKILL)

    def _watch(self, name: str) -> None:
        last = None
        while True:
            answer = *ask_tag(self.servers[name].url + "/v1/document"), self.processes.process(name).pid
            if answer != last and answer[0] in (200, 404) and self.read(name) == answer[0]:
                last = answer
            time.sleep(WATCH_EVERY_S)

    def _note_crashes(self, names: Sequence[str]) -> None:
        for name in filter(self.processes.has_exited, names):
            self.recorder.add(Crash(node=name, began_ms=now_ms(), ended_ms=now_ms()))


def whole(url: str) -> tuple[int, bytes]:
    """A reply that a kill cuts short counts as none."""
    try:
        return ask(url)
    except HTTPException:
        return 0, b""
