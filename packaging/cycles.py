#!/usr/bin/env python3
"""Fails if sibling modules of a crate import each other, directly or through others.

Usage: cycles.py CRATE_FOLDER...

A module stands for all that is inside it, and the items of `lib.rs` count as a module. A name that
is passed on counts as an import from the module that defines it, and only where it is used. Tests
are left out. It reads paths and not types, so it misses a call to a method from a later `impl`.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

Name = tuple[str, ...]

TEST = re.compile(r"^#\[(?:test|cfg\(test\))\]\n[^;{]*(?:;|\{[^\n]*;$|\{.*?^\})", re.MULTILINE | re.DOTALL)
INLINE_MODULE = re.compile(r"^(?:pub\S* )?mod \w+ \{.*?^\}", re.MULTILINE | re.DOTALL)
USE = re.compile(r"^ *(pub\S* )?use ([^;]+);", re.MULTILINE)
ITEM = re.compile(r"^(?:\S+ )*?(?:const|enum|fn|static|struct|trait|type) (?!fn )(\w+)", re.MULTILINE)
DECLARATION = re.compile(r"^(?:pub\S* )?mod (\w+);", re.MULTILINE)


def leaves(tree: str) -> Iterator[tuple[str, Name]]:
    """`a::{b, c::d as e}` binds `b` to `a::b`, and `e` to `a::c::d`."""
    prefixes: list[Name] = [()]
    path: Name = ()
    alias = ""
    for token in re.findall(r"as \w+|\w+|[{},*]", tree + ","):
        if token.startswith("as "):
            alias = token[3:]
        elif token == "{":
            prefixes.append(prefixes[-1] + path)
            path = ()
        elif token not in ",}":
            path += (token,)
        else:
            if path:
                whole = prefixes[-1] + (() if path == ("self",) else path)
                yield alias or whole[-1], whole
            if token == "}":
                prefixes.pop()
            path, alias = (), ""


class Crate:
    """The code of each module, without comments and tests."""

    def __init__(self, folder: Path) -> None:
        self.code: dict[Name, str] = {}
        # A program's `main.rs` gives way to `lib.rs`, since it can only import from that.
        for file in sorted((folder / "src").rglob("*.rs"), reverse=True):
            parts = file.relative_to(folder / "src").with_suffix("").parts
            if not any(part.endswith("tests") for part in parts):
                code = TEST.sub("", re.sub(r"(?<!:)//.*", "", file.read_text()))
                code = INLINE_MODULE.sub(lambda it: re.sub("(?<!:)super::", "self::", it[0]), code)
                is_root = parts[-1] == "mod" or parts in (("lib",), ("main",))
                module = parts[:-1] if is_root else parts
                self.code[module] = DECLARATION.sub("", code)
                # Its file may lie elsewhere.
                for child in DECLARATION.findall(code):
                    self.code.setdefault((*module, child), "")
        self.defined = {module: set(ITEM.findall(code)) for module, code in self.code.items()}
        self.bound = {
            module: [(*leaf, bool(pub)) for pub, tree in USE.findall(code) for leaf in leaves(tree)]
            for module, code in self.code.items()
        }

    def offers(self, module: Name, name: str) -> bool:
        passed_on = (it for it, _, is_public in self.bound[module] if is_public)
        return name in self.defined[module] or name in passed_on

    def resolve(self, module: Name, path: Name, is_inside: bool = False) -> tuple[Name, str] | None:
        """The module that defines what `path` means in `module`, and its name there.

        The name of a module is empty. Returns `None` if the path leads out of the crate.
        """
        if not path:
            return module, ""
        first, rest = path[0], path[1:]
        steps = {"crate": (), "self": module, "super": module[:-1]}
        if first in self.defined[module] and not rest:
            return module, first
        if (step := steps.get(first, (*module, first))) in self.code:
            return self.resolve(step, rest, is_inside=True)
        if first in self.defined[module]:
            return module, first
        for name, origin, _ in self.bound[module]:
            if name == first and origin[0] != first and origin != ("self", first):
                return self.resolve(module, origin + rest)
            if name == "*" and is_inside:
                found = self.resolve(module, origin[:-1])
                if found and not found[1] and self.offers(found[0], first):
                    return self.resolve(found[0], path, is_inside=True)
        return (module, first) if is_inside else None

    def used(self, module: Name) -> Iterator[tuple[Name, str]]:
        """The items of the crate that a module uses."""
        body = USE.sub("", self.code[module])
        paths = {tuple(it.split("::")) for it in re.findall(r"(?<!::)\b\w+(?:::\w+)+", body)}
        words = set(re.findall(r"(?<!::)(?<![^.]\.)\b\w+", body))
        for name, path, is_public in self.bound[module]:
            if name == "*":
                paths |= {("self", word) for word in words}
            elif name in words or not is_public:
                paths.add(path)
        found = (self.resolve(module, path) for path in paths)
        return (it for it in found if it and it[1])

    def imports(self) -> dict[tuple[Name, Name], set[str]]:
        """For each pair of siblings, the names that the first takes from the second."""
        edges = defaultdict(set)
        for module in self.code:
            for home, name in self.used(module):
                ends = module or ("lib",), home or ("lib",)
                forks = [at + 1 for at, (a, b) in enumerate(zip(*ends, strict=False)) if a != b]
                if forks:
                    edges[ends[0][: forks[0]], ends[1][: forks[0]]].add(name)
        return edges


def cycles(folder: Path) -> Iterator[str]:
    """A line for each import that lies on a cycle."""
    edges = Crate(folder).imports()
    for (user, used), items in sorted(edges.items()):
        reached = {used}
        while more := {to for start, to in edges if start in reached} - reached:
            reached |= more
        if user in reached:
            yield f"{folder}: {'::'.join(user)} -> {'::'.join(used)}: {', '.join(sorted(items))}"


if __name__ == "__main__":
    lines = [line for folder in sys.argv[1:] for line in cycles(Path(folder))]
    if lines:
        sys.exit("\n".join(["These imports lie on a cycle:", *lines]))
