"""Each fault that is planted in a small record of the trial `users` fails the checks that should see it."""

from collections.abc import Callable
from pathlib import Path

import pytest
from sample import NAMES, Sample, public
from test_trials import CHECKS
from users_sample import LAST, LATECOMER, Doctor, Users, address, entry, keys, relay_id

from trials.events import ALL, Answer, Fault, Request, View


def swap(period: int, *pairs: tuple[str, str]) -> Doctor:
    def doctor(its: int, text: str) -> str:
        for old, new in pairs if its == period else ():
            assert old in text
            text = text.replace(old, new, 1)
        return text

    return doctor


def crowd(_: int, text: str) -> str:
    entries = [entry(20 + it, "Running,Valid", 20, place=f"127.99.0.1:{it}") for it in range(17)]
    lines, further = ("".join(it) for it in zip(*entries, strict=True))
    return text.replace("parts PARTS", f"{lines}parts PARTS") + further


def away(users: Users, count: int) -> None:
    """For all of the round of period 2."""
    for name in NAMES[-count:]:
        users.add(name, Fault, name, 1, 0, kind="cut")
        users.change(name, ended_ms=users.events[name].began_ms + 100_000)


def void_the_last(users: Users) -> None:
    users.add("voiding", Fault, ALL, LAST, 0, kind="coming-voiding")
    users.add_to_network_file(f"[[void]]\nfirst = {LAST}\nlast = {LAST}\n")


def rewrite(label: str, old: str, new: str) -> Callable[[Users], None]:
    def plant(users: Users) -> None:
        event = users.events[label]
        assert isinstance(event, Request | View) and old in (text := users.text(event.file or ""))
        users.change(label, file=users.keep(text.replace(old, new, 1)))

    return plant


FALSE_LISTS: dict[str, tuple[str, Doctor]] = {
    "a false parts line": ("commitments", swap(2, ("parts PARTS", f"parts {public('')}"))),
    "a height that leaps": ("commitments", swap(2, ("\nheight 2", "\nheight 3"))),
    "a value that comes twice": ("random", swap(2, (public("random2"), public("random1")))),
    "a relay that is dropped": (
        "drops",
        swap(2, *((it, "") for it in entry(7, "BadExit,Guard,Running,Stable,Valid", 5000))),
    ),
    "a parameter that nobody set": (
        "settings",
        swap(2, ("required-version", "param trial 1\nrequired-version")),
    ),
    "a parameter that is ignored": ("settings", swap(5, ("param trial 2\n", ""))),
    "a revocation that is undone": ("signing-keys", swap(5, ("key 8 9", "key 8 0"))),
    "a sanction that is shed": ("sanctions", swap(2, ("BadExit,", ""))),
    "a young guard": ("ages archive-queries", swap(6, ("Running,Valid 20", "Guard,Running,Valid 20"))),
    "a weight that wasn't earned": ("ages archive-queries", swap(6, ("Valid 20", "Valid 200"))),
    "17 on an address": ("shares", crowd),
    "a range with a third of the weight": ("shares", swap(5, (" 5000 1 ", " 15000 1 "))),
    "a retired key that is back": ("retirements", swap(5, ("1 retired", "1 active"))),
    "a key that was never given": ("agents", swap(2, (keys(3)[1], keys(4)[1]))),
    "a relay that is left out of use": ("agents", swap(5, ("Guard,Running,", "Guard,"))),
}
FALSE_EVENTS: dict[str, tuple[str, Callable[[Users], None]]] = {
    "a list before its cut": (
        "signed-in-turn",
        lambda it: it.add("early", Answer, NAMES[0], 3, 30, status=200, file=it.files[4], asked=4),
    ),
    "a list of a void period": ("signed-in-turn health", void_the_last),
    "a list without six": ("signed-in-turn", lambda it: away(it, 4)),
    "a checkpoint of another log": ("checkpoints", rewrite("checkpoint", "\n2\n", "\n3\n")),
    "a change on four votes": ("settings", lambda it: it.change(f"{NAMES[0]} sets", value=0)),
    "an edit that isn't shown": ("agents", lambda it: it.change("edit", nickname="other")),
    "a relay that runs though it was taken out": ("agents", lambda it: it.change("edit", address=None)),
    "a receipt for a retired key": ("retirements", lambda it: it.change("return", code=0, said={"id": 1})),
    "a false map": ("one-list in-its-time follows", rewrite("view 7", " 5000 1 ", " 5001 1 ")),
    "a map that nobody wanted": ("maps", lambda it: it.change("view 7", wants_map=False)),
    "a list that is given up": ("in-its-time", lambda it: it.change("view 7", file=None, is_dormant=True)),
    "an expired list": (
        "in-its-time",
        lambda it: it.add("old", View, "phone", 7, 1, file=it.files[3], is_dormant=True),
    ),
    "a false split": ("in-its-time", lambda it: it.change("view 7", splits=1)),
    "a follower that lags": ("follows", lambda it: it.add("lag", View, "follower", 7, 10, file=it.files[6])),
    "a mirror without a list": ("mirror", lambda it: it.change("mirrored", code=1)),
    "a bad exit": ("paths", lambda it: it.change("path", hops=[address(n) for n in (0, 1, 7)])),
    "a port that the exit refuses": ("paths", lambda it: it.change("path", port=22)),
    "a hop twice": ("paths", lambda it: it.change("path", hops=[address(n) for n in (0, 1, 1)])),
    "another first hop": ("paths", lambda it: it.change("path", first_guard=address(4))),
    "an unstable hop": ("paths", lambda it: it.change("path", hops=[address(n) for n in (0, LATECOMER, 1)])),
    "a wish that is relaxed": ("wishes", lambda it: it.change("wish", excluded=[[], ["127.2.0.0/16"], []])),
    "a guard that is forgotten": ("guards", lambda it: it.change("view 7", guards=[address(1)])),
    "a key for another's proof": ("key-proofs", lambda it: it.change("false proof", keys=keys(2))),
    "no key for a true proof": ("key-proofs", lambda it: it.change("proof", keys=None)),
    "no proof": ("key-proofs", lambda it: it.change("proof", keys=None, has_proof=False)),
    "other responsible relays": ("responsible", lambda it: it.change("view 7", responsible=[address(0)])),
    "a waking in vain": ("wakings", lambda it: it.change("waking", after=None)),
    "a waking that goes on": ("wakings", lambda it: it.change("waking", is_dormant=False)),
    "a connection while dormant": ("wakings", lambda it: it.change("errand", dormant_ms=5000)),
    "an errand to a relay": ("errands", lambda it: it.change("errand", server=address(1))),
    "an errand from a stranger": ("errands", lambda it: it.change("errand", guards=[address(LATECOMER)])),
    "a list that the archive loses": (
        "archive-keeps",
        lambda it: it.change("archived at the end", status=404, file=None),
    ),
    "votes that it lacks": ("archive-keeps", lambda it: it.request("votes", NAMES[0], "/v1/evidence/3", "")),
    "another relay for a query": ("archive-queries", rewrite("query", relay_id(LATECOMER), relay_id(0))),
    "a false history": ("archive-queries", rewrite("query", '"period": 6', '"period": 5')),
    "a false table": ("archive-queries", rewrite("table", ",5000", ",5001")),
    "an audit that fails": (
        "audits",
        lambda it: it.change("audit", code=1, said={"check": "failed", "error": ""}),
    ),
    "an expired list that verifies": ("verifies", lambda it: it.change("verify", code=0, said={"period": 3})),
    "a refusal without a reason": ("exit-codes", lambda it: it.change("verify", said={})),
    "a backup that fails": ("archive-backups", lambda it: it.change("backup", code=1, said={"error": ""})),
    "a false alarm": ("health", lambda it: it.change("health", status=503)),
    "health without a list": (
        "health",
        lambda it: it.add("well", Request, NAMES[1], 9, 9, path="/health", status=200, file=it.keep("")),
    ),
    "a stop that hangs": ("stops", lambda it: it.change("stop", code=None)),
    "other bytes for a range": ("http", rewrite("range", "annex", "anne")),
    "a list in use that may be kept": ("http", lambda it: it.change("whole", path="/v1/document")),
}


