"""Runs the program's commands, and starts and stops its servers by name."""

import os
import signal
import subprocess
from collections.abc import Mapping
from pathlib import Path

from .hosts import HERE, Host
from .script import broken

COMMAND_LIMIT_S = 120


class Processes:
    def __init__(self, program: str) -> None:
        # A script that changes releases sets this, for all that it runs from then on.
        self.program = program
        self._started: dict[str, subprocess.Popen[bytes]] = {}

    def attempt(self, *words: object) -> subprocess.CompletedProcess[str]:
        """Runs a command that may fail."""
        return subprocess.run(
            [self.program, *map(str, words)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=COMMAND_LIMIT_S,
            check=False,
        )

    def run(self, *words: object) -> str:
        """Runs a command of the set-up, and returns its output."""
        done = self.attempt(*words)
        return broken(f"{words}: {done.stderr}") if done.returncode else done.stdout

    def start(self, name: str, *words: object, host: Host = HERE, env: Mapping[str, str] | None = None) -> None:
        with open(f"{name}.log", "a") as log:
            command = [*host.prefix, self.program, *map(str, words)]
            self._started[name] = subprocess.Popen(command, stdout=log, stderr=log, env=env)

    def send(self, name: str, how: signal.Signals) -> None:
        self._started[name].send_signal(how)

    def stop(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        """Stops these all at once, and waits until they have exited."""
        for name in names:
            self.send(name, how)
        for name in names:
            self._started[name].wait()

    def has_exited(self, name: str) -> bool:
        return self._started[name].poll() is not None

    def log(self, name: str) -> str:
        return Path(f"{name}.log").read_text()


def clock_ahead(seconds: int) -> dict[str, str]:
    """The environment of a process whose clock is wrong. Needs libfaketime."""
    return os.environ | {
        "LD_PRELOAD": "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
        "FAKETIME": f"+{seconds}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
