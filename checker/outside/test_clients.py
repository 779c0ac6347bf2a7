"""`fetch` and `verify`, against a network with no faults."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import pytest

from rig.product import lanternway
from rig.waiting import sleep_until

from .testnet import Testnet


@pytest.mark.parametrize("command", ["up", "authority", "cache", "relay", "fetch", "verify"])
def test_help_has_an_example_and_wrong_usage_exits_with_2(command: str) -> None:
    result = lanternway(command, "--help")
    assert result.returncode == 0
    assert "example" in result.stdout.lower()
    assert lanternway(command, "--no-such-option").returncode == 2


def test_the_first_list_has_every_relay_and_every_node_serves_it(net: Testnet) -> None:
    assert (len(net.authorities), len(net.caches)) == (9, 2)
    period = net.verified(net.nodes[0].document()).period
    (file,) = {node.document(period) for node in net.nodes}
    assert file.count(b"\nrelay ") == 300
    assert {node.get(period)[0] for node in net.nodes for period in (0, 999)} == {404}


def test_a_document_is_served_when_published_and_used_only_from_its_top(net: Testnet) -> None:
    period = net.next_round()
    file = net.on_time(period, net.authorities)
    (net.folder / "next.txt").write_bytes(file)
    assert {net.verified(node.document()).period for node in net.nodes} == {period - 1}
    assert lanternway("verify", "--network", net.network_file, net.folder / "next.txt").returncode == 1
    assert net.fetch("client")["period"] == period - 1
    sleep_until(net.network.valid_after_ms(period) + 20)
    assert {node.document() for node in net.nodes} == {file}
    assert net.fetch("client")["file"] == file


def test_fetch_ends_with_its_sources_bytes_by_each_route(net: Testnet) -> None:
    sources = {"a": net.caches[0], "b": net.authorities[4]}
    first = net.current() + 1
    for periods_on, via in [(0, "snapshot"), (0, "unchanged"), (1, "delta"), (4, "delta")]:
        sleep_until(net.network.valid_after_ms(first + periods_on) + 100)
        for client, source in sources.items():
            answer = net.fetch(client, "--from", source.url)
            assert (answer["period"], answer["via"]) == (first + periods_on, via)
            assert answer["file"] == source.document(answer["period"])
            assert answer["digest"] == net.verified(answer["file"]).digest
            assert answer["signatures"] == answer["file"].count(b"\nsignature ")
            assert answer["wire_bytes"] < len(answer["file"]) / (2 if via == "snapshot" else 10)


def test_fetch_survives_damaged_state_and_rivals_for_it(net: Testnet) -> None:
    for damage in (
        lambda old: old[: len(old) // 2],
        lambda old: old.replace(b"Valid", b"Vapid"),
        lambda _: b"",
    ):
        net.fetch("client")
        for path in (net.folder / "client").rglob("*"):
            if path.is_file():
                path.write_bytes(damage(path.read_bytes()))
        net.verified(net.fetch("client")["file"])
    command = ["fetch", "--network", net.network_file, "--state", net.folder / "shared"]
    with ThreadPoolExecutor(8) as pool:
        assert 0 in set(pool.map(lambda _: lanternway(*command).returncode, range(8)))
    net.verified(net.fetch("shared")["file"])


def test_verify_draws_each_line_exactly(net: Testnet) -> None:
    file = net.authorities[0].document()
    period = net.verified(file).period
    start = file.index(b"\nsignature ") + 1
    body, lines = file[:start], file[start:].splitlines(keepends=True)
    five, six = body + b"".join(lines[:5]), body + b"".join(lines[:6])
    valid_ms, limit_ms = net.network.valid_after_ms(period), net.network.limit_ms(period)
    cases = {
        "at valid-after": (file, valid_ms, 0),
        "before valid-after": (file, valid_ms - 1, 1),
        "at the limit": (file, limit_ms, 0),
        "past the limit": (file, limit_ms + 1, 1),
        "six signatures": (six, valid_ms, 0),
        "the last six": (body + b"".join(lines[-6:]), valid_ms, 0),
        "five signatures": (five, valid_ms, 1),
        "five, one of them twice": (five + lines[4], valid_ms, 1),
        "five, one under two seats": (five + b"signature 8" + lines[4][11:], valid_ms, 1),
        "an altered body": (file.replace(b"Running,", b"", 1), valid_ms, 1),
        "a relay after the signatures": (file + body.splitlines(keepends=True)[-1], valid_ms, 1),
        "truncated": (file[: len(file) // 2], valid_ms, 1),
        "empty": (b"", valid_ms, 1),
        "binary": (bytes(range(256)), valid_ms, 1),
    }
    for name, (content, at_ms, code) in cases.items():
        (net.folder / "case").write_bytes(content)
        at = datetime.fromtimestamp(at_ms / 1000, UTC).isoformat(timespec="milliseconds")
        result = lanternway("verify", "--network", net.network_file, "--at", at, net.folder / "case")
        assert result.returncode == code, f"{name}: {result.stderr}"
        assert result.stdout or result.stderr, name
