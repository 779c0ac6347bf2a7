"""A standby has a current copy of alpha's key folder and data folder, and is started while alpha still runs.

Alpha's peer address is pointed at it. The one that started last should take the seat, and the older stop.
"""

import re
import shutil
import signal
import socket
import threading
import time
from contextlib import suppress

from rig.network import Network
from rig.operators import FOUNDERS, Operators
from rig.processes import Processes
from rig.script import arguments, begin, verdict


class FloatingAddress:
    """Passes each connection on to the port that is `target` when it is made."""

    def __init__(self, port: int, target: int) -> None:
        self.target = target
        self._server = socket.create_server(("127.0.0.1", port))
        self._open: list[socket.socket] = []
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self) -> None:
        while True:
            near = self._server.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            self._open += [near, far]
            for source, sink in (near, far), (far, near):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._pump, args=(source, sink), daemon=True).start()

    @staticmethod
    def _pump(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


options = begin(arguments(__doc__, control="only the key folder is copied"))
processes, network = Processes(), Network(period_s=12)
operators = Operators(processes, network, spare_periods=8)
operators.assemble()
address = FloatingAddress(network.ports["alpha"] + 1, target=9501)
operators.configure("alpha", 9500)
operators.start(*FOUNDERS)
operators.documents(2)
time.sleep(0.5)

processes.send("alpha", signal.SIGSTOP)  # So that the copy is of one moment.
for folder in ["keys"] if options.control else ["keys", "data"]:
    shutil.copytree(f"alpha/{folder}", f"standby/{folder}")
operators.configure("standby", 9600)
processes.send("alpha", signal.SIGCONT)
address.target = 9601
operators.start("standby")
for _ in range(4):
    document = operators.documents()
    signed = f"voters {document.lines('voters')} | signatures {len(document.lines('signature'))}"
    network.say("old:", network.health("alpha"), "| new:", network.health("standby"), "|", signed)
print(*re.findall(".*conflicting messages.*", "".join(map(processes.log, FOUNDERS[1:])))[:3], sep="\n")
has_moved = "another host" in network.health("alpha")[1] and network.serves("standby", "/health")
verdict([] if has_moved else ["the newer host has not taken the seat, and the older has not stopped"])
