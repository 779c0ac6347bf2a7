"""Tests the installed package, in the folder of the network that .ci/bindings runs."""

import asyncio
import os
import signal
import socket
import ssl
import subprocess
import sys
import time
import tomllib
from base64 import b64decode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import lanternway
import pytest
from lanternway import Client, InputError, NoGuardError, NoListError, Wishes
from mmdb import places

NETWORK = "network.toml"
PATIENCE = 60


@pytest.fixture(scope="module")
def client() -> Iterator[Client]:
    """One whose list has the real relay."""
    with Client(NETWORK, state_dir=None) as client:
        period = 0
        for _ in range(30):
            period = client.list_after(period, PATIENCE).period or 0
            if client.status().proves_keys and any(it.capabilities for it in client.relays()):
                break
        yield client


@pytest.fixture
def silent() -> Iterator[socket.socket]:
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(PATIENCE)
        yield server


def proxy_at(server: socket.socket) -> str:
    return f"socks5h://127.0.0.1:{server.getsockname()[1]}"


def test_a_path_is_of_listed_relays(client: Client) -> None:
    path = client.path(443)
    addresses = {it.addresses[0] for it in (path.guard, path.middle, path.exit)}
    assert len(addresses) == 3 and all(it in client.document() for it in addresses)
    assert client.params()["key-proofs"] == 1 and client.int_params() == {}
    assert client.status().splits == [] and client.split_document(1) is None


def test_a_map_client_requires_a_capability_and_gets_the_second_key(client: Client) -> None:
    hop = client.path(443, exit_requiring="udp").exit
    assert hop.capabilities == ("flow.2", "udp") and hop.onion_key is None
    file, end = Path(f"relay/proofs/{hop.period}"), time.monotonic() + PATIENCE
    while not file.exists() and time.monotonic() < end:
        time.sleep(0.01)
    proof = file.read_bytes()
    assert client.keys(hop, proof).second_key == Path("second.pub").read_text().strip("=\n")
    with pytest.raises(lanternway.ProofError):
        client.keys(hop, proof.replace(b"second-key", b"second-kez"))
    with pytest.raises(lanternway.NoRelayError):
        client.path(443, exit_requiring=["udp", "other"])
    with pytest.raises(NoGuardError):
        client.path(443, requiring=["other"])


def test_guards_and_reach_decide_the_first_hop(client: Client, tmp_path: Path) -> None:
    with Client(network=Path(NETWORK).read_text(), state_dir=tmp_path, dormant=True) as own:
        with pytest.raises(NoListError):
            own.document()
        assert own.refresh(PATIENCE).via == "snapshot"
        first, second, third = own.guards()
        for name in first.id, first.addresses[0]:
            assert (found := own.relay(name)) and found.id == first.id
        assert own.path(443).guard.id == first.id
        assert own.path(443, avoiding=[first.id]).guard.id == second.id
        assert own.path(443, from_guard=third.id).guard.id == third.id
        assert own.choose("exit", port=443, apart_from=[first.id]).id != first.id
        own.set_reach("ipv6", [1])
        with pytest.raises(NoGuardError):
            own.path(443)
        own.flush()
    with Client(NETWORK, state_dir=tmp_path, dormant=True) as again:
        assert again.guards()[0].id == first.id
        again.set_clock_offset(86_400_000)
        with pytest.raises(NoListError):
            again.path(443)


def test_paths_honour_a_country_and_exclusions_and_repeat_no_system(client: Client) -> None:
    with pytest.raises(InputError, match="MMDB file of countries"):
        client.path(443, wishes=Wishes(exit_country="de"))
    with pytest.raises(InputError, match="not an MMDB file"):
        client.set_geography(b"nonsense")
    client.set_geography(places(), places())
    shunned = {it.addresses[0] for it in client.relays() if "Exit" not in it.flags and it.weight % 3 == 0}
    wishes = Wishes(excluding=[*shunned, "AS2"], exit_country="de", distinct_as=True)
    for _ in range(10_000):
        path = client.path(443, wishes=wishes)
        addresses = [hop.addresses[0] for hop in (path.guard, path.middle, path.exit)]
        systems = [1 + int(it.split(".")[2]) % 8 for it in addresses]
        assert len({*systems, 2}) == 4 and systems[2] % 2 == 1 and shunned.isdisjoint(addresses)
    assert int(client.choose("middle", wishes=Wishes(excluding="de")).addresses[0].split(".")[2]) % 2 == 1
    with pytest.raises(lanternway.NoRelayError):
        client.path(443, wishes=Wishes(exit_country="de", exit_excluding="de"))
    with pytest.raises(NoGuardError):
        client.path(443, wishes=Wishes(guard_excluding=["de", "us"]))


