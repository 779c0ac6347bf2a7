"""The shipped alert rules and dashboard, on the Prometheus of `.ci/monitoring`."""

import json
import re
import shutil
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pytest

from rig.nodes import Node
from rig.waiting import wait_for
from rig.web import free_address

from .test_operators import configure
from .testnet import Testnet

PACKAGING = Path(__file__).parents[2] / "packaging"
RULES, DASHBOARD = PACKAGING / "alerts.yml", PACKAGING / "dashboard.json"
ON_THE_LIST = {"LanternwayRelaysUnusable", "LanternwayListFell", "LanternwayVotesDisagree"}
ON_A_RELAY = {"LanternwayRelayUnhealthy"}
ON_REACH = {"LanternwayLinkBroken", "LanternwayPortUnreachable"}


class Prometheus:
    def __init__(self, net: Testnet, targets: list[str]) -> None:
        config, address = net.folder / "prometheus.yml", free_address()
        settings = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(RULES)],
            "scrape_configs": [{"job_name": "lanternway", "static_configs": [{"targets": targets}]}],
        }
        config.write_text(json.dumps(settings))
        options = [f"--config.file={config}", f"--storage.tsdb.path={net.folder}/tsdb"]
        process = net.spawn("prometheus", ["prometheus", *options, f"--web.listen-address={address}"])
        self.node = Node("prometheus", "prometheus", process.pid, f"http://{address}", "", [])

    def query(self, expression: str) -> list[dict[str, Any]]:
        path = "/api/v1/query?" + urlencode({"query": expression})
        return list(json.loads(wait_for(expression, lambda: self.node.ask(path)[1]))["data"]["result"])

    def await_series(self, expression: str) -> None:
        wait_for(expression, lambda: self.query(expression))

    def alerts(self) -> set[str]:
        """Those that fire, or will once they have lasted."""
        return {series["metric"]["alertname"] for series in self.query("ALERTS")}


def start_relay_host(net: Testnet) -> str:
    """Its one relay has no onion key."""
    address, config = free_address(), net.folder / "relays.toml"
    host = f'network = "{net.network_file}"\ndata_dir = "relays"\nstatus = "{address}"\n'
    config.write_text(f'{host}relay.heron.listen = "{free_address()}"\nrelay.heron.onion_key = "none"\n')
    net.start("relays", "relay", "--config", str(config))
    return address


def have_most_lists_relays(authority: Node) -> bool:
    history = json.loads(authority.ask("/v1/status")[1] or "{}").get("history", [])
    lists = [text for sample in history if (text := authority.document(sample["period"]))]
    return 2 * sum(text.count(b"Running") > 50 for text in lists) > len(lists)


@pytest.mark.skipif(not shutil.which("prometheus"), reason="needs the tools of .ci/monitoring")
def test_each_panel_has_data_and_faults_raise_their_alerts(bare: Testnet) -> None:
    net = bare
    net.up("--period", "3s", "--relays", "58", "--caches", "1")
    targets = [node.url.removeprefix("http://") for node in net.nodes] + [start_relay_host(net)]
    prometheus = Prometheus(net, targets)
    prometheus.await_series(f"sum(up) == {len(targets)}")
    prometheus.await_series("min(lanternway_usable_relays) > 50")
    wait_for("no alert", lambda: not prometheus.alerts() & (ON_THE_LIST | ON_REACH))

    first, second, cache = *net.authorities[:2], net.caches[0]
    wait_for("a usual count to fall from", lambda: have_most_lists_relays(first))
    for seat, node in enumerate(net.authorities):
        detour = f'peer_addresses.{second.name} = "127.0.0.1:1"' if node is first else ""
        votes = f'reject = ["127.0.0.0/8"]\nparams.window = {100 + seat % 3 * 10}\nint_params.bias = -5'
        configure([node], f"{votes}\n{detour}")
    cache.kill()
    config = cache.home / "config.toml"
    # One address stays good, since clients that still come would soon excuse the failure of all.
    config.write_text(re.sub(r'(?m)^address = \[?(".*?").*', r'address = [\1, "[::1]:1"]', config.read_text()))
    configure([cache], 'monthly_traffic = "2 TB"')
    net.restart(cache)

    for alert in ON_THE_LIST | ON_REACH | ON_A_RELAY:
        prometheus.await_series(f'last_over_time(ALERTS{{alertname="{alert}"}}[5m])')
    prometheus.await_series(f'ALERTS{{from="{first.name}", to="{second.name}"}}')
    prometheus.await_series('lanternway_parameter{name="int-param bias"} == -5')
    for name in set(re.findall(r"lanternway_\w+", RULES.read_text() + DASHBOARD.read_text())):
        prometheus.await_series(name)
    for panel in json.loads(DASHBOARD.read_text())["panels"]:
        for target in panel.get("targets", []):
            prometheus.await_series(target["expr"].replace("$__rate_interval", "1m"))
