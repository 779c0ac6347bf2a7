"""A script's beginning, its waits and its end.

It exits with 0 if all is well, with 1 and a line "FAULT: ..." if it saw its bug, and with 2 if its set-up
failed. If KEEP_LOGS names a folder, the processes' logs are copied there.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from types import TracebackType
from typing import NoReturn, TypeVar

T = TypeVar("T")
ISOLATED = "IN_OWN_NAMESPACE"
KEEP_LOGS = os.environ.get("KEEP_LOGS") and os.path.abspath(os.environ["KEEP_LOGS"])
FOLDER = Path("/dev/shm/script")


def arguments(description: str | None, control: str | None = None) -> argparse.ArgumentParser:
    """The arguments that all scripts take. `control` says what `--control` does, if the script has one."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("program", type=os.path.abspath, help="the path of lanternway")
    if control:
        parser.add_argument("--control", action="store_true", help=control)
    return parser


def begin(parser: argparse.ArgumentParser) -> argparse.Namespace:
    """Starts the script again in namespaces and a folder of its own, which no packet or process leaves."""
    sys.excepthook = _crashed
    options = parser.parse_args()
    if ISOLATED not in os.environ:
        user = [] if os.geteuid() == 0 else ["--map-root-user"]
        alone = ["unshare", *user, "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        os.execvpe("unshare", [*alone, sys.executable, "-uB", *sys.argv], os.environ | {ISOLATED: "1"})
    subprocess.run(f"ip link set lo up && mount -t tmpfs tmpfs {FOLDER.parent}", shell=True, check=True)
    FOLDER.mkdir(0o700)
    os.chdir(FOLDER)
    return options


def poll(probe: Callable[[], T | None], seconds: float) -> T | None:
    """The probe's first true result, or None if the time runs out."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if found := probe():
            return found
        time.sleep(0.05)
    return None


def wait(what: str, probe: Callable[[], T | None], seconds: float = 90) -> T:
    """The probe's first true result, without which the set-up has failed."""
    return poll(probe, seconds) or broken(f"no {what} in {seconds} s")


def until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def verdict(faults: list[str]) -> NoReturn:
    print("\n".join(f"FAULT: {fault}" for fault in faults) or "ok")
    _leave(1 if faults else 0)


def broken(why: str) -> NoReturn:
    print("The set-up failed, so nothing was judged:", why)
    _leave(2)


def _crashed(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> NoReturn:
    # Python would exit with 1, which stands for a fault.
    traceback.print_exception(kind, error, trace)
    _leave(2)


def _leave(code: int) -> NoReturn:
    if KEEP_LOGS:
        os.makedirs(KEEP_LOGS, exist_ok=True)
        for log in FOLDER.glob("*.log"):
            shutil.copy(log, KEEP_LOGS)
    # The script is process 1, so the kernel ends the others. Python would wait for some of them.
    os._exit(code)
