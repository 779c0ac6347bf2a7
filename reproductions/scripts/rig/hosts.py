"""Hosts, each of which is a network namespace. A script lays the links between them with `ip`."""

import ctypes
import os
import subprocess
from dataclasses import dataclass

from .script import broken, wait


@dataclass(frozen=True)
class Host:
    # A process that is in the namespace.
    pid: int
    # What to put before a command, so that it runs there.
    prefix: tuple[str, ...] = ()

    @staticmethod
    def new() -> "Host":
        pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        wait("new host", lambda: not os.path.samefile(f"/proc/{pid}/ns/net", "/proc/self/ns/net"))
        return Host(pid, ("nsenter", "--target", str(pid), "--net"))

    def sh(self, commands: str) -> None:
        subprocess.run([*self.prefix, "sh", "-ec", commands], check=True, stdout=subprocess.DEVNULL)

    def enter(self) -> None:
        """Moves the calling thread to this host."""
        with open(f"/proc/{self.pid}/ns/net") as namespace:
            if ctypes.CDLL(None).setns(namespace.fileno(), 0) != 0:
                broken("another host could not be entered")


# The host on which a script begins. It is process 1 of its namespaces.
HERE = Host(1)
