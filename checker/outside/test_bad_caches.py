"""`fetch` against bad servers that are written here, from docs/http.md, and share nothing with the lab's."""

import contextlib
import re
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

import pytest

from rig.nodes import Node
from rig.waiting import sleep_until

from .testnet import Testnet

FETCH_SECONDS = 10
CLIENTS = 4


class Mock(BaseHTTPRequestHandler):
    def reply(self, status: int, body: bytes, headers: dict[str, object], length: int | None = None) -> None:
        self.send_response_only(status)
        for name, value in ({"content-length": length or len(body)} | headers).items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(body)

    def send_snapshot(self, snapshot: bytes, headers: dict[str, object]) -> None:
        """As a stock mirror would, which has no outline and opens no sealed request."""
        if not self.path.startswith("/v1/update/"):
            self.reply(404, b"", {name: headers[name] for name in ("date", "age") if name in headers})
        elif asked := re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("range", "")):
            start = int(asked[1])
            part = snapshot[start : int(asked[2] or len(snapshot)) + 1]
            span = f"bytes {start}-{start + len(part) - 1}/{len(snapshot)}"
            self.reply(206, part, headers | {"content-range": span, "etag": '"same"'})
        else:
            self.reply(200, snapshot, headers)


Conduct = Callable[[Mock], None]


@contextlib.contextmanager
def in_place_of(caches: list[Node], conduct: Conduct) -> Iterator[list[str]]:
    """Serves on the ports of these caches, which it ends. Gives the paths asked for, in either form."""
    asked: list[str] = []

    class Handler(Mock):
        def do_GET(self) -> None:
            asked.append(self.path.replace("/v1/map/", "/v1/"))
            with contextlib.suppress(OSError):
                self.rfile.read(int(self.headers.get("content-length", 0)))
                conduct(self)

        do_POST = do_GET

    with contextlib.ExitStack() as stack:
        for cache in caches:
            cache.kill()
            server = stack.enter_context(
                ThreadingHTTPServer(("127.0.0.1", urlsplit(cache.url).port or 0), Handler)
            )
            threading.Thread(target=server.serve_forever, args=(0.02,)).start()
            stack.callback(server.shutdown)
        yield asked


def forget_sealing_keys(net: Testnet) -> None:
    """A cold client then asks in plain text, so a mock can say all that a real cache could."""
    text = re.sub(r'(?m)^(\[sealing_keys\]|"http.*)\n', "", net.network_file.read_text())
    net.network_file = net.folder / "plain.toml"
    net.network_file.write_text(text)


@pytest.mark.parametrize("how", ["dawdling", "accomplices", "always-busy"])
def test_five_bad_caches_of_six_hold_no_client_on_an_old_list(bare: Testnet, how: str) -> None:
    net = bare
    net.up("--period", "6s", "--relays", "1000", "--caches", "6")
    *bad, honest = net.caches
    sleep_until(net.network.valid_after_ms(net.verified(net.published(honest)).period) + 100)
    old = 1 + max(net.fetch(f"warm{number}")["period"] for number in range(CLIENTS))
    sleep_until(net.network.valid_after_ms(old) + 100)
    snapshot = honest.ask("/v1/update/0")[1]
    period = old + 3
    hints = {"lanternway-caches": ",".join(urlsplit(cache.url).netloc for cache in bad)}

    def conduct(mock: Mock) -> None:
        if how == "accomplices":
            mock.send_snapshot(snapshot, {"lanternway-period": old, **hints})
        elif how == "always-busy":
            mock.reply(503, b"busy", {**hints})
        else:
            mock.reply(200, b"", {"lanternway-period": period, **hints}, length=2**21)
            for _ in range(800):
                mock.wfile.write(bytes(2662))
                time.sleep(0.1)

    def fetch(client: str) -> None:
        start = time.monotonic()
        answer = net.fetch(client)
        assert answer["period"] >= period, answer["faults"]
        assert answer["file"] == honest.document(answer["period"])
        assert time.monotonic() - start < FETCH_SECONDS, answer["faults"]

    forget_sealing_keys(net)
    net.on_time(period, net.authorities)
    with in_place_of(bad, conduct) as asked, ThreadPoolExecutor(2 * CLIENTS) as pool:
        sleep_until(net.network.valid_after_ms(period) + 50)
        list(pool.map(fetch, [f"{kind}{number}" for kind in ("warm", "cold") for number in range(CLIENTS)]))
    assert any(path.startswith(("/v1/update", "/v1/outline")) for path in asked)
    # The old period was the caches' choice, so no cold client may name it to another.
    assert f"/v1/update/{old}" not in asked


@pytest.mark.parametrize(("wrong", "age"), [(1, 0), (3, 3600)], ids=["one-wrong-date", "all-behind-proxies"])
@pytest.mark.parametrize("has_list", [True, False], ids=["list", "outage"])
def test_a_right_clock_is_not_called_wrong(bare: Testnet, wrong: int, age: int, has_list: bool) -> None:
    net = bare
    net.up("--period", "4s", "--relays", "20", "--caches", "3")
    source = net.authorities[0]
    period = net.verified(net.published(source)).period
    sleep_until(net.network.valid_after_ms(period) + 50)
    snapshot = source.ask("/v1/update/0")[1]
    for node in net.authorities:
        node.kill()
    if not has_list:
        sleep_until(net.network.limit_ms(period + 1) + 50)

    def conduct(mock: Mock) -> None:
        date = formatdate(time.time() - 3600, usegmt=True)
        mock.send_snapshot(snapshot, {"lanternway-period": period, "date": date, "age": age})

    forget_sealing_keys(net)
    with in_place_of(net.caches[:wrong], conduct):
        for number, words in enumerate([["--from", net.caches[0].url], [], []]):
            answer = net.fetch(f"client{number}", *words, expect=int(not has_list))
            assert not re.search("clock is (ahead|behind)", f"{answer.get('clock')} {answer.get('error')}")
