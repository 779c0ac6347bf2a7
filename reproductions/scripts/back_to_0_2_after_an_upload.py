"""Authorities of release 0.2 upgrade, acknowledge one upload, and return to 0.2 before the merge version has moved.

Usage: SCRIPT PATH/TO/lanternway PATH/TO/lanternway-0.2 [--control]. The second path may be in LANTERNWAY_0_2 instead.
With --control the upload comes just before the upgrade instead.
"""

from runbook_rig import *

OLD = next((word for word in sys.argv[2:] if word != "--control"), os.environ.get("LANTERNWAY_0_2")) or broken(
    "no release 0.2 was given"
)


def restart_all(binary):
    for name in NAMES:
        stop(name)
        authority(name, binary=binary)


Net.binary = OLD
found(period=12)
before = period_of(documents(2))
if CONTROL:
    upload("relay", 7000)
restart_all(BIN)
wait("catching up", lambda: all(get(name, "/health")[0] == 200 for name in NAMES), 20)
if not CONTROL:
    upload("relay", 7000)
if newest() != before:
    broken("the new release made a document")
restart_all(OLD)
until(top(before + 3))
ended = [name for name in NAMES if PROCS[name].poll() is not None]
print(
    f"{len(ended)} authorities have exited, and the newest document is of period {max(map(newest, NAMES))}, in period {before + 3}"
)
print(
    *[line for line in P("alpha.log").read_text().splitlines() if re.search("error:|ERROR|refused a", line)][
        :3
    ],
    sep="\n",
)
faults = [f"release 0.2 doesn't start at {', '.join(ended)}"] * bool(ended)
if ended:  # The runbook's cure for a bad data folder.
    for name in ended:
        shutil.rmtree(f"{name}/data")
        authority(name)
    time.sleep(1)
    print("with new data folders, the next document has height", lines(documents(2), "height")[0][0])
code, said = look("audit", "receipt", "relay")
verdict(faults + [said.strip()] * bool(code))
