"""Adds to core_rig: a0's announced peer address is a relay (like a name or floating address) that can be pointed at either of two hosts."""

import socket
import threading

from core_rig import *


class Address:
    def __init__(self, port, target):
        self.target, self.open = target, []
        self.server = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near = self.server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for a, b in (near, far), (far, near):
                a.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=(a, b), daemon=True).start()

    def pump(self, a, b):
        try:
            while data := a.recv(65536):
                b.sendall(data)
        except OSError:
            pass
        for s in a, b:
            try:
                s.shutdown(2)
            except OSError:
                pass


def found_behind_address(period=6):
    found(period=period, run_them=False)
    configure("a0", 9500)
    address = Address(9101, 9501)
    for name in NAMES:
        authority(name)
    return address


def standby(name, of, port, data=False):
    os.mkdir(name)
    shutil.copytree(f"{of}/keys", f"{name}/keys")
    if data:
        shutil.copytree(f"{of}/data", f"{name}/data")
    configure(name, port)


def health(name):
    code, text = get(name, "/health")
    return code, text.split("\n")[0]


def proofs():
    return [
        line for name in NAMES[1:] for line in log(name).splitlines() if re.search("conflicting messages", line)
    ]
