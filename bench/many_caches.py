#!/usr/bin/env python3
"""Times thousands of real caches on one machine: joining, a calm period, all restarting, and all starting empty.

Run it in a network namespace of its own. Each cache takes 10 MiB, and its own address on loopback. The fallbacks restart
and lose their data with the rest. `LANTERNWAY` names another program, and `TMPDIR` should be a tmpfs.
"""

import argparse
import re
import shutil
import signal
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterable
from contextlib import closing
from datetime import datetime
from pathlib import Path

from rig.network import Network
from rig.nodes import Node, up
from rig.processes import Processes, cpu_seconds
from rig.product import program
from rig.waiting import poll, until, wait_for

PATIENCE_S = 90
# It stops itself, so that all can begin at one moment. Authorities would have machines of their own, and so go first.
HELD = ["sh", "-c", 'kill -STOP $$; exec nice -n 10 "$@"', "sh"]


class Crowd:
    def __init__(self, processes: Processes, nodes: list[Node], count: int) -> None:
        self.processes = processes
        self.authorities = [node for node in nodes if node.role == "authority"]
        self.commands: dict[str, list[str]] = {}
        self.folders: dict[str, Path] = {}
        for number in range(count):
            name, listen = f"c{number}", f"127.{130 + number % 120}.{number // 120}.251:9030"
            config = processes.folder / f"{name}.toml"
            config.write_text(
                f'network = "net/network.toml"\nkeys = "{name}-keys"\ndata_dir = "{name}"\nlisten = "{listen}"\n'
            )
            self.commands[name] = [program(), "cache", "--config", str(config)]
            self.folders[name] = processes.folder / name

    def adopt(self, fallback: Node) -> None:
        fallback.kill()
        self.commands[fallback.name], self.folders[fallback.name] = fallback.command, Path(fallback.data_dir)

    def start(self) -> list[float]:
        """The seconds until each serves."""
        for name, command in self.commands.items():
            (self.processes.folder / f"{name}.log").unlink(missing_ok=True)
            self.processes.spawn(name, [*HELD, *command])
        for pid in self.pids():
            status = Path(f"/proc/{pid}/status")
            wait_for("a cache to be held", lambda: "State:\tT" in status.read_text())  # noqa: B023
        began, took = time.time(), dict[str, float]()
        for name in self.commands:
            self.processes.send(name, signal.SIGCONT)

        def all_serve() -> bool:
            for name in self.commands.keys() - took.keys():
                if found := re.search(r"^(\S+) .*caught up", self.processes.log(name), re.MULTILINE):
                    took[name] = datetime.fromisoformat(found[1]).timestamp() - began
            return len(took) == len(self.commands)

        poll(all_serve, PATIENCE_S, every_s=1)
        return [took.get(name, float("inf")) for name in self.commands]

    def follow(self, network: Network) -> list[float]:
        """The seconds from the next cut until each has stored that list."""
        period = network.open_round() + 1
        until(network.top(period))
        files = (folder / f"{period}.snapshot" for folder in self.folders.values())
        return [it.stat().st_mtime - network.cut(period) if it.exists() else float("inf") for it in files]

    def pids(self) -> Iterable[int]:
        return (self.processes.process(name).pid for name in self.commands)

    def sent_bytes(self) -> float:
        metrics = b"".join(node.ask("/metrics")[1] for node in self.authorities)
        return sum(map(float, re.findall(rb"^lanternway_download_bytes_total (\S+)", metrics, re.MULTILINE)))

    def measure(self, label: str, run: Callable[[], list[float]], cpu_before: float = 0) -> None:
        before = self.sent_bytes()
        times = sorted(run())
        sent, cpu = self.sent_bytes() - before, sum(map(cpu_seconds, self.pids())) - cpu_before
        snapshot = len(self.authorities[0].ask("/v1/next/0?now")[1])
        p50, p99, last = (times[int(share * (len(times) - 1))] for share in (0.5, 0.99, 1))
        print(
            f"{label}: p50 {p50:.1f} s, p99 {p99:.1f}, last {last:.1f}; {1000 * cpu / len(times):.0f} ms of CPU and "
            f"{sent / snapshot / len(times):.3f} snapshots of {snapshot // 1000} kB from authorities for each cache",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--caches", type=int, default=2000)
    parser.add_argument("--relays", type=int, default=300)
    parser.add_argument("--period", type=int, default=30, help="in seconds")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, closing(Processes(Path(folder))) as processes:
        nodes = up(processes, "--relays", options.relays, "--period", f"{options.period}s", "--clients", 0)
        genesis = tomllib.loads(Path(folder, "net/network.toml").read_text())["genesis"]
        network = Network(options.period, datetime.fromisoformat(genesis).timestamp())
        crowd = Crowd(processes, nodes, options.caches)
        wait_for("a list", lambda: crowd.authorities[0].ask("/v1/next/0?now")[0] == 200, 5 * options.period)
        crowd.measure("joining", crowd.start)
        # The next list is the first that names them.
        until(network.top(network.open_round() + 1))
        crowd.measure("a calm period", lambda: crowd.follow(network), sum(map(cpu_seconds, crowd.pids())))
        for label, is_emptied in (("restarted", False), ("emptied", True)):
            # Just after a list has spread, so that the next is not counted too.
            until(network.top(network.open_round() + (time.time() > network.top(network.open_round()) + 2)))
            processes.stop(*crowd.commands, how=signal.SIGKILL)
            for node in nodes:
                if node.role == "cache" and node.name not in crowd.commands:
                    crowd.adopt(node)
            for data in crowd.folders.values() if is_emptied else ():
                shutil.rmtree(data)
            crowd.measure(label, crowd.start)
        processes.stop(*crowd.commands, how=signal.SIGKILL)


if __name__ == "__main__":
    main()
