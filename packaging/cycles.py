#!/usr/bin/env python3
"""Fails if sibling modules of a crate import each other, directly or through others.

Usage: cycles.py CRATE_FOLDER...

A module stands for all that is inside it. A name that a parent passes on counts as an import from
the module that defines it, and the items of `lib.rs` count as a module. Tests are left out.
A name that is passed on by `*` counts as the parent's own.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

Name = tuple[str, ...]

INLINE_MODULE = re.compile(r"^(?:pub\S* )?mod \w+ \{.*?^\}", re.MULTILINE | re.DOTALL)
USE = re.compile(r"^ *(?:pub\S* )?use ([^;]+);", re.MULTILINE)


def sources(crate: Path) -> dict[Name, str]:
    """The code of each module, without comments and tests."""
    found = {}
    for path in sorted((crate / "src").rglob("*.rs")):
        parts = path.relative_to(crate / "src").with_suffix("").parts
        if not any(part.endswith("tests") for part in parts):
            code = INLINE_MODULE.sub("", path.read_text())
            module = tuple(part for part in parts if part not in ("lib", "main", "mod"))
            found[module] = re.sub(r"//.*", "", code)
    return found


def leaves(tree: str) -> Iterator[Name]:
    """`a::{b, c::d}` has `a::b` and `a::c::d`."""
    prefixes: list[Name] = [()]
    path: Name = ()
    for token in re.findall(r"\w+|[{},*]", re.sub(r" as \w+", "", tree) + ","):
        if token == "{":
            prefixes.append(prefixes[-1] + path)
        elif token not in ",}":
            path += (token,)
            continue
        elif path:
            yield prefixes[-1] + path
        if token == "}":
            prefixes.pop()
        path = ()


def named(module: Name, modules: dict[Name, str]) -> Iterator[Name]:
    """What a module names in its own crate, as paths from the root."""
    code = modules[module]
    paths = [leaf for tree in USE.findall(code) for leaf in leaves(tree)]
    paths += [tuple(it.split("::")) for it in re.findall(r"\w+(?:::\w+)+", USE.sub("", code))]
    for path in paths:
        ups = path.count("super")
        if path[0] == "crate":
            yield path[1:]
        elif ups or (*module, path[0]) in modules:
            yield module[: len(module) - ups] + path[ups:]


def imports(crate: Path) -> dict[tuple[Name, Name], set[str]]:
    """For each pair of siblings, the names that the first takes from the second."""
    modules = sources(crate)
    names = {module: list(named(module, modules)) for module in modules}

    def home(path: Name, *followed: Name) -> Name:
        depth = max(length for length in range(len(path) + 1) if path[:length] in modules)
        module, item = path[:depth], path[depth : depth + 1]
        others = (it for it in names[module] if it[:-1] in modules and it not in followed)
        origins = (home(it, *followed, it) for it in others if it[-1:] == item)
        return next(origins, module)

    edges = defaultdict(set)
    for module, paths in names.items():
        for path in paths:
            ends = module or ("lib",), home(path) or ("lib",)
            forks = [at + 1 for at, (a, b) in enumerate(zip(*ends, strict=False)) if a != b]
            if forks:
                edges[ends[0][: forks[0]], ends[1][: forks[0]]].add(path[-1])
    return edges


def cycles(crate: Path) -> Iterator[str]:
    """A line for each import that lies on a cycle."""
    edges = imports(crate)
    for (user, used), items in sorted(edges.items()):
        reached = {used}
        while more := {to for start, to in edges if start in reached} - reached:
            reached |= more
        if user in reached:
            yield f"{crate}: {'::'.join(user)} -> {'::'.join(used)}: {', '.join(sorted(items))}"


if __name__ == "__main__":
    lines = [line for crate in sys.argv[1:] for line in cycles(Path(crate))]
    if lines:
        sys.exit("\n".join(["These imports lie on a cycle:", *lines]))
