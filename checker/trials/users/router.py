"""An app's router, which is the library's SOCKS proxy. It notes each connection, and makes it directly."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import lanternway

from rig.waiting import now_ms

from ..events import Connection
from ..record import Recorder

STRANGER = "127.99.0.1:25"
IPV4, PASSWORD = 1, 2
GRANTED = b"\5\0\0\1" + bytes(6)


class Router:
    def __init__(self, name: str, recorder: Recorder) -> None:
        self._name, self._recorder = name, recorder
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"socks5h://127.0.0.1:{self._listener.getsockname()[1]}"
        self._dormant_since_ms: int | None = now_ms()

    def serve(self, client: lanternway.Client) -> None:
        def accept() -> None:
            while True:
                threading.Thread(target=self._route, args=(client, self._listener.accept()[0])).start()

        threading.Thread(target=accept, daemon=True).start()

    @contextmanager
    def awake(self) -> Iterator[None]:
        self._dormant_since_ms = None
        yield
        self._dormant_since_ms = now_ms()

    def _route(self, client: lanternway.Client, near: socket.socket) -> None:
        began_ms, since_ms = now_ms(), self._dormant_since_ms
        with near, suppress(OSError, IndexError):
            host, port = greet(near)
            guards = guards_for(client, f"{host}:{port}")
            self._recorder.add(
                Connection(
                    node=self._name,
                    began_ms=began_ms,
                    ended_ms=now_ms(),
                    server=f"{host}:{port}",
                    guards=[it.addresses[0] for it in guards],
                    serves_strangers=bool(guards_for(client, STRANGER)),
                    dormant_ms=began_ms - (since_ms or began_ms),
                )
            )
            for guard in guards[:1]:
                with suppress(lanternway.Error):
                    client.accept_errand_guard(
                        f"{host}:{port}", guard.addresses[0], guard.onion_key or "A" * 43
                    )
            with socket.create_connection((host, port)) as far:
                near.sendall(GRANTED)
                threading.Thread(target=pour, args=(near, far), daemon=True).start()
                pour(far, near)


def guards_for(client: lanternway.Client, server: str) -> list[lanternway.ErrandGuard]:
    try:
        return client.errand_guards(server)
    except lanternway.Error:
        return []


def greet(near: socket.socket) -> tuple[str, int]:
    """RFC 1928 and 1929, up to the request. One that is cut short is an `IndexError`."""

    def take(count: int) -> bytes:
        return near.recv(count, socket.MSG_WAITALL) if count else b""

    if PASSWORD in take(take(2)[1]):
        near.sendall(bytes([5, PASSWORD]))
        take(take(2)[1])
        take(take(1)[0])
        near.sendall(b"\1\0")
    else:
        near.sendall(b"\5\0")
    host = socket.inet_ntoa(take(4)) if take(4)[3] == IPV4 else take(take(1)[0]).decode()
    high, low = take(1)[0], take(1)[0]
    return host, high << 8 | low


def pour(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while chunk := source.recv(65536):
            sink.sendall(chunk)
        sink.shutdown(socket.SHUT_WR)
