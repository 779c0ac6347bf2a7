"""The client as others get it: through the C library, and built for ARM64.

`LANTERNWAY_ARM64` is the command that runs that build, such as `qemu-aarch64 -L /usr/aarch64-linux-gnu PATH`.
"""

import ctypes
import json
import os
import subprocess
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Any

import pytest

from rig.network import lines
from rig.product import program
from rig.waiting import sleep_until, wait_for

from .test_operators import configure, flags
from .testnet import Testnet

# Cargo leaves it there in a build of the tests too.
LIBRARY = Path(program()).parent / "deps" / "liblanternway_ffi.so"
ARM64 = os.environ.get("LANTERNWAY_ARM64", "").split()


@contextmanager
def client_of(net: Testnet, name: str, period: int) -> Iterator[Callable[..., Any]]:
    """A new client each time, so that only its state folder remembers. Its list is no older than this."""
    library = ctypes.CDLL(str(LIBRARY))
    library.lanternway_open.restype = ctypes.c_void_p
    state = bytes(net.folder / name)
    client = ctypes.c_void_p(library.lanternway_open(net.network_file.read_bytes(), state, None, None))

    def call(name: str, *arguments: object) -> dict[str, Any]:
        function = getattr(library, f"lanternway_{name}")
        function.restype = ctypes.c_char_p
        return dict(json.loads(function(client, *arguments)))

    try:
        assert call("wait", ctypes.c_uint64(period - 1), 30_000)["period"] >= period
        yield call
    finally:
        library.lanternway_close(client)


@pytest.mark.skipif(not LIBRARY.exists(), reason="needs lanternway-ffi built")
def test_a_guard_that_is_unusable_has_one_stand_in_and_is_used_again_when_back(net: Testnet) -> None:
    """The network's relays stop, return and change their flags, so each path is judged by its own list."""

    def reject(relays: set[str]) -> int:
        """Returns a period whose list has no other guard rejected."""

        def look() -> int:
            file = net.published(net.caches[0])
            listed = {it: flags(file, it) for order in orders.values() for it in order if flags(file, it)}
            return net.verified(file).period * all(("Valid" in listed[it]) != (it in relays) for it in listed)

        starts = tuple(relay[:-1] for relay in relays)
        identities = [words[0] for words in lines(annex, "entry") if words[0].startswith(starts)]
        configure(net.authorities, f"reject = {json.dumps(identities)}")
        return wait_for("their flags to change", look)

    @cache
    def is_usable(guard: str, period: int) -> bool:
        its = flags(wait_for(f"period {period}", lambda: net.caches[0].document(period)), guard)
        return its >= {"Valid", "Running", "Guard"} and "BadExit" not in its

    def places_used(period: int) -> set[int]:
        """Checks that each path starts at the first usable guard of its client."""
        places = set()
        for name, order in orders.items():
            with client_of(net, name, period) as call:
                hops = [call("path", None, 443)["guard"] for _ in range(200)]
            for its_period in {hop["period"] for hop in hops}:
                (used,) = {hop["id"] for hop in hops if hop["period"] == its_period}
                usable = [guard for guard in order if is_usable(guard, its_period)]
                assert used == usable[0] if usable else used not in order, (name, its_period, order)
                places |= {order.index(used)} if usable else set()
        return places

    period, orders = net.verified(net.published(net.caches[0])).period, {}
    for name in ("a", "b", "c", "d", "e", "f"):
        with client_of(net, f"state-{name}", period) as call:
            orders[f"state-{name}"] = [guard["id"] for guard in call("guards")["ok"]]
    annex = net.caches[0].ask(f"/v1/annex/{period}")[1]
    firsts, seconds, _ = map(set, zip(*orders.values(), strict=True))
    assert 0 in places_used(period)
    assert 2 in places_used(reject(firsts | seconds))
    assert 1 in places_used(reject(firsts))
    assert 1 in places_used(net.current() + 1)
    assert 0 in places_used(reject(set()))


@pytest.mark.skipif(not ARM64, reason="LANTERNWAY_ARM64 is not set")
def test_a_client_on_arm64_fetches_a_snapshot_and_then_deltas(net: Testnet) -> None:
    out = net.folder / "list.txt"
    options = ["--network", str(net.network_file), "--state", str(net.folder / "state"), "--out", str(out)]
    for via in ("snapshot", "delta", "delta"):
        sleep_until(net.network.valid_after_ms(net.current() + 1) + 100)
        answer = json.loads(subprocess.check_output([*ARM64, "fetch", "--json", *options], timeout=60))
        assert answer["via"] == via
        assert out.read_bytes() == net.caches[0].document(answer["period"])
