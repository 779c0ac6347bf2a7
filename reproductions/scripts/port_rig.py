"""Shared by the scripts: a private network namespace, a real test network, and the wire formats.

Each script takes the path of the `lanternway` binary, needs root and Python's `cryptography`, and
exits 1 while its fault is there, 0 once it is gone, and 2 if its control fails.
"""

import atexit
import base64
import datetime
import hmac
import json
import multiprocessing
import os
import re
import resource
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

if not os.environ.get("PORT_NS"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, "-uB", *sys.argv], {**os.environ, "PORT_NS": "1"})
subprocess.run("ip link set lo up mtu 1500", shell=True, check=True)
hard = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
BIN, BAD, HONEST = os.path.abspath(sys.argv[1]), "127.66.0.1", "127.9.0.1"
TMP = tempfile.mkdtemp(prefix="port-")
children, workers = [], []


def stop_workers():
    while workers:
        w = workers.pop()
        w.kill()
        w.join()


@atexit.register
def _end():
    stop_workers()
    for c in children:
        c.send_signal(signal.SIGINT)
    for c in children:
        try:
            c.wait(15)
        except subprocess.TimeoutExpired:
            c.kill()
    shutil.rmtree(TMP, ignore_errors=True)


def _broken(*error):
    traceback.print_exception(*error)
    _end()
    os._exit(2)


sys.excepthook = _broken
for name in signal.SIGTERM, signal.SIGALRM:
    signal.signal(name, lambda *_: sys.exit(2))
signal.alarm(int(os.environ.get("LIMIT_S", "400")))


def worker(f, *a):
    w = multiprocessing.get_context("fork").Process(target=f, args=a, daemon=True)
    w.start()
    workers.append(w)
    return w


def counter():
    return multiprocessing.RawValue("q", 0)


def verdict(bad, text):
    print(("FAULT: " if bad else "held: ") + text)
    sys.exit(int(bad))


def control(ok, text):
    print("control: " + text)
    if not ok:
        print("the control failed")
        sys.exit(2)


def dial(p, source=HONEST, rcvbuf=None, timeout=None):
    s = socket.socket()
    s.settimeout(timeout)
    if rcvbuf:
        s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, rcvbuf)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    s.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
    s.bind((source, 0))
    s.connect(("127.0.0.1", p))
    return s


def udp(p, source=HONEST):
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.bind((source, 0))
    s.connect(("127.0.0.1", p))
    return s


def request(path, body=None, headers=""):
    length = "" if body is None else f"content-length: {len(body)}\r\n"
    return (
        f"{'GET' if body is None else 'POST'} {path} HTTP/1.1\r\nconnection: close\r\n{headers}{length}\r\n".encode()
        + (body or b"")
    )


def ask(p, path, body=None, source=HONEST, timeout=5, headers=""):
    "The status, head and body, or status 0 if the whole reply hasn't come in time."
    end, got = time.time() + timeout, []
    try:
        with dial(p, source, timeout=timeout) as s:
            s.sendall(request(path, body, headers))
            while True:
                s.settimeout(max(0.001, end - time.time()))
                if not (b := s.recv(1 << 16)):
                    break
                got.append(b)
        head, _, body = b"".join(got).partition(b"\r\n\r\n")
        return int(head[9:12]), head.decode(), body
    except (OSError, ValueError):
        return 0, "", b"".join(got)


def metric(p, name):
    return float(
        re.search(
            rf"^lanternway_{re.escape(name)} (\S+)",
            ask(p, "/metrics", source="127.8.0.1")[2].decode(),
            re.MULTILINE,
        )[1]
    )


def status(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def cpu_s(pid):
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()[11:13])) / 100


def count_traffic():
    "Gives a function that says the kB/s from and to the flooding /16 since it was last called, with Ethernet headers."
    rules = "add table ip t; add chain ip t c { type filter hook input priority 0; }; " + "".join(
        f"add rule ip t c ip {way} 127.66.0.0/16 counter; " for way in ("saddr", "daddr")
    )
    subprocess.run(["nft", rules], check=True)

    def read():
        return [
            int(b) + 14 * int(n)
            for n, b in re.findall(
                r"packets (\d+) bytes (\d+)", subprocess.check_output(["nft", "list table ip t"], text=True)
            )
        ] + [time.time()]

    last = read()

    def rates():
        now = read()
        r = [round((now[i] - last[i]) / 1000 / (now[2] - last[2])) for i in (0, 1)]
        last[:] = now
        return r

    return rates


def port(url):
    return int(url.rsplit(":", 1)[1])


