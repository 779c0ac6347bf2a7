"""What operators' settings do to the list, and what a relay's wrong clock does."""

import pytest

from judge.document import read_ids
from rig.network import lines
from rig.nodes import Node
from rig.processes import FAKETIME
from rig.product import program
from rig.waiting import wait_for

from .testnet import Testnet

IDLE_DOCUMENTS = 24


def configure(nodes: list[Node], settings: str) -> None:
    """Puts these above the settings that `up` wrote, in place of any from before."""
    for node in nodes:
        path, new = node.home / "config.toml", node.home / "config.new"
        kept = [line for line in path.read_text().splitlines() if not line.endswith("# test")]
        new.write_text("\n".join([*(f"{line} # test" for line in settings.splitlines()), *kept, ""]))
        new.replace(path)


def flags(file: bytes, relay: str) -> set[str]:
    return next((set(words[4].split(",")) for words in lines(file, "relay") if words[0] == relay), set())


def start_relay(net: Testnet, *prefix: str) -> None:
    options = ["--network", str(net.network_file), "--dir", str(net.folder / "relay"), "--nickname", "heron"]
    net.spawn("relay", [*prefix, program(), "relay", *options, "--listen", "127.0.0.1:0"])


def test_four_of_six_merged_votes_do_not_overrule_five_operators(net: Testnet) -> None:
    """These are the six votes that a lying leader would choose."""
    receipt, last = net.upload("relay", net.authorities[0]), net.authorities[8]

    def state() -> tuple[bool, bool, bool]:
        file = net.published(last)
        held = flags(file, receipt["id"])
        return "BadExit" in held, "Valid" not in held, ["circuit-window", "80"] in lines(file, "param")

    against = "params = { circuit-window = 1000 }"
    configure(net.authorities[5:], against)
    names = f'["{receipt["identity"]}"]'
    configure(net.authorities[:5], f"bad_exits = {names}\nreject = {names}\nparams = {{ circuit-window = 80 }}")
    wait_for("the five to prevail", lambda: all(state()))
    for node in net.authorities[:3]:
        node.kill()
    for _ in range(2):
        assert state() == (True, True, True)
    configure(net.authorities[4:5], against)
    wait_for("five against to prevail", lambda: not any(state()))


def test_a_relay_that_a_majority_rejects_leaves_the_list(bare: Testnet) -> None:
    net = bare
    net.up("--period", "3s", "--relays", "20")
    receipt, last = net.upload("relay", net.authorities[0]), net.authorities[8]
    start_relay(net)
    wait_for("it to run", lambda: {"Running", "Valid"} <= flags(net.published(last), receipt["id"]))
    configure(net.authorities[:5], f'reject = ["{receipt["identity"]}"]')
    wait_for("its rejection", lambda: "Valid" not in flags(net.published(last), receipt["id"]))
    height = net.verified(net.published(last)).height
    while receipt["id"] in read_ids(file := net.published(last)):
        assert net.verified(file).height <= height + IDLE_DOCUMENTS
    assert receipt["id"] not in read_ids(net.published(last))


@pytest.mark.skipif(not FAKETIME.exists(), reason="needs libfaketime")
@pytest.mark.parametrize("offset", ["+1d", "-1d"])
def test_a_relay_that_starts_a_day_off_is_listed_once_its_clock_is_set_right(net: Testnet, offset: str) -> None:
    clock = net.folder / "clock"
    clock.write_text(offset)
    settings = [f"FAKETIME_TIMESTAMP_FILE={clock}", "FAKETIME_NO_CACHE=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    start_relay(net, "env", f"LD_PRELOAD={FAKETIME}", "FAKETIME_DISABLE_SHM=1", *settings)
    wait_for("the cause", lambda: "clock" in (net.folder / "relay.log").read_text())
    net.published(net.authorities[0])
    (net.folder / "right").write_text("+0")
    (net.folder / "right").replace(clock)
    wait_for("a receipt", (net.folder / "relay" / "receipt").exists, 2 * net.network.period_ms / 1000)
    period = net.verified(net.published(net.authorities[0])).period
    annex = net.authorities[0].ask(f"/v1/annex/{period}")[1]
    assert [words[1] for words in lines(annex, "entry")].count("heron") == 1
