"""Usage: back_to_0_3_by_an_order.py PATH/TO/lanternway PATH/TO/RELEASE-0.3/lanternway
All nine upgrade, see one document, and go back by the manual's steps while a relay holds a receipt.
Exit 1 if `status` doesn't say that an order is needed, or if anything is lost; 0 if not; 2 if the set-up failed."""

from runbook_rig import *

OLD = sys.argv[2]


def restart_all(binary):
    for name in NAMES:
        PROCS[name].terminate()
    for name in NAMES:
        stop(name)
    Net.binary = binary
    for name in NAMES:
        authority(name)


Net.binary = OLD
found(period=6)
documents(2)
restart_all(BIN)
planned = wait("plan to move", lambda: lines(text := documents(), "merge-plan") and text)
if lines(planned, "merge") != [["3"]]:
    broken("the version has moved already")
if "from merge version 3 to 4" not in look("status")[1]:
    verdict(["`status` doesn't say that the next document has version 4"])
run("merge-order", "draft", *CURRENT, "--merge", 3, "--out", "draft")
for name in NAMES[:6]:
    identity = f"{name}/offline/identity.key"
    run("merge-order", "approve", *CURRENT, "--identity", identity, "--out", f"{name}-approves", "draft")
for name in NAMES[:4]:
    run("merge-order", "install", *CURRENT, "--keys", f"{name}/keys", *P(".").glob("*-approves"))
wait("order", lambda: [words[0] for words in lines(documents(), "merge-plan")] == ["3"])
receipt = upload("relay", 9500)
restart_all(OLD)
listed = [words[0] for words in lines(documents(2, must=False), "relay")]
verdict([] if receipt["id"] in listed else ["release 0.3 has published no list with the relay"])