def failures(users: Users) -> set[str]:
    return {name for name, verdict in users.verdicts().items() if verdict == "fail"}


def test_every_check_judges_the_sample_and_passes(tmp_path: Path) -> None:
    verdicts = Users(Sample(tmp_path)).verdicts()
    assert "fail" not in verdicts.values()
    assert {name for name, verdict in verdicts.items() if verdict != "pass"} <= set(CHECKS.split())


def test_each_check_has_a_planted_fault(tmp_path: Path) -> None:
    planted = {name for checks, _ in [*FALSE_LISTS.values(), *FALSE_EVENTS.values()] for name in checks.split()}
    assert planted | set(CHECKS.split()) == Users(Sample(tmp_path)).verdicts().keys()


def test_six_may_sign_while_three_are_away(tmp_path: Path) -> None:
    away(users := Users(Sample(tmp_path)), 3)
    assert failures(users) == set()


@pytest.mark.parametrize(("second", "expected"), [(0, set()), (5, {"in-its-time"})])
def test_a_client_may_go_by_a_false_time_only_while_that_lasts(
    tmp_path: Path, second: int, expected: set[str]
) -> None:
    users = Users(Sample(tmp_path))
    users.add("false time", Fault, ALL, 1, 0, kind="false-time")
    users.add("early", View, "phone", 1, second, file=users.files[2], is_dormant=True)
    assert failures(users) == expected


@pytest.mark.parametrize("name", FALSE_LISTS)
def test_a_false_list_fails_its_own_checks(tmp_path: Path, name: str) -> None:
    checks, doctor = FALSE_LISTS[name]
    assert failures(Users(Sample(tmp_path), doctor)) == set(checks.split())


@pytest.mark.parametrize("name", FALSE_EVENTS)
def test_a_false_event_fails_its_own_checks(tmp_path: Path, name: str) -> None:
    checks, plant = FALSE_EVENTS[name]
    plant(users := Users(Sample(tmp_path)))
    assert failures(users) == set(checks.split())
