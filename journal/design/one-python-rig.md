# One Python rig

The tests from outside, the reproductions and the benchmarks had each grown their own ways to run a command, start a server, wait, ask over HTTP, read `nodes.json` and enter a namespace. They now share the package `rig/`.

| How its users find it | Cost |
|---|---|
| Install it with pip | Every Python that runs a script needs that step, including the witness's and the wheel's |
| `PYTHONPATH`, or an edit of `sys.path` | Each script or caller repeats it, and mypy needs a setting as well |
| A symbolic link in each of the three folders (chosen) | A checkout needs links, which Linux has |

Only the last was tried. Python, pytest and mypy all follow the link with no setting.

The checker's `Testnet` stays in the checker, and keeps what needs the judge: verified documents and deadlines. The judge imports nothing from the rig, and has its own schedule in milliseconds, because it is the independent model of the formats.

The tests poll every 20 ms and the reproductions every 50 ms, as before, since a fault test's timing is part of what it tests. The limit on one command is 90 s for both, which was the stricter.
