"""The kernel's evidence that a run was starved of CPU. It never changes a verdict."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

# A thread that was ready to run, and kept waiting for this share of a second, is noted.
STARVED = 0.3


def waits(pid: int) -> Iterator[tuple[Path, int]]:
    """Each thread of this process and its descendants, with the nanoseconds that it has waited for a core."""
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            yield thread, int((thread / "schedstat").read_text().split()[1])
            for child in (thread / "children").read_text().split():
                yield from waits(int(child))


def watch(process: subprocess.Popen[bytes], path: Path) -> str:
    """Waits for the process to end. The file gets the time and the worst wait of each starved second."""
    before, then, worst, seconds = dict(waits(process.pid)), time.monotonic_ns(), 0.0, 0
    with path.open("w") as file:
        while process.poll() is None:
            time.sleep(1)
            after, now = dict(waits(process.pid)), time.monotonic_ns()
            share = max((ns - before.get(thread, ns) for thread, ns in after.items()), default=0) / (now - then)
            before, then, worst = after, now, max(worst, share)
            if share >= STARVED:
                seconds += 1
                print(time.time_ns() // 1_000_000, f"{share:.0%}", file=file, flush=True)
    return f"starved for {seconds} s, worst {worst:.0%}"
