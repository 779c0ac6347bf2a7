"""The `log`, `parts`, `int-param` and `fallback` lines and maps, among programs of the previous release."""

import base64
import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import product
from select import select
from socketserver import StreamRequestHandler, ThreadingTCPServer
from threading import Thread

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from rig.network import lines
from rig.product import program, release, succeed
from rig.waiting import sleep_until, wait_for

from .record_release import period_of
from .test_operators import configure
from .test_upgrade import PREVIOUS, needs_previous, upgrade
from .test_verifiers import VERIFIER
from .testnet import Testnet


class Censor(StreamRequestHandler):
    """A SOCKS5 proxy that connects to `localhost`, and to no address."""

    def handle(self) -> None:
        self.rfile.read(3)
        self.wfile.write(b"\5\0")
        if self.rfile.read(5) != b"\5\1\0\3\x09" or self.rfile.read(9) != b"localhost":
            return
        with socket.create_connection(("127.0.0.1", int.from_bytes(self.rfile.read(2)))) as server:
            self.wfile.write(b"\5\0\0\1" + bytes(6))
            other = {server: self.connection, self.connection: server}
            while chunk := (ready := select(list(other), [], [])[0][0]).recv(65536):
                other[ready].sendall(chunk)


@contextmanager
def only_by_name() -> Iterator[str]:
    with ThreadingTCPServer(("127.0.0.1", 0), Censor) as proxy:
        Thread(target=proxy.serve_forever).start()
        try:
            yield f"127.0.0.1:{proxy.server_address[1]}"
        finally:
            proxy.shutdown()


def last_entry(file: bytes) -> bytes:
    return file[: file.index(b"\nparts ")].splitlines()[-1].split()[1]


def identity_after(entry: bytes) -> bytes:
    while True:
        key = Ed25519PrivateKey.generate()
        if key.public_key().public_bytes_raw() > base64.b64decode(entry + b"=="):
            return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())


def fetch_by_each_release_from_each(net: Testnet, via: str) -> bytes:
    file = net.published(net.caches[0])
    sleep_until(net.network.valid_after_ms(period_of(file)))
    for server in net.caches[0], net.authorities[0]:
        options = "--from", server.url, "--annex"
        with release(PREVIOUS):
            old = net.fetch(f"old-{server.name}", *options)
        for answer in old, net.fetch(f"new-{server.name}", *options):
            assert answer["via"] == via
            assert net.verified(answer["file"]).period >= period_of(file)
    return file


def verify_in_python(net: Testnet, period: int) -> None:
    cache = net.caches[0]
    for each in period - 1, period:
        (net.folder / f"{each}").write_bytes(cache.document(each))
        (net.folder / f"{each}.annex").write_bytes(cache.ask(f"/v1/annex/{each}")[1])
    options = ["--network", net.network_file, "--annex", f"{period}.annex", "--parent", period - 1, period]
    subprocess.run([sys.executable, VERIFIER / "verify.py", *map(str, options)], cwd=net.folder, check=True)


@needs_previous
def test_the_previous_release_votes_beside_this_one_and_follows_its_lists_after(bare: Testnet) -> None:
    net = bare
    with release(PREVIOUS):
        net.up("--period", "6s", "--relays", "1", "--caches", "1")
    early, late = net.authorities[:5], net.authorities[5:]
    for node in early:
        node.kill()
        upgrade(net, node)
    mirror = "https://127.0.0.1:1/lists/"
    configure(early, f"int_params = {{ bias = -5, floor = 0 }}\nfallbacks = ['{mirror}']")
    wait_for("nine votes", lambda: len(lines(net.published(late[0]), "votes")[0]) == 1 + 9)
    file = net.published(late[0])
    assert len(lines(file, "votes")[0]) == 1 + 9, "the previous release reads the votes of the five"
    assert lines(file, "merge") == [["7"]]
    (net.folder / "second.pub").write_text("07" * 32)
    extras = "--capabilities", "udp", "--second-key", net.folder / "second.pub"

    for node in late:
        node.kill()
        upgrade(net, node)
    wait_for("version 8", lambda: lines(net.caches[0].document(), "merge") == [["8"]], seconds=90)
    wait_for("the parameters", lambda: lines(net.caches[0].document(), "int-param"), seconds=90)
    wait_for("the mirror", lambda: lines(net.caches[0].document(), "fallback"), seconds=90)
    assert net.caches[0].command[0] == PREVIOUS
    file = fetch_by_each_release_from_each(net, "snapshot")
    shown = net.run("show", net.folder / f"new-{net.caches[0].name}.txt")
    assert shown["int_params"] == {"bias": -5, "floor": 0}
    assert shown["fallbacks"] == [mirror]

    configure(early, 'int_params = { bias = "unset" }')
    net.upload("capable", early[0], *extras)
    before = last_entry(file)
    (net.folder / "last.pem").write_bytes(identity_after(before))
    net.upload("last", late[0], "--identity-key", net.folder / "last.pem")
    for number in range(7):
        net.upload(f"relay{number}", late[0])
    wait_for("a new last entry", lambda: last_entry(fetch_by_each_release_from_each(net, "delta")) != before)
    file = fetch_by_each_release_from_each(net, "delta")
    assert lines(file, "int-param") == [["floor", "0"]]
    assert b" can=udp\nsecond-key BwcH" in file
    verify_in_python(net, period_of(file))
    succeed("audit", "chain", "--network", net.network_file)
    assert not list(net.folder.rglob("*.damaged"))


