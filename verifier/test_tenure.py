"""The words `since=`, on lists that have only the lines which bear on them."""

import pytest

from tenure import check_tenure, check_vacated

IN_FORCE = "param key-proofs 1\nrequired-version 0.5.0 1970-01-01T00:00:00Z\n"


def body(period: int, *relays: str, lines: str = IN_FORCE, merge: int = 7) -> str:
    """Each relay is `ID HOST FLAGS`, and any further words."""
    text = f"period {period}\nvalid-after 2027-01-01T00:00:00Z\nmerge {merge}\n{lines}"
    for relay in relays:
        name, host, flags, *words = relay.split(" ")
        fields = [name, "key", f"192.0.2.{host}:1", "-", flags, "1", "1", "accept:1", "-", *words]
        text += f"relay {' '.join(fields)}\n"
    return text


PARENT = body(9, "a 1 Running,Valid", "b 2 Running,Valid can=udp since=5")


@pytest.mark.parametrize(
    ("period", "true", "false"),
    [
        (10, "c 2 Running,Valid since=10", "c 2 Running,Valid since=9"),
        (10, "b 3 Running,Valid since=192", "b 3 Running,Valid"),
        (10, "c 1 Valid since=11", "c 1 Valid since=10"),
        (10, "b 2 Valid since=5", "b 2 Valid since=10"),
        (4324, "b 2 Valid since=5", "b 2 Valid"),
        (4325, "b 2 Valid", "b 2 Valid since=5"),
    ],
)
def test_each_rule_has_both_sides(period: int, true: str, false: str) -> None:
    check_tenure(body(period, "a 1 Running,Valid", true), PARENT, "")
    with pytest.raises(ValueError, match="false word `since`"):
        check_tenure(body(period, "a 1 Running,Valid", false), PARENT, "")


def test_the_words_are_owed_in_version_7_until_the_last_maps_guards_have_expired() -> None:
    stranger, whole = "c 1 Running,Valid", body(4000, lines="")
    check_tenure(body(10, stranger, merge=6), PARENT, "")
    check_tenure(body(4329, stranger, lines=""), whole, "last-map 9\n")
    for parent, annex in [(PARENT, ""), (whole, "last-map 9\n")]:
        with pytest.raises(ValueError, match="false word `since`"):
            check_tenure(body(4328, stranger, lines=""), parent, annex)


def test_a_relay_that_returns_to_a_vacated_address_has_its_word_back() -> None:
    annex = "vacated c,192.0.2.3:1,4 d,192.0.2.4:1,0\n"
    check_tenure(body(10, "c 3 Running,Valid since=4", "d 4 Running,Valid"), PARENT, annex)
    for false in (
        "c 3 Running,Valid since=10",
        "c 3 Running,Valid",
        "c 4 Running,Valid since=4",
        "e 4 Valid",
    ):
        with pytest.raises(ValueError, match="false word `since`"):
            check_tenure(body(10, false), PARENT, annex)


@pytest.mark.parametrize(
    ("relay", "word"),
    [
        ("c 2 Running,Valid since=10", "b,192.0.2.2:1,5"),
        ("b 2 Valid since=5", "b,192.0.2.2:1,5"),
        ("c 2 Valid since=10", "b,192.0.2.2:1,0"),
        ("c 2 Valid since=10", "b,192.0.2.3:1,5"),
    ],
)
def test_only_an_address_that_was_left_and_is_not_in_use_is_vacated(relay: str, word: str) -> None:
    check_vacated(
        body(10, "c 2 Valid since=10"), "vacated a,192.0.2.1:1,0 b,192.0.2.2:1,5\n", PARENT, ""
    )
    with pytest.raises(ValueError, match="a line `vacated`"):
        check_vacated(body(10, relay), f"vacated {word}\n", PARENT, "")
