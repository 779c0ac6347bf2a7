#!/usr/bin/env python3
"""Compares `fetch` from a mirror behind nginx with TLS, and from a cache, on loopback. Needs nginx and OpenSSL.

Build with `cargo build --release -p lanternway -p lanternway-server --bins --examples`.
"""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack, chdir
from pathlib import Path
from typing import Any

from rig.processes import running
from rig.product import PROGRAMS
from rig.web import fetch, free_address

LAST = 100
LAGS = (1, 2, 3, 6, 12, 24, 48, 96)
# A snapshot is at its oldest when it is followed by a delta over 23 periods.
FIRST_MIRRORED = LAST - 23
CERTIFICATE = (
    "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN=mirror -keyout key.pem "
    "-out root.pem -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
)
NGINX_CONF = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{
    access_log off;
    server {{ listen {address} ssl; ssl_certificate root.pem; ssl_certificate_key key.pem; root www; }}
}}
"""


def timed(*words: str) -> tuple[float, Any]:
    """A command's milliseconds, and its result."""
    command = [str(PROGRAMS / "lanternway"), *words, "--network", "network.toml", "--json"]
    began = time.monotonic()
    done = subprocess.run(command, capture_output=True, check=True, env={"SSL_CERT_FILE": "root.pem"})
    return 1000 * (time.monotonic() - began), json.loads(done.stdout)


def fill(origin: str, query: str) -> None:
    words = ("mirror", "--network", "network.toml", "--out", "www", "--log-level", "error")
    for _ in range(1, FIRST_MIRRORED):
        fetch(origin, f"/publish{query}", b"")
    with running(PROGRAMS / "lanternway", *words) as pid:
        for period in range(FIRST_MIRRORED, LAST + 1):
            fetch(origin, f"/publish{query}", b"")
            history, index = Path("www/.lanternway/history"), Path("www/v1/newest.txt")
            while not index.exists() or f" {period} end" not in index.read_text():
                time.sleep(0.05)
            while len(list(history.iterdir())) < period:
                time.sleep(0.05)
        peak = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
    print(f"A first `mirror --once` takes {timed('mirror', '--out', 'new', '--once')[0]:.0f} ms")
    print(f"A later one takes {timed('mirror', '--out', 'www', '--once')[0]:.0f} ms")
    print(f"A running one takes {int(peak) // 1024} MiB at most")
    subprocess.run(["du", "-sm", "www/v1", "www/.lanternway"], check=True)


def compare(origin: str, mirror: str, lag: int | None, options: list[str]) -> None:
    shutil.rmtree("held", ignore_errors=True)
    os.mkdir("held")
    if lag:
        Path("held.txt").write_bytes(fetch(origin, f"/v1/document/{LAST - lag}"))
        timed("import", "--state", "held", "held.txt", *options)
    runs: dict[str, list[tuple[float, Any]]] = {f"http://{origin}": [], f"https://{mirror}": []}
    for source in [*runs] * 7:
        shutil.rmtree("state", ignore_errors=True)
        shutil.copytree("held", "state")
        runs[source].append(timed("fetch", "--state", "state", "--from", source, *options))
    columns = []
    for name, results in zip(("cache", "mirror"), runs.values(), strict=True):
        times, last = [ms for ms, _ in results], results[-1][1]
        assert all(result["period"] == LAST for _, result in results)
        spread = f"{statistics.median(times):.0f} ms (at most {max(times):.0f})"
        columns.append(f"{name} {last['via']:8} {last['wire_bytes']:8} B {spread:24}")
    print(f"lag {lag or 'new':>3}:", *columns)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--relays", type=int, default=8000)
    parser.add_argument("--map", action="store_true", help="clients hold only the map")
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        stack.enter_context(chdir(folder))
        origin, mirror = free_address(), free_address()
        words = (folder, origin, str(LAST), str(options.relays))
        stack.enter_context(running(PROGRAMS / "examples/origin", *words))
        subprocess.run(CERTIFICATE.split(), check=True, capture_output=True)
        Path("nginx.conf").write_text(NGINX_CONF.format(address=mirror))
        stack.enter_context(running("nginx", "-p", folder, "-c", "nginx.conf", "-e", "stderr"))
        fill(origin, "?key-proofs" * options.map)
        for lag in (None, *LAGS):
            compare(origin, mirror, lag, ["--map"] * options.map)


if __name__ == "__main__":
    main()
