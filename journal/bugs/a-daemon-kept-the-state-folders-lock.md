# A host that became a daemon kept the state folder's lock

Found by a model that tested the client's fixes on real processes.

## How it showed

A C program waited for its list, called `daemon` and opened another client. Opening took 3 s and setting the reach 6 s, and so on for the daemon's life. Release 0.3 had no lock.

## Cause

The child inherited the open lock file of a save that was under way, and the parent ended before it could unlock.

## Fix

A lock that is kept for three seconds is taken away: its file is removed and made anew. Whoever gets a lock checks that its file still has the name. That also covers a paused client, and any other program that holds the lock.

## Test

`whoever_keeps_the_folders_lock_holds_up_only_one_save`.

## Cost

Such a daemon still waits three seconds once: in the tester's script, 3 of 5 did. A POSIX record lock isn't inherited, but needs unsafe code or a crate beyond the client's 90. A handler of `pthread_atfork` would make each fork of the host wait for a disk. I tried neither.
