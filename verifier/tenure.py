"""Checks a document's words `since=` against its parent's, by docs/formats/parts.md.

It checks what clients rely on: no word is earlier than it may be, and none is lost. How far one is
rounded up only decides when a relay can be drawn.
"""

import re
from datetime import datetime

PERIODS = 4320


def number(keyword: str, text: str) -> int | None:
    found = re.search(rf"(?m)^{keyword} (\d+)$", text)
    return int(found[1]) if found else None


def proves_keys(body: str) -> bool:
    required = re.search(r"(?m)^required-version (\d+(?:\.\d+)*)\S* (\S+)$", body)
    starts = re.findall(r"(?m)^valid-after (\S+)$", body)[0]
    return (
        "\nparam key-proofs " in body
        and required is not None
        and [int(part) for part in required[1].split(".")] >= [0, 5]
        and datetime.fromisoformat(required[2]) <= datetime.fromisoformat(starts)
    )


def relays(body: str) -> dict[tuple[str, str], tuple[bool, int | None]]:
    """Whether each is in use, and its word's period, by its id and first address."""
    found = {}
    for line in re.findall(r"(?m)^relay (.*)$", body):
        name, _, ipv4, ipv6, flags, _, _, _, _, *words = line.split(" ")
        since = (int(word.removeprefix("since=")) for word in words if word.startswith("since="))
        is_in_use = {"Running", "Valid"} <= set(flags.split(","))
        found[name, ipv6 if ipv4 == "-" else ipv4] = is_in_use, next(since, None)
    return found


def vacated(annex: str) -> dict[tuple[str, str], int | None]:
    """The last word of each relay that has left an address, by its id and that address."""
    lines = re.findall(r"(?m)^vacated (.*)$", annex)
    words = (word.split(",") for line in lines for word in line.split(" "))
    return {(name, address): int(since) or None for name, address, since, *_ in words}


def addresses_in_use(listed: dict[tuple[str, str], tuple[bool, int | None]]) -> set[str]:
    return {address for (_, address), (is_in_use, _) in listed.items() if is_in_use}


def words_before(parent: str, parent_annex: str) -> dict[tuple[str, str], int | None]:
    return vacated(parent_annex) | {place: since for place, (_, since) in relays(parent).items()}


def check_vacated(body: str, annex: str, parent: str, parent_annex: str) -> None:
    """Any may be forgotten, but none made up, or kept once a relay is in use at its address."""
    if not (claimed := vacated(annex)):
        return
    before, now = words_before(parent, parent_annex), relays(body)
    in_use = addresses_in_use(now)
    for place, since in claimed.items():
        if place in now or place[1] in in_use or place not in before or before[place] != since:
            raise ValueError(f"false word on a line `vacated` for relay {place[0]}")


def check_tenure(body: str, parent: str, parent_annex: str) -> None:
    period = number("period", body) or 0
    last_map = number("period", parent) if proves_keys(parent) else number("last-map", parent_annex)
    is_needed = proves_keys(body) or (last_map is not None and period < last_map + PERIODS)
    if (number("merge", body) or 0) < 7 or not is_needed:
        return
    now, before = relays(body), words_before(parent, parent_annex)
    in_use = addresses_in_use(now)
    for (name, address), (is_in_use, since) in now.items():
        if not is_in_use and address in in_use:
            is_true = (since or 0) > period
        elif (name, address) not in before:
            is_true = (since or 0) >= period
        else:
            had = before[name, address]
            is_true = since == (had if had and period < had + PERIODS else None)
        if not is_true:
            raise ValueError(f"false word `since` for relay {name}")
