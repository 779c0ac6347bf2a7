# A reader who paused was cut off

A model found that a server cut a reader whose TCP window stayed shut for 10 s.

**Cause.** `TCP_USER_TIMEOUT`, which was meant to keep strangers from holding replies in memory. [We had argued](waits-of-downloads-that-stay.md) that it was needed, and that was wrong: a stranger who reads a little every nine seconds already had ten minutes for each write. So it cut only honest readers and dead ones.

**Attempt.** We took the option out, so that the ten minutes held for all. A model then showed that one reader whose link died in the middle of an old text kept its whole range from those texts, since the range's one turn was freed only by that timeout. Every vanished client also kept its place in the table of connections. That is worse than the old fault and takes only an ordinary one, so the change is undone.

**Second attempt.** A paused reader answers the kernel's probes of its window, and a vanished one doesn't. So a prototype in Python cut only after two unanswered probes, by `TCP_INFO`. It spared a reader that paused for four minutes. But the probes back off: a reader that vanished 1, 15 or 60 s into a pause was noticed 1, 40 or 159 s later. That is the same fault for minutes, and a live reader would hold its range's turn for ten. It also needs a timer for each reply, and can't watch a socket that has been closed. So it wasn't built in.

**Still open.** Whatever a reply holds must first be given up when its reader stalls. `a_reader_whose_window_stays_shut_is_not_cut_off` is expected to fail.
