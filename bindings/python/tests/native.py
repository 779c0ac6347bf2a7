"""A native client for the npm package's tests of stores. It takes options, and then a call on each line."""

import dataclasses
import json
import sys

import lanternway
from lanternway.errors import BY_KIND

with lanternway.Client(**json.loads(sys.argv[1])) as client:
    for line in sys.stdin:
        method, *arguments = json.loads(line)
        call = getattr(client, method.replace("ClockOffset", "_clock_offset"))
        named = arguments.pop() if arguments and isinstance(arguments[-1], dict) else {}
        try:
            answer = {"value": call(*arguments, **named)}
        except lanternway.Error as error:
            kinds = [kind for kind, each in BY_KIND.items() if isinstance(error, each)]
            answer = {"kind": "".join(kinds), "message": str(error)}
        print(json.dumps(answer, default=dataclasses.asdict), flush=True)