class Net:
    def __init__(s, period, relays, caches=1, until=1):
        s.dir, s.P = f"{TMP}/net", period
        s.file = f"{s.dir}/network.toml"
        s.up = subprocess.Popen(
            [
                BIN,
                "up",
                "--dir",
                s.dir,
                "--period",
                f"{period}s",
                "--relays",
                str(relays),
                "--caches",
                str(caches),
                "--clients",
                "0",
            ],
            stdout=os.open(f"{TMP}/up.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
            stderr=subprocess.STDOUT,
        )
        children.append(s.up)
        while "Ctrl-C" not in Path(f"{TMP}/up.log").read_text():
            time.sleep(0.2)
        s.toml = tomllib.loads(Path(s.file).read_text())
        s.authorities = [port(a["url"]) for a in s.toml["authority"]]
        s.caches = [port(u) for u in s.toml["fallbacks"]]
        s.genesis = datetime.datetime.fromisoformat(s.toml["genesis"]).timestamp()
        s.wait(until)
        while any(ask(p, "/v1/document")[0] != 200 for p in s.caches):
            time.sleep(0.5)

    def top(s, n):
        return s.genesis + (n - 1) * s.P

    def now(s):
        return int((time.time() - s.genesis) // s.P) + 1

    def wait(s, n):
        time.sleep(max(0, s.top(n) + 0.3 - time.time()))

    def key(s, p):
        return base64.b64decode(s.toml["sealing_keys"][f"http://127.0.0.1:{p}"] + "=")

    def cache(s, p, extra="", file=None, wait=True, before=(), host="127.0.0.1"):
        "A cache of our own. Gives its process, with its sealing key as `.key`."
        d = f"{TMP}/c{p}"
        os.makedirs(d, exist_ok=True)
        Path(f"{d}/c.toml").write_text(
            f'network="{file or s.file}"\nkeys="keys"\ndata_dir="data"\nlisten="{host}:{p}"\n{extra}'
        )
        c = subprocess.Popen(
            [*before, BIN, "cache", "--config", f"{d}/c.toml"],
            stderr=os.open(f"{d}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644),
            stdout=subprocess.DEVNULL,
        )
        children.append(c)
        while ask(p, "/health")[0] not in ([200] if wait else [200, 503]):
            time.sleep(0.1)
        secret = bytes.fromhex(tomllib.loads(Path(f"{d}/keys/sealing.key").read_text())["secret"])
        c.key, c.dir = X25519PrivateKey.from_private_bytes(secret).public_key().public_bytes_raw(), d
        return c


def varint(n):
    b = b""
    while n > 127:
        b += bytes([n & 127 | 128])
        n >>= 7
    return b + bytes([n])


def _ex(salt, ikm):
    return hmac.digest(salt, ikm, "sha256")


def _xp(prk, info, n):
    return hmac.digest(prk, info + b"\1", "sha256")[:n]


def question(pk, held, annex=0, lag=None, parts=0, start=0, end=2**32 - 1):
    e = X25519PrivateKey.generate()
    enc = e.public_key().public_bytes_raw()
    K, H = b"HPKE-v1KEM\0\x20", b"HPKE-v1HPKE\0\x20\0\1\0\3"
    xp = lambda S, prk, label, info, n: _xp(prk, struct.pack(">H", n) + S + label + info, n)
    shared = xp(
        K,
        _ex(b"", K + b"eae_prk" + e.exchange(X25519PublicKey.from_public_bytes(pk))),
        b"shared_secret",
        enc + pk,
        32,
    )
    ctx = b"\0" + _ex(b"", H + b"psk_id_hash") + _ex(b"", H + b"info_hash" + b"lanternway question v1")
    secret = _ex(shared, H + b"secret")
    extent = bytes(16) if lag is None else struct.pack(">BBHIII", 1, parts, lag, start, end, 0)
    return enc + ChaCha20Poly1305(xp(H, secret, b"key", ctx, 32)).encrypt(
        xp(H, secret, b"base_nonce", ctx, 12), struct.pack(">QQ", held, annex) + extent, None
    )


def datagram(q, part=0, token=b"\xff" * 8):
    return (bytes([1, part]) + q + token).ljust(1216, b"\0")


def pull(period, runs, token=bytes(8), id=b"pull", serial=1, question=b"", rate=10**7, later=0):
    return (
        b"\3"
        + id
        + varint(serial)
        + token
        + varint(period)
        + varint(len(question))
        + question
        + varint(rate)
        + varint(later)
        + b"\xff\0\0"
        + varint(len(runs))
        + b"".join(varint(n) for run in runs for n in run)
    )


def token_of(s):
    s.settimeout(2)
    s.send(pull(0, []))
    return s.recv(2000)[5:13]


def paced(per_s, seconds, step):
    "Calls `step` this many times a second."
    began, done = time.time(), 0
    while (passed := time.time() - began) < seconds:
        if done > passed * per_s:
            time.sleep(0.0005)
            continue
        done = max(done, (passed - 0.05) * per_s) + 1
        try:
            step()
        except OSError:
            pass
