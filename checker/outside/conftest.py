import os
from collections.abc import Iterator
from pathlib import Path

import pytest

from .testnet import Testnet


@pytest.fixture
def bare(tmp_path: Path) -> Iterator[Testnet]:
    """Nothing is started yet."""
    testnet = Testnet(tmp_path)
    yield testnet
    testnet.close()


@pytest.fixture
def net(bare: Testnet) -> Testnet:
    bare.up("--period", os.environ.get("LANTERNWAY_PERIOD", "6s"), "--relays", "300", "--caches", "2")
    return bare
