"""Builds the simulator from an edited copy of the repository, so the product needs no switches."""

import os
import re
import subprocess
import tomllib
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent


class MisfitError(SystemExit):
    """The code that an edit is for has changed."""


@dataclass(frozen=True)
class Edit:
    """Replaces the one place in a file that reads `old`, however it is spaced."""

    file: str
    old: str
    new: str

    def apply(self, text: str) -> str:
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", self.old)))
        edited, places = re.subn(pattern, lambda _: self.new, text)
        if places != 1:
            raise MisfitError(f"{self.file} has {places} places that read: {self.old}")
        return edited


@dataclass(frozen=True)
class Patch:
    name: str
    edits: list[Edit]
    rule: str = ""
    families: tuple[str, ...] = ()
    script: str = ""
    # The signs of the failure that its fault first caused, as the search's --until takes them.
    until: str = ""


def read_patches(name: str) -> list[Patch]:
    tables = tomllib.loads((HERE / name).read_text())
    return [
        Patch(
            key,
            [Edit(**edit) for edit in table["edits"]],
            table.get("rule", ""),
            tuple(table.get("families", ())),
            table.get("script", ""),
            table.get("until", ""),
        )
        for key, table in tables.items()
    ]


class Scratch:
    """A copy of the sources, with its own build folder."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        trees = [path for name in ("crates", "examples", "lab") for path in (ROOT / name).rglob("*")]
        files = [path for path in [*trees, *ROOT.glob("Cargo.*")] if path.is_file()]
        self.sources = {str(path.relative_to(ROOT)): path.read_bytes() for path in files}
        for name in ("crates", "examples", "lab"):
            for path in (folder / name).rglob("*"):
                if path.is_file() and str(path.relative_to(folder)) not in self.sources:
                    path.unlink()

    def build(self, patches: list[Patch], runs_long: bool = True) -> Path:
        """Builds with exactly these patches, and returns the simulator's path."""
        sources = dict(self.sources)
        for edit in (edit for patch in patches for edit in patch.edits):
            sources[edit.file] = edit.apply(sources[edit.file].decode()).encode()
        # Cargo goes by the time of the last write, so an unchanged file is left alone.
        for name, content in sources.items():
            path = self.folder / name
            if not path.exists() or path.read_bytes() != content:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(content)
        settings = {
            "CARGO_TARGET_DIR": str(self.folder / "target"),
            # Linking takes three times as long this way, and a run takes a third less.
            "CARGO_PROFILE_RELEASE_LTO": "thin" if runs_long else "off",
            "CARGO_PROFILE_RELEASE_INCREMENTAL": "true",
            "CARGO_PROFILE_RELEASE_OVERFLOW_CHECKS": "true",
            "RUSTFLAGS": "--allow warnings",
        }
        command = [
            "cargo",
            "build",
            "--quiet",
            "--release",
            "--package",
            "lanternway-sim",
        ]
        subprocess.run(command, cwd=self.folder, env=os.environ | settings, check=True)
        return self.folder / "target/release/lanternway-sim"
