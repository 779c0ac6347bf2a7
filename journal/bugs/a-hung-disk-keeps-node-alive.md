# A hung disk keeps a program in Node alive

**Found by** a tester, a model.

**How it shows.** While a write to the state folder hangs, the program outlives `close()` and `process.exit()`.

**Cause.** At its end Node joins its workers and its pool of threads. A program without this package hangs alike if any read of its own is pending, as we saw with a pipe. So only another process can make the calls.

**The attempt.** The disk's thread passed each call on to a forked child. The program then ended during a stalled write, and the child took 43 MB, 7 of them its own.

**Why it wasn't kept.** This is reasoned. `fork` runs the program's own executable, which in a single-file app, or in Electron with that fuse off, starts the app again. A signal to the group would also end the child before the program's last save. Both would harm plain use for the sake of a rare fault, in which a signal still ends the program.

**Test.** "is expected to fail to let the program end while its disk hangs".

**Tried again** on Node 20 and 26, with a pipe that nobody writes. `process.exit()` hung with the read on a worker, and also with it in the pool. With a child it ended, and the child took 38 to 50 MiB and about 0.14 s to start. Ending the process by a signal from the library would change the program's exit code, and skip its other handlers.
