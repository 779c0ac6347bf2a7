"""Operators turn key proofs on and off in a network that was upgraded, and has older clients."""

import re
import subprocess
import sys
from base64 import b64decode

from rig.network import lines
from rig.product import lanternway, release
from rig.waiting import wait_for

from .test_operators import configure
from .test_upgrade import EARLIER, needs_earlier, upgrade
from .test_verifiers import VERIFIER
from .testnet import Testnet

REQUIRED = 'required_version = { version = "0.5.0", from = "2020-01-01T00:00:00Z" }\n'


@needs_earlier
def test_a_client_keeps_the_guards_of_release_0_5_1_while_key_proofs_go_on_and_off(
    bare: Testnet,
) -> None:
    net = bare
    with release(EARLIER):
        net.up("--period", "4s", "--relays", "200", "--caches", "1", "--clients", "0")
    wait_for("guards", lambda: net.caches[0].document().count(b"Guard,") > 32)
    with release(EARLIER):
        first = net.fetch("upgraded")["file"]

    def guards() -> list[bytes]:
        stored = (net.folder / "upgraded" / "guards").read_bytes()
        assert b"by address" not in stored, "a guard was drawn from a map"
        ids = (b64decode(words[0] + "==") for words in lines(first, "relay"))
        return sorted((it for it in ids if it in stored), key=stored.index)

    def await_form(form: str) -> bytes:
        wait_for(f"a {form}", lambda: net.fetch("upgraded", "--map")["form"] == form)
        assert net.fetch("whole")["form"] == "list"
        with release(EARLIER):
            file: bytes = net.fetch("old")["file"]
        verify = [VERIFIER / "verify.py", "--network", net.network_file, net.folder / "upgraded.txt"]
        subprocess.run([sys.executable, *map(str, verify)], check=True)
        assert guards() == drawn
        return file

    drawn = guards()
    assert len(drawn) == 16
    for node in net.nodes:
        node.kill()
        upgrade(net, node)
    configure(net.authorities[:5], "params = { key-proofs = 1 }")
    alert = "`key-proofs` is set, and has no effect: it needs a `required-version`"
    wait_for("the alert", lambda: alert in lanternway("status", "--network", net.network_file).stdout)
    await_form("list")
    for value, form in (1, "map"), (0, "list"), (1, "map"):
        configure(net.authorities[:5], f"{REQUIRED}params = {{ key-proofs = {value} }}")
        assert (["key-proofs", "1"] in lines(await_form(form), "param")) == bool(value)


@needs_earlier
def test_programs_of_release_0_5_1_carry_the_words_on_tenure(bare: Testnet) -> None:
    net = bare
    with release(EARLIER):
        net.up("--period", "4s", "--relays", "200", "--caches", "1", "--clients", "0", "--key-proofs")
        cache = net.caches[0]
        wait_for("guards", lambda: cache.document().count(b"Guard,") > 32)
        wait_for("a map", lambda: net.fetch("upgraded", "--map")["form"] == "map")
        net.fetch("map", "--map")
        net.fetch("list")

    def aliases() -> list[bytes]:
        return re.findall(rb"(?s)by address.{6}", (net.folder / "upgraded" / "guards").read_bytes())

    drawn = aliases()
    assert len(drawn) == 16
    for node in net.authorities:
        node.kill()
        upgrade(net, node)
    wait_for("version 8", lambda: lines(cache.document(), "merge") == [["8"]], seconds=90)
    net.upload("relay", net.authorities[0], "--capabilities", "udp")
    with release(EARLIER):
        wait_for("its word", lambda: b" can=udp since=" in cache.document())
        for form, options in ("map", ["--map"]), ("list", ["--annex"]):
            fetched = net.fetch(form, "--from", cache.url, *options)
            assert (fetched["form"], fetched["via"]) == (form, "delta")
            assert b" can=udp since=" in fetched["file"]
    assert net.fetch("upgraded", "--map")["form"] == "map"
    assert aliases() == drawn
    assert (net.folder / "upgraded" / "guard-periods").exists()
