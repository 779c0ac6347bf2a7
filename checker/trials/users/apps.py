"""Starts apps on the Python package of this checkout, with the C library that lies beside the program."""

import shutil
import sys
from pathlib import Path

from rig.product import ROOT, program

from ..stage import Stage
from .clients import MIRROR

LIBRARY = "liblanternway_ffi.so"
APPS = {
    "app-map": [],
    "app-list": ["--whole-lists"],
    "app-mirrored": ["--mirror", MIRROR],
    "phone-map": ["--sleeps"],
    "phone-list": ["--sleeps", "--whole-lists"],
}


def commands(stage: Stage) -> dict[str, list[str]]:
    """By name. There are none without the library, and their checks are then untested."""
    folder = Path(program()).parent
    if not (library := next(filter(Path.exists, [folder / LIBRARY, folder / "deps" / LIBRARY]), None)):
        return {}
    shutil.copytree(ROOT / "bindings/python/lanternway", "packages/lanternway")
    Path("packages/lanternway/_library.so").symlink_to(library)
    python = ["env", f"PYTHONPATH=packages:{ROOT / 'checker'}", sys.executable, "-Bm", "trials.users.app"]
    return {
        name: [*python, name, str(stage.recorder.folder), f"--seed={stage.lot(name).getrandbits(32)}", *options]
        for name, options in APPS.items()
    }
