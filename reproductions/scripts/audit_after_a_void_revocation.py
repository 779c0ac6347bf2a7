"""Usage: audit_after_a_void_revocation.py PATH/TO/lanternway [--control]
A relay gets a receipt among periods that are later voided, and two documents afterwards a stamper revokes its key.
The upload is listed after the voiding, and `audit receipt` calls its receipt bad. --control revokes nothing.
Exit 1 while the fault is there, 0 once it is gone, 2 if the set-up failed."""

from operators_rig import *


def restart_all(**more):
    stop(*NAMES, how=signal.SIGTERM)
    for name in NAMES:
        authority(name, **more)


found(period=3)
documents("a1", 2)
last_true = newest("a1")
restart_all(env=ahead(1200))
first = wait("future document", lambda: (period := newest("a1")) > last_true + 4 and period)
documents("a1", 5)
stop(*NAMES[6:])
receipt = upload("10s")
for name in NAMES[6:]:
    authority(name, env=ahead(1200))
documents("a1", 2)
if not CONTROL:
    run("keys", "revoke", "--identity", "a2/offline/identity.key", "--keys", "a2/keys")
documents("a1", 2)
restart_all()
time.sleep(2)
last = max(status(name).get("used_through") or 0 for name in NAMES)
run("network", "void", "--first", first, "--last", last, "--out", "new.toml", "network.toml")
os.replace("new.toml", "network.toml")
restart_all()
wait("true document", lambda: last_true < newest("a1") < first)
if f"relay {receipt['id']} " not in documents("a1", 3):
    broken("the upload isn't listed")
code, said = look("audit", "receipt", receipt["dir"])
verdict([said] if code else [])
