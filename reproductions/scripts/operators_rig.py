"""Helpers on top of core_rig.py."""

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
