"""Receipts that are given between two documents that are later voided must be kept, a retirement among them.

Usage: void_receipts.py PATH/TO/lanternway [--control] [--late]
  --control  the same receipts are given just before the clocks go wrong
  --late     clocks are 7 periods ahead and operators act after 8, so they void only what is still in the future
Prints FAULT and exits 1 while the fault is there, 0 once it is gone, 2 if the set-up failed. Needs libfaketime.
A refused upload is no fault.
"""

from operators_rig import *

LATE = "--late" in sys.argv
found(period=4)
stolen = agent("stolen", 9601)
documents("a1", 2)
stop("stolen")


def promise():
    global once, retired, running
    once = upload("10s")
    start("running", "relay", "--network", "network.toml", "--dir", "running", "--listen", "127.0.0.1:9602")
    running = wait("receipt", lambda: re.search(r"Relay (\S+) is listed", log("running")), 5, must=False)
    retired = run(
        "relay",
        "--network",
        "network.toml",
        "--dir",
        "owner",
        "--identity-key",
        "stolen/identity.key",
        "--retire",
        stolen,
        must=False,
    )
    say(once, retired.stdout.strip())


if CONTROL:
    promise()
last_true, six = newest("a1"), NAMES[:6]
stop(*six, how=signal.SIGTERM)
for n in six:
    authority(n, env=ahead(28 if LATE else 1200))
first = wait("future document", lambda: (p := newest("a1")) > last_true + 4 and p)
if LATE:
    wait("later", lambda: open_round() > first)
    documents("a1")
if not CONTROL:
    promise()
documents("a1", 2)
stop(*six, how=signal.SIGTERM)
for n in six:
    authority(n)
time.sleep(2)
say(health("a1"))
last = max(a["used_through"] or 0 for a in json.loads(look("status", "--json")[1])["answers"])
if LATE:
    first = int((time.time() - NET["genesis"]) / NET["period"]) + 2
say("void", first, last)
run("network", "void", "--first", first, "--last", last, "--out", "new.toml", "network.toml")
os.replace("new.toml", "network.toml")
stop(*NAMES, how=signal.SIGTERM)
for n in NAMES:
    authority(n)
if LATE:
    until(top(first + 3) + 1)
    say("/health", health("a1"), "/v1/document", get("a1", "/v1/document")[0])
wait("true document", lambda: newest("a1") > last if LATE else last_true < newest("a1") < first)
text, faults = documents("a1", 3), []
for folder in ([once["dir"]] if once else []) + ["owner"]:
    say("audit receipt", folder, look("audit", "receipt", folder))
if once and f"relay {once['id']} " not in text:
    faults.append(
        f"a relay with a receipt from period {once['listed_from']} is not listed in period {field(text, 'period')}"
    )
if running and f"relay {running[1]} " not in text:
    faults.append(
        "a running agent with a receipt is not listed and doesn't upload again; it says: "
        + log("running").splitlines()[-1]
    )
thief = run(
    "relay",
    "--network",
    "network.toml",
    "--dir",
    "stolen",
    "--nickname",
    "thief",
    "--listen",
    "127.0.0.1:9601",
    "--once",
    "--timeout",
    "8s",
    must=False,
)
say("thief:", thief.returncode, (thief.stdout + thief.stderr).strip()[-200:])
if retired.returncode == 0 and thief.returncode == 0:
    start(
        "stolen",
        "relay",
        "--network",
        "network.toml",
        "--dir",
        "stolen",
        "--nickname",
        "thief",
        "--listen",
        "127.0.0.1:9601",
    )
    line = re.search(rf"(?m)^relay {re.escape(stolen)} .*", documents("a1", 3))
    faults.append(f"the key that was 'retired for good' gets a new receipt, and is listed: {line and line[0]}")
say([look("audit", "chain"), look("audit", "merge")])
say(
    "new uploads:",
    [
        run(
            "relay",
            "--network",
            "network.toml",
            "--dir",
            f"x{n}",
            "--listen",
            "127.0.0.1:0",
            "--once",
            "--authority",
            n,
            must=False,
        )
        .stdout.split(": ")[-1]
        .strip()
        for n in NAMES
    ],
)
verdict(faults)
