"""Does what each line of its input says, and then echoes it."""

import sys

import lanternway  # type: ignore[import-not-found, unused-ignore]

client = lanternway.Client("network.toml", state_dir=None, dormant=True)
for line in map(str.strip, sys.stdin):
    if line == "cold":
        client = lanternway.Client("network.toml", state_dir=None, dormant=True)
        client.refresh()
        client.path(443)
    elif line == "refresh":
        assert client.refresh().via == "delta"
    elif line == "relays":
        assert client.relays()
    else:
        assert all(client.path(443) if line == "path" else client.relay(line) for _ in range(1000))
    print(line, flush=True)
