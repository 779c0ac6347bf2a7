"""Usage: emptied_runtime.py PATH/TO/lanternway [--control]
`rm -r run/*` under a running authority. It must exit or have a journal again.
--control removes the folder itself. Exit 1 fault, 0 gone, 2 set-up failed."""

from runbook_rig import *

found(period=4)
documents(2)
os.system("rm -r alpha/run" if CONTROL else "rm -r alpha/run/*")
documents(4)
if PROCS["alpha"].poll() is not None or P("alpha/run/journal.redb").exists():
    verdict([])
h = get("alpha", "/health")
until(cut(open_round() + 1) + 0.02)
stop("alpha", 9)
authority("alpha")
time.sleep(1.5)
print("after a restart in a round:", get("alpha", "/health")[1].split("\n")[0])
os.system("grep -iE 'journal|sit' alpha.log | cut -c1-250|tail -3")
verdict([f"four periods later it runs on with no journal file; /health: {h[0]} {h[1].splitlines()[0]}"])
