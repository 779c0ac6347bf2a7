"""The `random` lines of three successive documents, which the product's merge made."""

import pytest

from commitments import values
from randomness import check_random
from test_verify import VECTORS

KEYS, KEYS_ANNEX, POT, POT_ANNEX, DRAWN, DRAWN_ANNEX = (
    (VECTORS / f"random-{name}.txt{end}").read_text()
    for name in ("keys", "pot", "drawn")
    for end in ("", ".annex")
)


def test_a_value_is_drawn_only_once_the_parent_has_a_pot() -> None:
    assert not check_random(POT, POT_ANNEX, KEYS, KEYS_ANNEX, 2)
    assert check_random(DRAWN, DRAWN_ANNEX, POT, POT_ANNEX, 2)


def test_another_value_is_refused_and_so_is_an_undrawn_one_that_claims_to_be_drawn() -> None:
    drawn, other = (values("random", text)[0].split(" ")[1] for text in (DRAWN, POT))
    with pytest.raises(ValueError, match="false random line"):
        check_random(DRAWN.replace(drawn, other), DRAWN_ANNEX, POT, POT_ANNEX, 2)
    with pytest.raises(ValueError, match="false random line"):
        check_random(POT.replace("random 0 ", "random 2 "), POT_ANNEX, KEYS, KEYS_ANNEX, 2)


def test_each_word_of_an_opening_is_checked_and_two_openings_are_too_few() -> None:
    first, second, _ = values("random-opening", DRAWN_ANNEX)
    for own, other in zip(first.split(" ")[1:], second.split(" ")[1:], strict=True):
        with pytest.raises(ValueError, match="false opening"):
            check_random(DRAWN, DRAWN_ANNEX.replace(own, other), POT, POT_ANNEX, 2)
    with pytest.raises(ValueError, match="wrong openings"):
        check_random(DRAWN, DRAWN_ANNEX.replace(f"random-opening {first}\n", ""), POT, POT_ANNEX, 2)
