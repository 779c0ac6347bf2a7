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
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "release"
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


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def fetch(address: str, path: str, data: bytes | None = None, span: str = "") -> bytes:
    """Retries for half a minute, while a server starts or catches up."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    if span:
        opener.addheaders.append(("Range", f"bytes={span}"))
    deadline = time.monotonic() + 30
    while True:
        try:
            with opener.open(f"http://{address}{path}", data, timeout=30) as reply:
                return bytes(reply.read())
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.02)


@contextmanager
def running(cpus: str, *command: str | Path) -> Iterator[int]:
    process = subprocess.Popen(["taskset", "-c", cpus, *command], stdout=subprocess.DEVNULL)
    try:
        yield process.pid
    finally:
        process.kill()
        process.wait()


class Rig:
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
        stack.enter_context(running(self.load_cpus, *origin))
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
        self.pid = stack.enter_context(running(self.server_cpu, *cache))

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


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def load(rig: Rig, pid: int, url: str, mode: str, seconds: int) -> tuple[float, float]:
    """Replies a second, and microseconds of the server's CPU for each."""
    before = cpu_seconds(pid)
    command = ["wrk", "-t4", "-c32", f"-d{seconds}s", f"-HConnection: {mode}", url]
    output = subprocess.check_output(["taskset", "-c", rig.load_cpus, *command], text=True)
    replies = re.search(r"(\d+) requests in", output)
    if replies is None or "Non-2xx" in output:
        raise SystemExit(f"not every request was served:\n{output}")
    return int(replies[1]) / seconds, (cpu_seconds(pid) - before) / int(replies[1]) * 1e6


def rate(stack: ExitStack, options: argparse.Namespace) -> None:
    periods = 14
    rig = Rig(stack, options.first_cpu, periods, UNPACED_KB_S)
    for _ in range(1, periods):
        rig.publish()
    nginx = free_address()
    (rig.folder / "nginx.conf").write_text(NGINX_CONF.format(address=nginx))
    (rig.folder / "v1/update").mkdir(parents=True)
    command = ("nginx", "-p", rig.folder, "-c", "nginx.conf", "-e", "stderr")
    servers = {"cache": (rig.cache, rig.pid)}
    servers["nginx"] = (nginx, stack.enter_context(running(rig.server_cpu, *command)))
    for held in (periods - 1, periods - 12, 0):
        path = f"/v1/update/{held}"
        size = (rig.folder / path[1:]).write_bytes(fetch(rig.cache, path))
        fetch(nginx, path)
        for mode in ("close", "keep-alive"):
            runs: dict[str, list[tuple[float, float]]] = {name: [] for name in servers}
            for _ in range(options.repeats):
                for name, (address, pid) in servers.items():
                    url = f"http://{address}{path}"
                    runs[name].append(load(rig, pid, url, mode, options.seconds))
            line = f"{size:>7} bytes, {mode:<10}"
            for name, results in runs.items():
                per_second, cpu = (statistics.median(part) for part in zip(*results, strict=True))
                line += f"   {name} {per_second:>7.0f}/s {cpu:>5.1f} us"
            print(line, flush=True)


def sealed(stack: ExitStack, options: argparse.Namespace) -> None:
    rig = Rig(stack, options.first_cpu, 3, LINK_KB_S)
    rig.publish()
    rig.publish()
    size = len(fetch(rig.cache, "/v1/update/2"))
    print(f"deltas of {size} bytes")
    # What the link carries, with the packets' headers.
    full = {
        "datagram": LINK_KB_S * 970 // (size + 170),
        "stream": LINK_KB_S * 970 // (size + 700),
    }
    runs = [(transport, rate * times, 0) for transport, rate in full.items() for times in (1, 4)]
    runs += [("datagram", 1000, junk) for junk in (10_000, 100_000)]
    for transport, rate, junk in runs:
        before = cpu_seconds(rig.pid)
        counts = rig.ask("askers", 2, transport, rate, options.seconds, junk)
        core = (cpu_seconds(rig.pid) - before) / options.seconds
        served = (counts["datagram"] + counts["stream"]) / options.seconds
        print(
            f"{transport:<8} {rate:>5}/s, junk {junk:>6}/s: served {served:>5.0f}/s, "
            f"{served * size / LINK_KB_S / 10:.0f}% of the link, {core:.2f} core, "
            f"{counts['stream']} by stream, p99 {counts['p99_ms']} ms",
            flush=True,
        )


