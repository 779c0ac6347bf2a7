#!/usr/bin/env python3
"""Measures one cache on one core. Needs nginx, wrk and taskset.

rate     replies a second beside stock nginx serving the same bytes, in alternating runs
sealed   CPU and goodput for sealed deltas on 100 Mbit/s: at full load, at four times that, and
         under a flood of junk datagrams
cpu      CPU for each delta and each snapshot, by datagram and by stream, on a third of 100 Mbit/s
cores    the most sealed deltas a second, on one core and on four, with a link that is no limit
overload sealed deltas a second on one core, when up to ten times its peak are asked for
memory   resident memory and disk over many periods, with full history and under load
"""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from rig.processes import cpu_seconds, running
from rig.product import PROGRAMS, ROOT
from rig.web import fetch, free_address

HISTORY = 168
LINK_KB_S = 12_500
UNPACED_KB_S = 2**32 - 1
NGINX_CONF = """
daemon off; master_process off; worker_processes 1; pid nginx.pid;
events {{ worker_connections 4096; }}
http {{
    access_log off; sendfile on; tcp_nopush on;
    keepalive_requests 1000000; open_file_cache max=16;
    server {{ listen {address} backlog=4096; root .; }}
}}
"""
# The herd's mix.
HERD_SCRIPT = """
delay = function() return math.random(30, 250) end
request = function()
  local lot, lag = math.random(), 1
  if lot > 0.98 then return wrk.format(nil, "/v1/update/0") end
  if lot > 0.9 then lag = math.random(2, 12) end
  return wrk.format(nil, "/v1/update/" .. math.max(0, (newest or 0) - lag))
end
response = function(status, headers)
  newest = tonumber(headers["lanternway-period"]) or newest
end
"""


def build() -> None:
    for target in (["-p", "lanternway"], ["-p", "lanternway-server", "--examples"]):
        subprocess.run(["cargo", "build", "--quiet", "--release", *target], cwd=ROOT, check=True)