@needs_previous
def test_the_previous_release_follows_the_parts_line_from_an_empty_list_to_the_first_relay(
    bare: Testnet,
) -> None:
    net = bare
    net.up("--period", "4s", "--relays", "0", "--caches", "0")

    def relays_by_previous(via: str) -> int:
        sleep_until(net.network.valid_after_ms(period_of(net.published(net.authorities[0]))))
        with release(PREVIOUS):
            answer = net.fetch("old")
        assert answer["via"] == via and lines(answer["file"], "parts")
        return len(lines(answer["file"], "relay"))

    assert [relays_by_previous("snapshot"), relays_by_previous("delta")] == [0, 0]
    net.upload("relay", net.authorities[0])
    assert relays_by_previous("delta") == 1


@needs_previous
def test_each_release_gets_maps_and_lists_from_each(bare: Testnet) -> None:
    net = bare
    net.up("--period", "6s", "--relays", "20", "--caches", "2", "--key-proofs")
    old, new = net.caches
    old.kill()
    shutil.rmtree(old.data_dir)
    old.command[0] = PREVIOUS
    net.restart(old)
    wait_for("maps", lambda: all(["key-proofs", "1"] in lines(it.document(), "param") for it in net.caches))

    for via in "snapshot", "delta":
        sleep_until(net.network.valid_after_ms(period_of(net.published(old))))
        for cache, (name, binary) in product((old, new), {"old": PREVIOUS, "new": program()}.items()):
            with release(binary):
                as_map = net.fetch(f"map-{name}-{cache.name}", "--map", "--from", cache.url)
                whole = net.fetch(f"list-{name}-{cache.name}", "--from", cache.url)
            assert (as_map["via"], as_map["form"]) == (via, "map"), (name, cache.name)
            assert whole["via"] == via and lines(whole["file"], "parts"), (name, cache.name)


@needs_previous
def test_a_listed_fallback_saves_a_client_whose_other_servers_are_gone(bare: Testnet) -> None:
    net = bare
    net.up("--period", "4s", "--relays", "20", "--caches", "2", "--key-proofs")
    old, new = net.caches
    old.kill()
    shutil.rmtree(old.data_dir)
    old.command[0] = PREVIOUS
    net.restart(old)
    keys = succeed("keys", "fallback", "--keys", new.home / "keys").strip()
    # By a name, it is neither in the network file nor among the listed caches.
    url = new.url.replace("127.0.0.1", "localhost")
    configure(net.authorities[:5], f"fallbacks = ['{url}={keys}']")
    wait_for("the line", lambda: lines(old.document(), "fallback") == [[url, *keys.split(",")]])

    kinds = {"map": ["--map"], "list": []}
    for kind, options in kinds.items():
        with release(PREVIOUS):
            assert lines(net.fetch(f"old-{kind}", *options, "--from", new.url)["file"], "fallback")
        assert lines(net.fetch(kind, *options, "--from", old.url)["file"], "fallback")
        verify = [sys.executable, VERIFIER / "verify.py", "--network", net.network_file, f"{kind}.txt"]
        subprocess.run(list(map(str, verify)), cwd=net.folder, check=True)

    period = period_of(net.published(new))
    sleep_until(net.network.valid_after_ms(period))
    with only_by_name() as proxy:
        for kind, options in kinds.items():
            answer = net.fetch(kind, *options, "--socks5", proxy)
            assert answer["period"] >= period
            assert (answer["source"], answer["transport"]) == (url.removeprefix("http://"), "stream")
