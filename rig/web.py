"""Asks servers over HTTP, and never through a proxy."""

import socket
import time
import urllib.error
import urllib.request

_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
FETCH_LIMIT_S = 30


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def ask(url: str, seconds: float = 5) -> tuple[int, bytes]:
    """The reply's status and body. The status is 0 if none came, and a reply that isn't whole is an error."""
    try:
        try:
            reply = _OPENER.open(url, timeout=seconds)
        except urllib.error.HTTPError as refusal:
            reply = refusal
        with reply:
            return reply.status, reply.read()
    except OSError:
        return 0, b""


def fetch(address: str, path: str, data: bytes | None = None, span: str = "") -> bytes:
    """Tries again while a server starts or catches up."""
    request = urllib.request.Request(
        f"http://{address}{path}", data, {"Range": f"bytes={span}"} if span else {}
    )
    deadline = time.monotonic() + FETCH_LIMIT_S
    while True:
        try:
            with _OPENER.open(request, timeout=FETCH_LIMIT_S) as reply:
                return bytes(reply.read())
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.02)