def test_a_proxy_gets_guards_only_for_the_clients_own_request_once_the_list_has_expired(
    client: Client, silent: socket.socket
) -> None:
    server = tomllib.loads(Path(NETWORK).read_text())["authority"][0]["url"]
    with Client(NETWORK, state_dir=None, proxy=proxy_at(silent), only_from=server, dormant=True) as own:
        own.import_list(client.document().encode())
        first = own.guards()[0]
        own.set_clock_offset(86_400_000)
        with pytest.raises(InputError, match="isn't opening"):
            own.errand_guards(server)
        own.set_dormant(False)
        with silent.accept()[0]:
            guard = own.errand_guards(server)[0]
            assert (tuple(guard.addresses), guard.onion_key) == (first.addresses, None)
            own.accept_errand_guard(server, guard.addresses[0], "A" * 43)
            with pytest.raises(lanternway.ProofError):
                own.accept_errand_guard(server, "127.0.0.1:1", "A" * 43)
            with pytest.raises(NoListError):
                own.path(443)


def test_the_annex_needs_whole_lists(client: Client) -> None:
    with pytest.raises(lanternway.NoAnnexError, match="whole_lists"):
        client.details()
    with Client(NETWORK, state_dir=None, whole_lists=True) as whole:
        whole.refresh(PATIENCE)
        assert "Capable" in [it.nickname for it in whole.details(PATIENCE)]


def test_a_list_is_imported_only_as_it_was_signed_and_then_read(client: Client) -> None:
    text = client.document().encode()
    with Client(NETWORK, state_dir=None, dormant=True, accepts_undrawn_random=True) as own:
        with pytest.raises(InputError, match="the list is refused"):
            own.import_list(text.replace(b"flow.2", b"flow.3"))
        assert [own.import_list(text), own.import_list(text)] == [True, False]
        assert own.document().encode() == text
        assert f" {own.random().value}\n" in own.document()
        seed = sha256(b"lanternway responsible v1\n" + b64decode(own.random().value + "=") + b"a\0b").digest()
        stable = [it for it in own.relays() if "Stable" in it.flags]
        stable.sort(key=lambda it: sha256(seed + it.addresses[0].encode()).digest())
        assert len(stable) > 3 and own.responsible_for(b"a\0b", 3) == stable[:3]


