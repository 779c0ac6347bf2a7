"""Calls into the C library, whose header is lanternway.h."""

import ctypes
import json
import operator
import weakref
from ctypes import c_bool, c_char_p, c_int64, c_size_t, c_uint32, c_uint64, c_void_p
from importlib.util import find_spec
from typing import Any

from .errors import BY_KIND, Error, InputError

_spec = find_spec("._library", __package__)
if _spec is None:
    raise ImportError("lanternway's native library is missing; install the package with pip")
library = ctypes.CDLL(_spec.origin)

# What each function takes after its first pointer.
_ARGUMENTS: dict[str, list[Any]] = {
    "close free task_free document guards relays params int_params random refresh details flush": [],
    "path_for choose relay set_reach set_mirrors errand_guards": [c_char_p],
    "accept_errand_guard": [c_char_p, c_char_p, c_char_p],
    "list_after split_document": [c_uint64],
    "import_list": [c_char_p, c_size_t],
    "responsible_for": [c_char_p, c_size_t, c_uint32],
    "set_geography": [c_char_p, c_size_t, c_char_p, c_size_t],
    "open_with": [c_void_p],
    "wait": [c_uint64, c_uint32],
    "task_wait refresh_within": [c_uint32],
    "keys": [c_char_p, c_char_p, c_size_t],
    "set_dormant": [c_bool],
    "set_clock_offset": [c_int64],
}
for _names, _rest in _ARGUMENTS.items():
    for _name in _names.split():
        _function = getattr(library, f"lanternway_{_name}")
        _function.argtypes, _function.restype = [c_void_p, *_rest], c_void_p


class Handle:
    """A native client. It is closed once nothing refers to it, and so never during another thread's call."""

    def __init__(self, **options: object) -> None:
        self._as_parameter_ = c_void_p()
        answer(library.lanternway_open_with(encode(**options), ctypes.byref(self._as_parameter_)))
        closing = weakref.finalize(self, library.lanternway_close, self._as_parameter_)
        # A daemon thread or a handler of `atexit` may still be using it then.
        closing.atexit = False


def encode(**fields: object) -> bytes:
    return json.dumps(fields).encode()


def text(value: str) -> bytes:
    """C would stop reading at a zero."""
    if "\0" in value:
        raise InputError(f"{value!r} has a zero byte")
    return value.encode()


def sized(value: bytes) -> tuple[bytes, int]:
    """Takes any buffer, such as the `bytearray` that a socket has filled."""
    content = memoryview(value).tobytes()
    return content, len(content)


def whole(value: int, least: int = 0) -> int:
    """`ctypes` would wrap a number that doesn't fit."""
    if not least <= operator.index(value) < 2**63:
        raise InputError(f"{value} is out of range")
    return value


def take(pointer: int) -> str:
    try:
        return ctypes.string_at(pointer).decode()
    finally:
        library.lanternway_free(pointer)


def answer(pointer: int, record: type | None = None) -> Any:
    """Each object that has an id becomes a `record` as soon as it is read.

    Its lists become tuples, and relays share their flags. Otherwise the garbage collector would go over a long
    answer again and again.
    """
    flag_sets: dict[tuple[str, ...], tuple[str, ...]] = {}

    def convert(fields: dict[str, Any]) -> Any:
        if record is None or "id" not in fields:
            return fields
        fields["addresses"], fields["capabilities"] = tuple(fields["addresses"]), tuple(fields["capabilities"])
        if "flags" in fields:
            flags = tuple(fields["flags"])
            fields["flags"] = flag_sets.setdefault(flags, flags)
        return record(**fields)

    reply = json.loads(take(pointer), object_hook=convert if record else None)
    if "kind" in reply:
        raise BY_KIND.get(reply["kind"], Error)(reply["error"])
    return reply.get("ok", reply)
