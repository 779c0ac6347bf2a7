"""A network with many relays, from `lanternway up`, and caches of the script's own in it."""

import datetime
import resource
import tomllib
from pathlib import Path

from .hosts import HERE
from .network import Network
from .processes import Processes
from .script import until, wait

START_LIMIT_S = 400


def up(processes: Processes, period_s: int, relays: int) -> Network:
    """Returns in the second period, once the network's fallback cache has a document."""
    HERE.sh("ip link set lo mtu 1500")
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    size = ["--relays", relays, "--caches", 1, "--clients", 0]
    processes.start("up", "up", "--dir", "net", "--period", f"{period_s}s", *size)
    wait("network", lambda: "Ctrl-C" in processes.log("up"), START_LIMIT_S)
    file = tomllib.loads(Path("net/network.toml").read_text())
    network = Network(period_s, datetime.datetime.fromisoformat(file["genesis"]).timestamp())
    network.ports["fallback"] = int(file["fallbacks"][0].rsplit(":", 1)[1])
    until(network.top(2) + 0.3)
    wait("document", lambda: network.serves("fallback", "/v1/document"), START_LIMIT_S)
    return network


def start_cache(processes: Processes, network: Network, port: int, settings: str = "") -> Path:
    """Starts a cache on all of this host's addresses, and returns its key folder once it is healthy."""
    name = f"cache-{port}"
    network.ports[name] = port
    Path(name).mkdir()
    Path(name, "cache.toml").write_text(
        'network = "../net/network.toml"\nkeys = "keys"\ndata_dir = "data"\n'
        f'listen = "0.0.0.0:{port}"\n{settings}\n'
    )
    processes.start(name, "cache", "--config", f"{name}/cache.toml")
    wait("healthy cache", lambda: network.serves(name, "/health"), START_LIMIT_S)
    return Path(name, "keys")
