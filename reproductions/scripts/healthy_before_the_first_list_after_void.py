"""Usage: healthy_before_the_first_list_after_void.py PATH/TO/lanternway [--control]
Periods 3-7 are void, so list 2 expires. Late in period 7, list 8 is signed but not yet valid: /health must not be 200
while /v1/document has nothing. --control voids only 3-4, so list 2 never expires. Exit 1 fault, 0 gone, 2 set-up failed."""

from runbook_rig import *

found(period=6, run_them=False)
last = 4 if CONTROL else 7
run("network", "void", "--first", 3, "--last", last, "--out", "new.toml", "network.toml")
os.replace("new.toml", "network.toml")
for n in NAMES:
    authority(n)
wait("the list after the void", lambda: newest() > last)
time.sleep(0.5)
h, d = get("beta", "/health"), get("beta", "/v1/document")
if time.time() >= top(last + 1):
    broken("too late")
print(h[0], h[1].split("\n")[0], "|", d[0], d[1][:60].split("\n")[0])
verdict(
    [f"/health is 200 ({h[1].splitlines()[0]}) while /v1/document is {d[0]}"]
    if h[0] == 200 and d[0] != 200
    else []
)
