"""A cache sends its snapshot and texts from unnamed files in data_dir that it never checks, so damage to them is served.

One bit is flipped in the middle of every file that the cache has on the disk of its data_dir, named or not.
With --control only the named files are damaged.

Usage: damaged_copy_is_served.py PATH/TO/lanternway [--control]
"""

from caches_rig import *

up(period=30, relays=1000, caches=1)
PATHS, folder = ["/v1/update/0", "/v1/document/1"], str(P("net/cache1/data").absolute())
wait("document", lambda: get("cache1", "/v1/document")[0] == 200)
before = {path: get("cache1", path) for path in PATHS}

files = list(P(folder).iterdir())
for link in [] if CONTROL else P(f"/proc/{PIDS['cache1']}/fd").iterdir():
    try:
        files += [link] if os.readlink(link).startswith(folder + "/#") else []
    except FileNotFoundError:
        pass  # A socket that has just been closed.
for file in files:
    os.chmod(file, 0o600)
    with open(file, "r+b") as opened:
        middle = os.fstat(opened.fileno()).st_size // 2
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, middle)[0] ^ 1]), middle)

faults = []
for path in PATHS:
    for _ in range(3):
        code, headers, body = get("cache1", path)
    if headers.get("etag") == before[path][1]["etag"] and body != before[path][2]:
        faults.append(f"{path} gives {code}, the same etag and {headers['cache-control']}, with other bytes")
done = run(
    "fetch",
    "--network",
    "network.toml",
    "--state",
    "state",
    "--from",
    "http://{}:{}".format(*ADDRESSES["cache1"]),
    must=False,
)
print(f"{len(files)} files were damaged. /health says {health('cache1')}")
print(f"a new client exits with {done.returncode}:", (done.stdout + done.stderr).strip())
verdict(faults)
