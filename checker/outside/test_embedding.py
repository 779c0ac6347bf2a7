"""The client as others get it: through the C library, and built for ARM64.

`LANTERNWAY_ARM64` is the command that runs that build, such as `qemu-aarch64 -L /usr/aarch64-linux-gnu PATH`.
"""

import ctypes
import json
import os
import subprocess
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


def guards_of_200_paths(net: Testnet, name: str, period: int) -> set[str]:
    """A new client each time, so that only its state folder remembers."""
    library = ctypes.CDLL(str(LIBRARY))
    library.lanternway_open.restype = ctypes.c_void_p
    library.lanternway_wait.restype = library.lanternway_path.restype = ctypes.c_char_p
    state = bytes(net.folder / name)
    client = ctypes.c_void_p(library.lanternway_open(net.network_file.read_bytes(), state, None, None))
    try:
        status = json.loads(library.lanternway_wait(client, ctypes.c_uint64(period - 1), 30_000))
        assert status["period"] >= period
        paths: list[Any] = [json.loads(library.lanternway_path(client, None, 443)) for _ in range(200)]
        return {path["guard"]["id"] for path in paths}
    finally:
        library.lanternway_close(client)


@pytest.mark.skipif(not LIBRARY.exists(), reason="needs lanternway-ffi built")
def test_a_guard_that_is_unusable_has_one_stand_in_and_is_used_again_when_back(net: Testnet) -> None:
    """There are four clients, since on a busy machine a guard may miss a probe, and lose its flag for long."""

    def period_when(is_valid: bool) -> int:
        def look() -> int:
            file = net.published(net.caches[0])
            return net.verified(file).period * all(
                ("Valid" in flags(file, it)) == is_valid for it in first.values()
            )

        return wait_for("their flag to change", look)

    def guards_in(period: int) -> dict[str, str]:
        guards = {}
        for client in ("a", "b", "c", "d"):
            (guards[client],) = guards_of_200_paths(net, f"state-{client}", period)
        return guards

    def assert_used_if_usable(expected: dict[str, str], period: int) -> None:
        used = guards_in(period)
        file = wait_for(f"period {period}", lambda: net.caches[0].document(period))
        usable = {
            client for client, guard in expected.items() if flags(file, guard) >= {"Valid", "Running", "Guard"}
        }
        assert usable
        assert {client for client in used if used[client] == expected[client]} == usable

    period = net.verified(net.published(net.caches[0])).period
    first = guards_in(period)
    annex = net.caches[0].ask(f"/v1/annex/{period}")[1]
    starts = tuple(guard[:-1] for guard in first.values())
    identities = [words[0] for words in lines(annex, "entry") if words[0].startswith(starts)]
    configure(net.authorities, f"reject = {json.dumps(identities)}")
    stand_ins = guards_in(period_when(False))
    assert set(stand_ins.values()).isdisjoint(first.values())
    assert_used_if_usable(stand_ins, net.current() + 1)
    configure(net.authorities, "")
    assert_used_if_usable(first, period_when(True))


@pytest.mark.skipif(not ARM64, reason="LANTERNWAY_ARM64 is not set")
def test_a_client_on_arm64_fetches_a_snapshot_and_then_deltas(net: Testnet) -> None:
    out = net.folder / "list.txt"
    options = ["--network", str(net.network_file), "--state", str(net.folder / "state"), "--out", str(out)]
    for via in ("snapshot", "delta", "delta"):
        sleep_until(net.network.valid_after_ms(net.current() + 1) + 100)
        answer = json.loads(subprocess.check_output([*ARM64, "fetch", "--json", *options], timeout=60))
        assert answer["via"] == via
        assert out.read_bytes() == net.caches[0].document(answer["period"])
