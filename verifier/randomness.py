"""Checks a document's `random` line by docs/formats/random.md, on libsodium's ristretto255."""

from base64 import b64decode
from functools import reduce
from hashlib import sha256, sha512
from math import prod

import rbcl

from commitments import spell, values

ORDER = 2**252 + 27742317777372353535851937790883648493
ZERO = bytes(32)
GENERATOR = bytes.fromhex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76")


def total(*terms: tuple[int, bytes]) -> bytes:
    """The sum of these multiples of points."""
    if not all(
        len(point) == 32 and rbcl.crypto_core_ristretto255_is_valid_point(point) for _, point in terms
    ):
        raise ValueError("false opening")
    times = rbcl.crypto_scalarmult_ristretto255_allow_scalar_zero
    multiples = (times((scalar % ORDER).to_bytes(32, "little"), point) for scalar, point in terms)
    return bytes(reduce(rbcl.crypto_core_ristretto255_add, multiples, ZERO))


def by_seat(keyword: str, annex: str) -> dict[int, list[bytes]]:
    lines = (line.split(" ") for line in values(keyword, annex))
    return {int(seat): [b64decode(word + "=") for word in words] for seat, *words in lines}


def check_opening(context: bytes, key: bytes, locked: bytes, opening: list[bytes]) -> None:
    share, *proof = opening
    challenge, answer = (int.from_bytes(scalar, "little") for scalar in proof)
    masks = total((answer, GENERATOR), (-challenge, key)) + total((answer, share), (-challenge, locked))
    hashed = sha512(context + GENERATOR + key + share + locked + masks).digest()
    if answer >= ORDER or challenge != int.from_bytes(hashed, "little") % ORDER:
        raise ValueError("false opening")


def check_random(document: str, annex: str, parent: str, parent_annex: str, liars: int) -> bool:
    """Whether the value was newly drawn from the parent's pot. Raises ValueError for a false line."""
    if not values("random", document):
        return False
    network = bytes.fromhex(values("network", document)[0])
    parent_period, parent_digest = values("parent", document)[0].split(" ")
    period, digest = int(values("period", document)[0]), bytes.fromhex(parent_digest)
    keys, pot = by_seat("random-key", parent_annex), by_seat("random-share", parent_annex)
    openings = by_seat("random-opening", annex)
    if len(openings) not in (0, liars + 1) or not openings.keys() <= pot.keys():
        raise ValueError("wrong openings")
    for seat, opening in openings.items():
        locked, key, *_ = pot[seat] + keys.get(seat, [])
        context = (
            b"lanternway random-opening v1\n" + network + period.to_bytes(8) + digest + bytes([seat])
        )
        check_opening(context, key, locked, opening)

    def weight(seat: int) -> int:
        return prod((other + 1) * pow(other - seat, -1, ORDER) for other in openings if other != seat)

    secret = total(*((weight(seat), opening[0]) for seat, opening in openings.items()))
    value = sha256(b"lanternway random v1\n" + network + digest + secret).digest()
    opened = parent_period if openings else (values("random", parent) or ["0"])[0].split(" ")[0]
    if values("random", document) != [f"{opened} {spell(value)}"]:
        raise ValueError("false random line")
    is_first_after_voiding = any(
        run.split(" ")[2:3] == values("height", document) for run in values("voided", document)
    )
    return bool(openings) and int(parent_period) + 1 == period and not is_first_after_voiding
