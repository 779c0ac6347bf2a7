# Four fuzz targets were wrong

Found by the models that ran the project's checks. The fixes and the runs below come from a8558542.

CI compiles the fuzz targets and doesn't run them, and the last recorded run of them all was for release 0.3. In a minute each, four failed.
Two looked like wrong answers, but every fault was the target's own.

| Target | What it reported | Cause | Now |
|---|---|---|---|
| `stores` | A client used a stored list in which a bit had changed | The list was of the network whose keys the fuzzer holds, where any signature passes | It also tries each file on a network whose keys the fuzzer lacks, and there only the signed list may be used |
| `testimony` | An altered testimony passed | The same | It uses that second network |
| `link` | A whole frame was lost, on its own seed | Links had gained a host's number after the lane, and the target didn't send one | It sends a fixed number |
| `pull` | A pull didn't read back as written | It named a last lost piece though it had lost no bytes. The writer then leaves the number out | That number is compared only if bytes were lost |

For `pull`, the writer could have sent the number all the same. But a server has no use for it then, so the product was left alone.

All four then ran for two minutes with no finding, starting from the inputs that had failed.

## What remains

Nothing keeps a target from going stale again. CI could play each on its seeds, but that needs another optimised build of the workspace.
