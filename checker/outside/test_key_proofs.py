"""Operators turn key proofs on and off in a network that was upgraded from release 0.4, and has its clients."""

import subprocess
import sys
from base64 import b64decode

from .test_operators import configure
from .test_upgrade import RELEASE_0_4, needs_0_4, release, upgrade
from .test_verifiers import VERIFIER
from .testnet import Testnet, lanternway, lines, wait_for

REQUIRED = 'required_version = { version = "0.5.0", from = "2020-01-01T00:00:00Z" }\n'


def order_merge_version(net: Testnet, version: int) -> None:
    current, draft = net.folder / "current", net.folder / f"draft-{version}"
    current.write_bytes(net.published(net.authorities[0]))
    net.run("merge-order draft", "--document", current, "--merge", version, "--out", draft)
    approvals = [net.folder / f"{node.name}-{version}.approval" for node in net.authorities]
    for node, approval in zip(net.authorities, approvals, strict=True):
        options = "--identity", node.home / "identity.key", "--out", approval, draft
        net.run("merge-order approve", "--document", current, *options)
    net.run(
        "merge-order install", "--document", current, "--keys", net.authorities[0].home / "keys", *approvals
    )


@needs_0_4
def test_a_client_keeps_the_guards_of_0_4_while_key_proofs_go_on_and_off(bare: Testnet) -> None:
    net = bare
    with release(RELEASE_0_4):
        net.up("--period", "4s", "--relays", "200", "--caches", "1", "--clients", "0")
    wait_for("guards", lambda: net.caches[0].document().count(b"Guard,") > 32)
    with release(RELEASE_0_4):
        first = net.fetch("upgraded")["file"]

    def guards() -> list[bytes]:
        stored = (net.folder / "upgraded" / "guards").read_bytes()
        assert b"by address" not in stored, "a guard was drawn from a map"
        ids = (b64decode(words[0] + "==") for words in lines(first, "relay"))
        return sorted((it for it in ids if it in stored), key=stored.index)

    def await_form(form: str) -> bytes:
        wait_for(f"a {form}", lambda: net.fetch("upgraded", "--map")["form"] == form)
        assert net.fetch("whole")["form"] == "list"
        with release(RELEASE_0_4):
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
    order_merge_version(net, 4)
    assert lines(await_form("list"), "merge") == [["4"]]