def test_a_mirror_is_reached_by_https_under_the_apps_own_root(client: Client) -> None:
    subprocess.run(
        [os.environ["LANTERNWAY"], "mirror", "--network", NETWORK, "--out", "site", "--once"], check=True
    )
    certify = """openssl req -x509 -newkey ed25519 -nodes -keyout site.key -out site.pem -subj /CN=site
        -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"""
    subprocess.run(certify.split(), check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain("site.pem", "site.key")
    server = ThreadingHTTPServer(("127.0.0.1", 0), SimpleHTTPRequestHandler)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    Thread(target=server.serve_forever, daemon=True).start()
    origin = f"https://127.0.0.1:{server.server_port}"
    for sources in f"{origin}/wrong/", ():
        with Client(
            NETWORK, state_dir=None, only_from=sources, tls_roots=Path("site.pem").read_text(), dormant=True
        ) as own:
            with pytest.raises(NoListError):
                own.refresh(PATIENCE)
            own.set_mirrors([f"{origin}/site/"])
            assert own.refresh(PATIENCE).via == "snapshot"


def test_bad_input_is_named(client: Client) -> None:
    with pytest.raises(InputError, match="line 1"):
        Client(network="format = ", state_dir=None)
    with pytest.raises(InputError, match="SOCKS5"):
        Client(NETWORK, state_dir=None, proxy="http://127.0.0.1:1")
    with pytest.raises(InputError, match="state_dir is not UTF-8"):
        Client(NETWORK, state_dir=os.fsdecode(b"caf\xe9"))
    for port in 0, -1, 65536 + 443:
        with pytest.raises(InputError):
            client.path(port)
    with pytest.raises(InputError, match="zero byte"):
        client.relay(client.guards()[0].id + "\0")
    with pytest.raises(InputError, match="out of range"):
        client.list_after(2**64)


def test_ctrl_c_ends_a_long_call(silent: socket.socket) -> None:
    script = f"""
import lanternway, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
client = lanternway.Client({NETWORK!r}, state_dir=None, proxy={proxy_at(silent)!r})
client.list_after()"""
    child = subprocess.Popen([sys.executable, "-c", script], stderr=subprocess.PIPE, text=True)
    try:
        with silent.accept()[0]:
            child.send_signal(signal.SIGINT)
            assert "KeyboardInterrupt" in child.communicate(timeout=PATIENCE)[1]
    finally:
        child.kill()


def interrupt_under_asyncio(block: str) -> None:
    script = f"""
import asyncio, lanternway, signal
signal.signal(signal.SIGINT, signal.default_int_handler)
client = lanternway.Client({NETWORK!r}, state_dir=None, dormant=True)
def wait(loop):
    loop.call_soon_threadsafe(signal.raise_signal, signal.SIGINT)
    client.list_after()
async def main():
    {block}:
        await asyncio.to_thread(wait, asyncio.get_running_loop())
asyncio.run(main())"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=PATIENCE, check=False)
    assert b"KeyboardInterrupt" in ended.stderr


def test_ctrl_c_ends_a_call_whose_coroutine_closes_the_client() -> None:
    interrupt_under_asyncio("with client")


def test_ctrl_c_ends_a_call_whose_client_outlives_its_coroutine() -> None:
    interrupt_under_asyncio("if client")


def test_a_loop_that_runs_in_the_handler_of_ctrl_c_has_its_calls_waited_for() -> None:
    with Client(NETWORK, state_dir=None, dormant=True) as own:
        try:
            raise KeyboardInterrupt
        except KeyboardInterrupt:
            with pytest.raises(TimeoutError):
                asyncio.run(asyncio.to_thread(own.list_after, 0, 0.2))


def test_a_timeout_or_another_threads_close_ends_a_long_call(silent: socket.socket) -> None:
    own = Client(NETWORK, state_dir=None, proxy=proxy_at(silent), dormant=True)
    with ThreadPoolExecutor() as pool:
        refresh = pool.submit(own.refresh, PATIENCE)
        with silent.accept()[0]:
            with pytest.raises(TimeoutError):
                own.list_after(timeout=0.01)
            own.close()
            with pytest.raises(lanternway.Error, match="closed"):
                refresh.result()


def test_a_forked_child_is_told_to_open_its_own(client: Client) -> None:
    if (child := os.fork()) == 0:
        try:
            client.refresh()
        finally:
            os._exit("before a fork" not in str(sys.exc_info()[1]))
    assert os.waitpid(child, 0)[1] == 0


def test_a_folder_is_given_or_declined_and_no_option_is_dropped() -> None:
    with pytest.raises(lanternway.InputError, match="give state_dir"):
        Client(NETWORK)
    with pytest.raises(lanternway.InputError, match="first_choice"):
        Client(NETWORK, state_dir=None, only_from=[], first_choice="127.0.0.1:1")


def test_wishes_of_another_class_are_refused(client: Client) -> None:
    class Settings:
        distinct_as = True

    with pytest.raises(lanternway.InputError, match="not a Settings"):
        client.path(443, wishes=Settings())  # type: ignore[arg-type]


def test_a_call_without_a_list_says_why_the_last_download_failed() -> None:
    with Client(NETWORK, state_dir=None, only_from="127.0.0.1:1", dormant=True) as own:
        own.refresh_within(PATIENCE)
        with pytest.raises(NoListError, match=r"127\.0\.0\.1:1"):
            own.path(443)


def test_a_list_in_use_needs_no_wait(client: Client) -> None:
    assert all(client.list_after(timeout=0).period for _ in range(50))
