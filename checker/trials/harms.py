"""What can befall a host's link while it runs, and its disk while it is down."""

import random
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

# After these, a program may lack what it had stored.
LOSSES = ("empty-disk", "old-disk", "damage")


def in_group(group: int | None) -> list[str]:
    """What to put before a command. The kernel tells a host's packets by their group, which takes root."""
    return ["setpriv", f"--regid={group}", "--clear-groups"] if group else []


def cut_off(group: int | None, url: str) -> Callable[[], None]:
    """Loses what the group sends, and what comes for its port and for the next. Returns what undoes that."""
    assert group, "it has no group of its own"
    port = urlsplit(url).port
    inward = f"th dport {port}-{port + 1} drop;" if port else ""
    # A packet that was dropped on its way out would give its sender an error, as no dead link does.
    nft(f"""table inet cut{group} {{
        chain outward {{ type filter hook output priority 0; meta skgid {group} meta mark set {group}; }}
        chain inward {{ type filter hook input priority 0; meta mark {group} drop; {inward} }}
    }}""")
    return lambda: nft(f"delete table inet cut{group}")


def nft(commands: str) -> None:
    subprocess.run(["nft", commands], check=True)


def spoil(data_dir: Path, kind: str, lot: random.Random) -> None:
    """Any other kind leaves the disk as it is."""
    if kind == "empty-disk":
        shutil.rmtree(data_dir, ignore_errors=True)
    elif kind == "reboot":
        shutil.rmtree(data_dir.with_name("run"), ignore_errors=True)
    elif kind == "old-disk" and data_dir.exists():
        swap_with_backup(data_dir)
    elif kind == "damage":
        flip_a_bit(data_dir, lot)


def swap_with_backup(data_dir: Path) -> None:
    """The first time, it is replaced by a copy of itself."""
    backup, aside = (data_dir.with_name(f"{data_dir.name}.{it}") for it in ("backup", "aside"))
    data_dir.rename(aside)
    shutil.copytree(backup if backup.exists() else aside, data_dir)
    shutil.rmtree(backup, ignore_errors=True)
    aside.rename(backup)


def flip_a_bit(data_dir: Path, lot: random.Random) -> None:
    """Settings are spared, since a program rightly refuses to start on bad ones."""
    files = [it for it in sorted(data_dir.rglob("*")) if it.is_file() and it.suffix != ".toml"]
    if files := [it for it in files if it.stat().st_size]:
        content = bytearray((file := lot.choice(files)).read_bytes())
        content[lot.randrange(len(content))] ^= 1 << lot.randrange(8)
        file.write_bytes(content)
