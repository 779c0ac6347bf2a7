#!/usr/bin/env python3
"""Checks the manual's links. Given a folder, also copies the manual and all that it links to there."""

import re
import shutil
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def follow_links() -> tuple[set[Path], list[str]]:
    """Returns every path that a reader can reach, and the links that lead nowhere."""
    unread = [ROOT / "README.md", *ROOT.glob("docs/**/*.md")]
    reached, broken = set(unread), []
    while unread:
        page = unread.pop()
        for link in re.findall(r"\]\(([^):]+)\)", prose(page)):
            name, _, anchor = link.partition("#")
            target = (page.parent / name).resolve() if name else page
            is_page = target.suffix == ".md"
            if not target.exists() or (is_page and anchor and anchor not in anchors(target)):
                broken.append(f"{page.relative_to(ROOT)}: the link to {link} leads nowhere")
            elif target not in reached:
                reached.add(target)
                unread += [target] if is_page else target.glob("**/*.md")
    return reached, broken


def copy(paths: set[Path], folder: Path) -> None:
    for path in paths:
        for file in filter(Path.is_file, [path, *path.rglob("*")]):
            destination = folder / file.relative_to(ROOT)
            destination.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(file, destination)


if __name__ == "__main__":
    paths, faults = follow_links()
    if faults:
        sys.exit("\n".join(sorted(faults)))
    if len(sys.argv) > 1:
        copy(paths, Path(sys.argv[1]))
