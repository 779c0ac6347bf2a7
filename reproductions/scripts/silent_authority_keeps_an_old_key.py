"""Usage: silent_authority_keeps_an_old_key.py PATH/TO/lanternway [--control]
A budget keeps six relays' new onion keys out, and one authority is paused. From the fifth list on, no relay
may be Running with its old key. --control pauses nobody. Exit 1 fault, 0 gone, 2 set-up failed."""

from relays_rig import *

net, changing = Network(4), range(6)
for k in changing:
    new_onion_key(f"k{k}")
    net.agent(f"r{k}", "--listen", f"127.{10 + k}.0.1:9001", "--onion-key", f"k{k}")
# Without these the failures would pass for an outage.
for k in range(24):
    net.agent(f"sound{k}", "--listen", f"127.{40 + k}.0.1:9001")
ids = [await_receipt(f"r{k}", seconds=90)["id"] for k in changing]
net.configure("params = { production-rules = 1, allowance-bytes = 1, narrow-burst-bytes = 20 }")
net.await_usable(*ids)
for _ in range(5):
    net.next_document()
if not CONTROL:
    net.authorities[8].send_signal(signal.SIGSTOP)
keys, running = [new_onion_key(f"k{k}") for k in changing], []
for _ in range(11):
    old = [entry for entry in map(net.next_document()["entries"].get, ids) if entry["onion"] not in keys]
    if not old:
        broken("the new keys were taken")
    running.append(sum({"Running", "Valid"} <= entry["flags"] for entry in old))
verdict(any(running[4:]), f"lists 5 and later have {running[4:]} relays Running with a replaced onion key")
