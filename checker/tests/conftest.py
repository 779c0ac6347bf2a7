from pathlib import Path

import pytest
from sample import Sample


@pytest.fixture
def run(tmp_path: Path) -> Sample:
    return Sample(tmp_path)
