"""Auditors, and people who are handed a list and check it."""

import itertools
import random
import shutil
import time
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from rig.network import Document
from rig.waiting import now_ms

from ..stage import Stage, whole
from .hosts import FIRST_PORT, FOUNDERS_ON_A_HOST, HOSTS, folder_at


def any_list(stage: Stage, lot: random.Random, most_periods_back: int) -> Document | None:
    period = max(1, stage.network.period_at(now_ms()) - lot.randint(0, most_periods_back))
    status, text = whole(f"{stage.servers[lot.choice(stage.authorities)].url}/v1/document/{period}")
    return Document(text.decode()) if status == 200 else None


def audit(stage: Stage) -> None:
    lot = stage.lot("audits")
    for turn, what in enumerate(itertools.cycle(["merge", "log", "receipt", "chain"])):
        time.sleep(1)
        if stage.is_over():
            return
        if not (document := any_list(stage, lot, 30)):
            continue
        home = Path(f"audits/{turn}")
        home.mkdir(parents=True)
        (home / "list.txt").write_text(document.text)
        # The relay's agent may replace these at any time.
        relay = folder_at(f":{FIRST_PORT + lot.randrange(HOSTS * FOUNDERS_ON_A_HOST)}")
        for name in ("descriptor", "receipt"):
            with suppress(FileNotFoundError):
                shutil.copy(relay / name, home)
        subjects: dict[str, list[object]] = {
            "merge": ["--period", document.period],
            "log": [home / "list.txt"],
            "receipt": [home],
        }
        words = ["audit", what, *subjects.get(what, [])]
        source = lot.choice(["--save"] + ["--from"] * (what != "log"))
        place = home / "saved" if source == "--save" else stage.servers["archive"].url
        run = stage.note("auditor", f"audit {what}", [*words, source, place], period=document.period)
        if source == "--save" and run.code == 0:
            stage.note("auditor", f"audit {what}", [*words, "--saved", place], repeats=run.said)
        shutil.rmtree(home)


def back_up(stage: Stage) -> None:
    """Copies the running archive, and audits the copy."""
    while not stage.is_over():
        time.sleep(2 * stage.network.period_ms / 1000)
        began_ms = now_ms()
        # A draft may be renamed, or the whole disk lost, in the middle of the copy.
        with suppress(OSError):
            shutil.copytree(
                stage.servers["archive"].data_dir, "backup", ignore=shutil.ignore_patterns("index.redb")
            )
            stage.note("backup", "audit chain", ["audit", "chain", "--saved", "backup"], copied_ms=began_ms)
        shutil.rmtree("backup", ignore_errors=True)


def offer_files(stage: Stage) -> None:
    """True and doctored lists go to `verify`, around the ends of their time, and to `import`."""
    lot, network, file = stage.lot("files"), stage.network, Path("offered.txt")
    while not stage.is_over():
        time.sleep(0.7)
        if not (document := any_list(stage, lot, 8)):
            continue
        lines = document.text.splitlines(keepends=True)
        count = len(document.values("signature"))
        body, signatures = lines[:-count], lines[-count:]
        variants = [
            lines,
            body + sorted(lot.sample(signatures, network.quorum)),
            body + sorted(lot.sample(signatures, network.quorum - 1)),
            body + signatures[: network.quorum - 1] + signatures[network.quorum - 2 : network.quorum - 1],
            [it.replace("Running,", "", 1) for it in lines],
        ]
        file.write_bytes("".join(lot.choice([lines, lot.choice(variants)])).encode())
        kept = stage.recorder.keep(file.read_bytes())
        edge_ms = lot.choice([network.valid_after_ms(document.period), network.limit_ms(document.period)])
        at_ms = edge_ms + lot.choice([-1000, 0, 1000])
        at = datetime.fromtimestamp(at_ms // 1000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        stage.note("courier", "verify", ["verify", "--at", at, file], file=kept, at_ms=at_ms)
        stage.note("courier", "import", ["import", "--state", "imported", file], file=kept)
        shutil.rmtree("imported", ignore_errors=True)
