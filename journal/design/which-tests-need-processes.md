# Which tests need processes

Forty-eight tests each started nine authorities with periods of 2 s. Together they waited for about 550 s, and two cores run only two of them at a time.

## Options

| Option | Verdict |
|---|---|
| Run whole authorities on one paused clock | Not built. An authority has six threads of its own, so the product would need a second way to run, only for tests. And most of these tests also run commands or agents, which are processes on the real clock |
| Shorter periods | Not tried. A round's waits are shares of the period, so a busy machine would fail more often |
| **Give each test only what it judges** (e240721) | Chosen |

## What each kind of test needs

| It judges | It needs | Examples |
|---|---|---|
| A command's verdict on documents | A folder with one round, made in the test | The audits of a merge, a chain and a receipt; `explain` |
| What an authority makes of its key folder | That folder, and no protocol | Keys from clocks that were ahead or behind |
| One server's port, or a command's printing | One authority, and no period | A flood of one route; control characters in a status |
| Killing, pausing, disks, or commands that change a running network | Processes | Faults, damage, hand-overs, an agent beside a relay |

One test of each moved kind stays on processes, so that the parts are still seen to fit. The hand-over's audit now also saves each finding and repeats it from the folder.

## What it found

With a folder, one more case costs two lines and no wait. The first that we added was the receipt of a retirement. `audit receipt` looked only for an entry with the promised
revision, so it accused six honest authorities when an unlisted key was retired, and passed a retirement that had been ignored (1a7cf87).

## CI

CI took 1,874 s, as it built and tested one thing after another on 32 cores. It now builds everything side by side, runs the README's tests alone, and then runs
side by side the groups that mostly wait (4eaf1cc). No test runs beside a build, since tests have deadlines.

That made upgrade tests fail twice with a port in use. Release 0.1 claims ports in another way than later releases, so networks that start together can take each other's.
The tests of each earlier release now have a network namespace of their own.

On two cores the suite takes 566 s, of which the 40 tests that still run on processes take 213.
