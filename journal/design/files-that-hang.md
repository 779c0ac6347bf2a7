# Files that hang

## The problem

Hung disks were mended one file at a time, and each later file had the fault again: [files of ids](../bugs/a-hung-file-of-ids-stopped-revocations.md), [the file of a split](../bugs/a-health-check-hung-a-cache.md) and [the count of traffic](../bugs/a-hung-disk-lost-the-count-of-traffic.md).

## The options

| Option | Result |
|---|---|
| One more thread for each file that a tester finds | That is how we came here |
| Tokio's blocking pool | A runtime's end waits for it, and a file that is polled takes one more thread each time |
| A lasting thread and loop for each folder | A stop must then join some threads and not others, and each loop needs a watcher. This was only reasoned |
| An *errand*: one run at a time, on a thread that nobody joins (chosen) | The poll stays one plain sequence, and touches no file itself. What is late is known where it is started |

An errand holds up the poll for 2 s, once, and raises its alert after 5 s. The wait keeps the first vote from going without a file that is merely slow. A hung read of one file is begun anew after 10 s, 20 s and so on, since the operator may have put another mount in its place.

For stops, no list of threads would stay complete. So one thread ends any long-running program 12 s after SIGTERM, which is longer than an agent may need for its last revision. Every program's files outlast a kill already.

## The test

`reproductions/scripts/bad_folders.py` fills a folder of each program, makes it read-only and hangs it, and asks every endpoint meanwhile. Its first run showed that [the signal itself could be lost](../bugs/a-signal-went-to-a-thread-that-waited-for-the-disk.md).

A model that tested these fixes found two more waits for a hung `evidence`, which that script had passed by chance: the monitor's survey of the votes, and each start. The survey now waits apart from the status, and a start lists that folder only after a voiding.

The script also showed what still waits, because it needs the folder:

- An authority whose key folder or data folder hangs is silent, and says so.
- An archive can't give the history that is on the hung disk, [and says so](../bugs/an-archive-was-silent-while-its-disk-hung.md).
- A relay's agent answers nothing, as it reads its onion key on the thread that answers probes. It withholds probes for an unreadable key anyway.
