"""Plain HTTP, as proxies, witnesses and researchers send it."""

import json
import time
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlencode, urlsplit

from rig.waiting import now_ms, poll

from ..events import Request
from ..stage import Stage, whole

QUERIES: list[dict[str, str]] = [
    {},
    {"flag": "Exit,Running"},
    {"flag": "BadExit"},
    {"nickname": "R1"},
    {"address": "127.200.0.0/16"},
    {"listed": "false"},
]
# For an archive that lost its disk just before the end.
ARCHIVE_LIMIT_S = 90


def get(stage: Stage, name: str, path: str, sent: dict[str, str] | None = None) -> tuple[Request, bytes] | None:
    began_ms = now_ms()
    try:
        with closing(HTTPConnection(urlsplit(stage.servers[name].url).netloc, timeout=2)) as link:
            link.request("GET", path, headers=sent or {})
            reply = link.getresponse()
            body = reply.read()
    except (OSError, HTTPException):
        return None
    request = Request(
        node=name,
        began_ms=began_ms,
        ended_ms=now_ms(),
        path=path,
        status=reply.status,
        file=stage.recorder.keep(body),
        sent=sent or {},
        headers={key.lower(): value for key, value in reply.getheaders()},
    )
    stage.recorder.add(request)
    return request, body


def ask_servers(stage: Stage) -> None:
    lot, servers = stage.lot("requests"), stage.authorities + stage.named("cache", "fallback")
    while not stage.is_over():
        time.sleep(0.2)
        name, now = lot.choice(servers), stage.network.period_at(now_ms())
        stage.read(name, now + 1)
        get(stage, lot.choice(stage.authorities), "/v1/log/checkpoint")
        period = lot.randint(1, now)
        path = lot.choice(["/v1/document", f"/v1/document/{period}", f"/v1/annex/{period}", "/health"])
        if (got := get(stage, name, path, {"origin": "https://example.org"})) and "etag" in got[0].headers:
            tag, first = lot.choice([got[0].headers["etag"], '"other"']), lot.randrange(len(got[1]) * 9 // 8)
            span = {"range": f"bytes={first}-{first + lot.randrange(2000)}"}
            get(stage, name, path, lot.choice([{"if-none-match": tag}, span, span | {"if-range": tag}]))


def ask_archive(stage: Stage) -> None:
    lot = stage.lot("archive")
    while not stage.is_over():
        time.sleep(0.7)
        period = lot.randint(1, stage.network.period_at(now_ms()))
        stage.read("archive", period)
        get(
            stage,
            "archive",
            lot.choice(["/v1/totals.csv", f"/v1/relays.csv?at={period}", f"/v1/votes/{period}"]),
        )
        query = lot.choice(QUERIES) | {"limit": lot.choice(["17", "100"]), "history": lot.choice(["1", "24"])}
        while (got := get(stage, "archive", f"/v1/relays?{urlencode(query)}")) and got[0].status == 200:
            if not (after := json.loads(got[1])["next"]):
                break
            query["after"] = after


def sweep_archive(stage: Stage) -> None:
    """Records what it has in the end, and then what the authorities could still have given it."""
    poll(lambda: whole(stage.servers["archive"].url + "/health")[0] == 200, ARCHIVE_LIMIT_S, 0.5)
    for period in range(1, stage.network.period_at(now_ms()) - 1):
        stage.read("archive", period)
        got = get(stage, "archive", f"/v1/period/{period}")
        if not got or b'"votes":true' not in got[1]:
            for name in stage.authorities:
                get(stage, name, f"/v1/evidence/{period}")