def cpu(stack: ExitStack, options: argparse.Namespace) -> None:
    rig = Rig(stack, options.first_cpu, 3, LINK_KB_S)
    rig.publish()
    rig.publish()
    for transport in ("datagram", "stream"):
        before = cpu_seconds(rig.pid)
        served = rig.ask("askers", 2, transport, 2000, options.seconds, 0)[transport]
        print(f"a delta by {transport}: {(cpu_seconds(rig.pid) - before) / served * 1e6:.0f} us")
    for transport in ("stream", "datagram"):
        before, rate = cpu_seconds(rig.pid), 10
        pullers = (PROGRAMS / "examples/pullers", rig.cache, transport, str(rate))
        command = ["taskset", "-c", rig.load_cpus, *map(str, pullers), str(options.seconds)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        each = (cpu_seconds(rig.pid) - before) / (rate * options.seconds)
        print(f"a snapshot by {transport}: {each * 1e6:.0f} us", flush=True)


def cores(stack: ExitStack, options: argparse.Namespace) -> None:
    for count in (1, 4):
        rig = Rig(stack, options.first_cpu, 3, UNPACED_KB_S, cores=count)
        rig.publish()
        rig.publish()
        before = cpu_seconds(rig.pid)
        served = rig.ask("crowd", 2, options.seconds)["served"]
        each = (cpu_seconds(rig.pid) - before) / served
        print(f"on {count}: {served / options.seconds:.0f} deltas/s, {each * 1e6:.0f} us each", flush=True)


def overload(stack: ExitStack, options: argparse.Namespace) -> None:
    def ask(example: str, *rate: int) -> dict[str, int]:
        # A new cache each time, as the last one still has a line.
        with ExitStack() as own:
            rig = Rig(own, options.first_cpu, 3, UNPACED_KB_S)
            rig.publish()
            rig.publish()
            return rig.ask(example, 2, *rate, options.seconds)

    peak = ask("crowd")["served"] // options.seconds
    print(f"peak: {peak} deltas/s", flush=True)
    for times in (1, 2, 5, 10):
        counts = ask("throng", times * peak)
        offered, served = (2 * counts[name] // options.seconds for name in ("offered", "served"))
        print(f"offered {offered}/s: served {served}/s, {served / peak:.0%} of the peak", flush=True)


def memory(stack: ExitStack, options: argparse.Namespace) -> None:
    # Periods pass hundreds of times too fast here. On a slow link each queued reply would keep a
    # different period's snapshot in memory, where in real time they all share one.
    rig = Rig(stack, options.first_cpu, options.periods, 125_000, options.relays)
    script = rig.folder / "herd.lua"
    script.write_text(HERD_SCRIPT)
    fetch(rig.cache, "/v1/update/0")
    wrk = ("wrk", "-t2", "-c700", "-d1h", "-HConnection: close", "-s", script)
    stack.enter_context(running(rig.load_cpus, *wrk, f"http://{rig.cache}"))
    for period in range(2, options.periods + 1):
        rig.publish()
        if period % 100 == 0 or period == options.periods:
            for base in range(max(1, period - HISTORY + 1), period) if options.every_delta else ():
                fetch(rig.cache, f"/v1/update/{base}", span="0-0")
            status = Path(f"/proc/{rig.pid}/status").read_text()
            peak, now = (int(kb) / 1024 for kb in re.findall(r"Vm(?:HWM|RSS):\s+(\d+)", status))
            disk = sum(file.stat().st_size for file in (rig.folder / "data").iterdir()) / 2**20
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
