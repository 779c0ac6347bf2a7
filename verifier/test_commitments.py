"""The `parts` and `log` lines of the committed vectors, which the product wrote."""

import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

from commitments import (
    check_frontier,
    final_leaves,
    held_verdict,
    log_verdict,
    parts,
    spell,
    tree_root,
    values,
)
from test_verify import HERE, VECTORS, judge
from verify import verify_annex, verify_parent

AT = "2027-01-01T00:06:30Z"
DOCUMENT, ANNEX, PARENT, PARENT_ANNEX = (
    (VECTORS / f"{name}.txt{end}").read_bytes()
    for name in ("parts", "parts-parent")
    for end in ("", ".annex")
)


def test_each_part_has_the_products_hash() -> None:
    steps = tomllib.loads((VECTORS / "parts.toml").read_text())
    start = DOCUMENT.decode().split("\nparts ")[0]
    assert [spell(part) for part in parts(start)] == [steps["header"], steps["map"], steps["keys"]]


def test_a_signed_but_false_parts_line_is_refused() -> None:
    with pytest.raises(ValueError, match="false parts line"):
        judge((VECTORS / "false-parts.txt").read_bytes(), AT)


def test_a_log_must_be_the_parents_with_the_parent_added() -> None:
    verify_parent(DOCUMENT, PARENT, PARENT_ANNEX)
    false = (VECTORS / "false-log.txt").read_bytes()
    judge(false, AT)
    with pytest.raises(ValueError, match="false log line"):
        verify_parent(false, PARENT, PARENT_ANNEX)
    with pytest.raises(ValueError, match="another parent"):
        verify_parent(DOCUMENT, DOCUMENT, ANNEX)
    with pytest.raises(ValueError, match="another annex"):
        verify_parent(DOCUMENT, PARENT, ANNEX)


def test_the_frontier_must_lead_to_the_root() -> None:
    verify_annex(DOCUMENT, ANNEX)
    first, left, right, *rest = ANNEX.decode().splitlines(keepends=True)
    for nodes in [right, left], [left], []:
        with pytest.raises(ValueError, match="false frontier"):
            check_frontier(DOCUMENT.decode(), "".join([first, *nodes, *rest]))


def test_only_final_leaves_that_lead_to_the_root_give_a_verdict() -> None:
    log = "3 a\n4 b\n7 c\n"
    header = f"height 14\nlog 3 {spell(tree_root(log.encode().splitlines(keepends=True)))}\n"
    leaves = final_leaves(f"period 8\n{header}", log + "8 unvouched\n")
    held = [(2, "a"), (3, "a"), (4, "a"), (5, "a"), (8, "unvouched")]
    verdicts = [log_verdict(leaves, *each) for each in held]
    assert verdicts == ["earlier", "logged", "contradicted", "gap", "later"]
    assert final_leaves(f"period 9\n{header}final-height 11\n", log) == {3: "a"}
    with pytest.raises(ValueError, match="false leaves"):
        final_leaves(f"period 8\n{header}", log.replace("b", "a"))


def test_a_list_that_the_newest_calls_void_gets_no_verdict_from_an_old_network_file() -> None:
    log = "3 a\n7 c\n"
    root = spell(tree_root(log.encode().splitlines(keepends=True)))
    newest = f"period 8\nheight 14\nvoided 4 5 13\nlog 2 {root}\n"
    leaves = final_leaves(newest, log)
    assert [held_verdict(newest, leaves, period, "a") for period in (3, 6)] == ["logged", "gap"]
    for period in 4, 5:
        with pytest.raises(ValueError, match=f"period {period} is void"):
            held_verdict(newest, leaves, period, "a")


def test_a_void_parent_is_refused(tmp_path: Path) -> None:
    period, network = values("period", PARENT.decode())[0], tmp_path / "network.toml"
    void = f"\n[[void]]\nfirst = {period}\nlast = {period}\n"
    network.write_text((VECTORS / "network.toml").read_text() + void)
    options = ["--network", str(network), "--at", AT, "--parent", "parts-parent.txt", "parts.txt"]
    run = subprocess.run(
        [sys.executable, HERE / "verify.py", *options], cwd=VECTORS, capture_output=True, check=False
    )
    assert (run.returncode, run.stderr) == (1, b"refused: void parent\n")