class Bench:
    """An origin, and a cache that follows it on cores of its own."""

    def __init__(
        self, stack: ExitStack, first_cpu: int, periods: int, capacity: int, relays: int = 8000, cores: int = 1
    ) -> None:
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cpus = [str(cpu) for cpu in sorted(os.sched_getaffinity(0)) if cpu >= first_cpu]
        if len(cpus) <= cores:
            raise SystemExit(f"the cache needs {cores} CPUs and its load more, but there are {len(cpus)}")
        self.server_cpu, self.load_cpus = ",".join(cpus[:cores]), ",".join(cpus[cores : cores + 5][-4:])
        self.origin, self.cache = free_address(), free_address()
        origin = (PROGRAMS / "examples/origin", self.folder, self.origin, str(periods), str(relays))
        stack.enter_context(running(*origin, cpus=self.load_cpus))
        fetch(self.origin, "/publish", b"")
        config = self.folder / "cache.toml"
        config.write_text(
            'network = "network.toml"\nkeys = "keys"\ndata_dir = "data"\n'
            f'listen = "{self.cache}"\ncapacity = {capacity}\n'
        )
        cache = (
            PROGRAMS / "lanternway",
            "cache",
            "--config",
            config,
            "--log-level=error",
        )
        self.pid = stack.enter_context(running(*cache, cpus=self.server_cpu))

    def publish(self) -> None:
        period = int(fetch(self.origin, "/publish", b""))
        fetch(self.cache, f"/v1/next/{period - 1}")

    def ask(self, example: str, *arguments: str | int) -> dict[str, int]:
        """What an example counts, which is given the cache's address and key first."""
        fetch(self.cache, "/health")
        print_key = (PROGRAMS / "lanternway", "keys", "sealing", "--keys", self.folder / "keys")
        key = subprocess.check_output(print_key, text=True).strip()
        command = map(str, (PROGRAMS / "examples" / example, self.cache, key, *arguments))
        output = subprocess.check_output(["taskset", "-c", self.load_cpus, *command], text=True)
        return {name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", output)}


def load(bench: Bench, pid: int, url: str, mode: str, seconds: int) -> tuple[float, float]:
    """Replies a second, and microseconds of the server's CPU for each."""
    before = cpu_seconds(pid)
    command = ["wrk", "-t4", "-c32", f"-d{seconds}s", f"-HConnection: {mode}", url]
    output = subprocess.check_output(["taskset", "-c", bench.load_cpus, *command], text=True)
    replies = re.search(r"(\d+) requests in", output)
    if replies is None or "Non-2xx" in output:
        raise SystemExit(f"not every request was served:\n{output}")
    return int(replies[1]) / seconds, (cpu_seconds(pid) - before) / int(replies[1]) * 1e6


def rate(stack: ExitStack, options: argparse.Namespace) -> None:
    periods = 14
    bench = Bench(stack, options.first_cpu, periods, UNPACED_KB_S)
    for _ in range(1, periods):
        bench.publish()
    nginx = free_address()
    (bench.folder / "nginx.conf").write_text(NGINX_CONF.format(address=nginx))
    (bench.folder / "v1/update").mkdir(parents=True)
    command = ("nginx", "-p", bench.folder, "-c", "nginx.conf", "-e", "stderr")
    servers = {"cache": (bench.cache, bench.pid)}
    servers["nginx"] = (nginx, stack.enter_context(running(*command, cpus=bench.server_cpu)))
    for held in (periods - 1, periods - 12, 0):
        path = f"/v1/update/{held}"
        size = (bench.folder / path[1:]).write_bytes(fetch(bench.cache, path))
        fetch(nginx, path)
        for mode in ("close", "keep-alive"):
            runs: dict[str, list[tuple[float, float]]] = {name: [] for name in servers}
            for _ in range(options.repeats):
                for name, (address, pid) in servers.items():
                    url = f"http://{address}{path}"
                    runs[name].append(load(bench, pid, url, mode, options.seconds))
            line = f"{size:>7} bytes, {mode:<10}"
            for name, results in runs.items():
                per_second, cpu = (statistics.median(part) for part in zip(*results, strict=True))
                line += f"   {name} {per_second:>7.0f}/s {cpu:>5.1f} us"
            print(line, flush=True)


def sealed(stack: ExitStack, options: argparse.Namespace) -> None:
    bench = Bench(stack, options.first_cpu, 3, LINK_KB_S)
    bench.publish()
    bench.publish()
    size = len(fetch(bench.cache, "/v1/update/2"))
    print(f"deltas of {size} bytes")
    # What the link carries, with the packets' headers.
    full = {
        "datagram": LINK_KB_S * 970 // (size + 170),
        "stream": LINK_KB_S * 970 // (size + 700),
    }
    runs = [(transport, rate * times, 0) for transport, rate in full.items() for times in (1, 4)]
    runs += [("datagram", 1000, junk) for junk in (10_000, 100_000)]
    for transport, rate, junk in runs:
        before = cpu_seconds(bench.pid)
        counts = bench.ask("askers", 2, transport, rate, options.seconds, junk)
        core = (cpu_seconds(bench.pid) - before) / options.seconds
        served = (counts["datagram"] + counts["stream"]) / options.seconds
        print(
            f"{transport:<8} {rate:>5}/s, junk {junk:>6}/s: served {served:>5.0f}/s, "
            f"{served * size / LINK_KB_S / 10:.0f}% of the link, {core:.2f} core, "
            f"{counts['stream']} by stream, p99 {counts['p99_ms']} ms",
            flush=True,
        )


def cpu(stack: ExitStack, options: argparse.Namespace) -> None:
    bench = Bench(stack, options.first_cpu, 3, LINK_KB_S)
    bench.publish()
    bench.publish()
    for transport in ("datagram", "stream"):
        before = cpu_seconds(bench.pid)
        served = bench.ask("askers", 2, transport, 2000, options.seconds, 0)[transport]
        print(f"a delta by {transport}: {(cpu_seconds(bench.pid) - before) / served * 1e6:.0f} us")
    for transport in ("stream", "datagram"):
        before, rate = cpu_seconds(bench.pid), 10
        pullers = (PROGRAMS / "examples/pullers", bench.cache, transport, str(rate))
        command = ["taskset", "-c", bench.load_cpus, *map(str, pullers), str(options.seconds)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        each = (cpu_seconds(bench.pid) - before) / (rate * options.seconds)
        print(f"a snapshot by {transport}: {each * 1e6:.0f} us", flush=True)


def cores(stack: ExitStack, options: argparse.Namespace) -> None:
    for count in (1, 4):
        bench = Bench(stack, options.first_cpu, 3, UNPACED_KB_S, cores=count)
        bench.publish()
        bench.publish()
        before = cpu_seconds(bench.pid)
        served = bench.ask("crowd", 2, options.seconds)["served"]
        each = (cpu_seconds(bench.pid) - before) / served
        print(f"on {count}: {served / options.seconds:.0f} deltas/s, {each * 1e6:.0f} us each", flush=True)


def overload(stack: ExitStack, options: argparse.Namespace) -> None:
    def ask(example: str, *rate: int) -> dict[str, int]:
        # A new cache each time, as the last one still has a line.
        with ExitStack() as own:
            bench = Bench(own, options.first_cpu, 3, UNPACED_KB_S)
            bench.publish()
            bench.publish()
            return bench.ask(example, 2, *rate, options.seconds)

    peak = ask("crowd")["served"] // options.seconds
    print(f"peak: {peak} deltas/s", flush=True)
    for times in (1, 2, 5, 10):
        counts = ask("throng", times * peak)
        offered, served = (2 * counts[name] // options.seconds for name in ("offered", "served"))
        print(f"offered {offered}/s: served {served}/s, {served / peak:.0%} of the peak", flush=True)


def memory(stack: ExitStack, options: argparse.Namespace) -> None:
    # Periods pass hundreds of times too fast here. On a slow link each queued reply would keep a
    # different period's snapshot in memory, where in real time they all share one.
    bench = Bench(stack, options.first_cpu, options.periods, 125_000, options.relays)
    script = bench.folder / "herd.lua"
    script.write_text(HERD_SCRIPT)
    fetch(bench.cache, "/v1/update/0")
    wrk = ("wrk", "-t2", "-c700", "-d1h", "-HConnection: close", "-s", script)
    stack.enter_context(running(*wrk, f"http://{bench.cache}", cpus=bench.load_cpus))
    for period in range(2, options.periods + 1):
        bench.publish()
        if period % 100 == 0 or period == options.periods:
            for base in range(max(1, period - HISTORY + 1), period) if options.every_delta else ():
                fetch(bench.cache, f"/v1/update/{base}", span="0-0")
            status = Path(f"/proc/{bench.pid}/status").read_text()
            peak, now = (int(kb) / 1024 for kb in re.findall(r"Vm(?:HWM|RSS):\s+(\d+)", status))
            disk = sum(file.stat().st_size for file in (bench.folder / "data").iterdir()) / 2**20
            print(
                f"period {period}: {now:.1f} MiB, peak {peak:.1f}, disk {disk:.0f}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["rate", "sealed", "cpu", "cores", "overload", "memory"])
    parser.add_argument(
        "--first-cpu", type=int, default=0, help="first of the six CPUs to use, or nine for `cores`"
    )
    parser.add_argument("--seconds", type=int, default=3, help="length of a run")
    parser.add_argument("--repeats", type=int, default=3, help="runs of `rate`")
    parser.add_argument("--periods", type=int, default=1000, help="length of `memory`")
    parser.add_argument("--relays", type=int, default=8000, help="in the list of `memory`")
    parser.add_argument("--every-delta", action="store_true", help="ask from every base in `memory`")
    options = parser.parse_args()
    build()
    with ExitStack() as stack:
        measures = {
            "rate": rate,
            "sealed": sealed,
            "cpu": cpu,
            "cores": cores,
            "overload": overload,
            "memory": memory,
        }
        measures[options.what](stack, options)


if __name__ == "__main__":
    main()
