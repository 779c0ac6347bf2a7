"""A native client for the npm package's tests of stores. It takes options, and then a call on each line."""

import dataclasses
import json
import sys

import lanternway
from lanternway.errors import BY_KIND

with lanternway.Client(**json.loads(sys.argv[1])) as client:
    for line in sys.stdin:
        method, *arguments = json.loads(line)
        try:
            answer = {"value": getattr(client, method)(**dict(*arguments))}
        except lanternway.Error as error:
            kinds = [kind for kind, each in BY_KIND.items() if isinstance(error, each)]
            answer = {"kind": "".join(kinds), "message": str(error)}
        print(json.dumps(answer, default=dataclasses.asdict), flush=True)
