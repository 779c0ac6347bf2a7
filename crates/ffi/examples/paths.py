"""Prints a path in each period. Usage: paths.py LIBRARY NETWORK_FILE STATE_DIR"""

import ctypes as c
import json
import sys
from pathlib import Path
from typing import Any

lib, error, period = c.CDLL(sys.argv[1]), c.c_char_p(), 0
lib.lanternway_open.restype = lib.lanternway_wait.restype = lib.lanternway_path.restype = c.c_void_p


def take(pointer: int) -> Any:
    value = json.loads(c.string_at(pointer))
    lib.lanternway_free(c.c_void_p(pointer))
    return value


network = Path(sys.argv[2]).read_bytes()
client = c.c_void_p(lib.lanternway_open(network, sys.argv[3].encode(), None, c.byref(error)))
if error.value:
    sys.exit(error.value.decode())
while True:
    status = take(lib.lanternway_wait(client, c.c_uint64(period), 1000))
    if status["period"] is None:
        print(status["error"] or f"{status['received_bytes']} bytes so far", file=sys.stderr)
    elif status["period"] > period:
        period = status["period"]
        print(period, json.dumps(take(lib.lanternway_path(client, None, 443))), flush=True)
