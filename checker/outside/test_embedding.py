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

from .test_operators import configure, flags
from .testnet import PRODUCT, Testnet, lines, sleep_until, wait_for

LIBRARY = Path(PRODUCT).with_name("liblanternway_ffi.so")
ARM64 = os.environ.get("LANTERNWAY_ARM64", "").split()


def guards_of_200_paths(net: Testnet, period: int) -> set[str]:
    """A new client each time, so that only its state folder remembers."""
    library = ctypes.CDLL(str(LIBRARY))
    library.lanternway_open.restype = ctypes.c_void_p
    library.lanternway_wait.restype = library.lanternway_path.restype = ctypes.c_char_p
    state = bytes(net.folder / "state")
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
    def period_when(guard: str, is_usable: bool) -> int:
        def look() -> int:
            file = net.published(net.caches[0])
            return net.verified(file).period * (("Valid" in flags(file, guard)) == is_usable)

        return wait_for("its flag to change", look)

    period = net.verified(net.published(net.caches[0])).period
    (first,) = guards_of_200_paths(net, period)
    annex = net.caches[0].ask(f"/v1/annex/{period}")[1]
    (identity,) = (words[0] for words in lines(annex, "entry") if words[0].startswith(first[:-1]))
    configure(net.authorities, f'reject = ["{identity}"]')
    (second,) = guards_of_200_paths(net, period_when(first, False))
    assert second != first
    assert guards_of_200_paths(net, net.current() + 1) == {second}
    configure(net.authorities, "")
    assert guards_of_200_paths(net, period_when(first, True)) == {first}


@pytest.mark.skipif(not ARM64, reason="LANTERNWAY_ARM64 is not set")
def test_a_client_on_arm64_fetches_a_snapshot_and_then_deltas(net: Testnet) -> None:
    out = net.folder / "list.txt"
    options = ["--network", str(net.network_file), "--state", str(net.folder / "state"), "--out", str(out)]
    for via in ("snapshot", "delta", "delta"):
        sleep_until(net.network.valid_after_ms(net.current() + 1) + 100)
        answer = json.loads(subprocess.check_output([*ARM64, "fetch", "--json", *options], timeout=60))
        assert answer["via"] == via
        assert out.read_bytes() == net.caches[0].document(answer["period"])
