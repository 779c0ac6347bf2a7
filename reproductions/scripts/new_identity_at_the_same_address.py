"""usage: SCRIPT PATH/TO/lanternway [--control]

gamma loses its identity key and does this: `keys init`, a hand-over (to the same name, URL and peer port),
then it stops the old authority and destroys its keys. A new client with the first network file reaches only gamma,
and must get the list by gamma's introduction. --control carries sealing.key over, as the manual asks.
"""

from runbook_rig import *

found(period=4)
documents(2)
if CONTROL:
    os.makedirs("gamma2/keys", 0o700)
    shutil.copy("gamma/keys/sealing.key", "gamma2/keys")
operator("gamma2", PORTS["gamma"], called="gamma")
handover("h", "gamma", "gamma2.toml", open_round() + 3, install_at=NAMES + ["gamma2"])
wait("hand-over", lambda: lines(documents(), "handover"))
stop("gamma")
shutil.rmtree("gamma")
authority("gamma2")
wait("gamma's signature", lambda: NAMES.index("gamma") in signers(documents()))
documents(2)
print("gamma's /health:", get("gamma2", "/health"))
for name in NAMES:
    stop(name)
if get("gamma2", "/v1/document")[0] != 200:
    broken("gamma doesn't serve the list")
code, text = look("fetch", "--state", "client")
print(text)
verdict(["a server of the first network file answers with the list, and a new client gets none"] * (code != 0))
