"""Helpers on top of core_rig.py."""

import itertools

from core_rig import *


def ahead(seconds):
    return os.environ | {
        "LD_PRELOAD": "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
        "FAKETIME": f"+{seconds}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def look(*words):
    done = run(*words, "--network", "network.toml", must=False)
    return done.returncode, (done.stdout + done.stderr).strip()


def health(name):
    code, text = get(name, "/health")
    return code, text.split("\n")[0]


RECEIPTS, COUNT = [], itertools.count()


def upload(timeout="4s"):
    n = next(COUNT)
    done = run(
        "relay",
        "--network",
        "network.toml",
        "--dir",
        f"r{n}",
        "--listen",
        f"127.0.0.1:{20000 + n}",
        "--once",
        "--json",
        "--timeout",
        timeout,
        must=False,
    )
    if done.returncode == 0:
        RECEIPTS.append(got := json.loads(done.stdout) | {"dir": f"r{n}"})
        return got
