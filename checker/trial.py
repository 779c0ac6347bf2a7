"""Plays one trial on real processes, in namespaces of its own, and judges its record.

It exits with 1 if a check fails, and with 2 if the trial couldn't be played. It needs two idle cores, ip, tc,
nft and libfaketime, and for `users` root. A seed fixes the load and the faults, but not their timing.
"""

import os
import shutil
import sys
import threading
from pathlib import Path

from rig.script import arguments, begin, verdict
from trials import caches, keys, streams, users
from trials.record import Recorder
from trials.stage import Stage
from trials.verdicts import judge_trial

TRIALS = {"keys": keys.play, "caches": caches.play, "streams": streams.play, "users": users.play}

parser = arguments(__doc__)
parser.add_argument("trial", choices=TRIALS)
parser.add_argument("--out", type=os.path.abspath, required=True, help="a new folder, which isn't in /dev/shm")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=420, help="after which no fault or client begins")
options = begin(parser)
out = Path(options.out)
out.mkdir(parents=True)
# The kernel hangs up on a group that has paused members when the shell that started it ends.
os.setsid()
# A thread that died would lighten the load unnoticed.
threading.excepthook = lambda it: sys.excepthook(it.exc_type, it.exc_value or it.exc_type(), it.exc_traceback)
Path("clients").mkdir()
stage = Stage(Recorder(out), options.seed, options.seconds)
TRIALS[options.trial](stage)
stage.recorder.close()
for log in Path().glob("*.log"):
    shutil.copy(log, out)
report = judge_trial(out)
print(report.as_text())
verdict([finding.name for finding in report.others if finding.violations])
