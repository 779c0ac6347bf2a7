# Clients that were turned away paused as if offline

A model found it by reading, and virtual time bore it out. Clients that met only refusals were still without the list 10 s after their cache had room.

**Cause.** A poll that heard nothing of the list doubled its pause, up to half a period. Clients that had got a denial went on polling every 4 s.

**Fix.** After a refusal or a line, a client with a usable list pauses no longer than those do. So an overloaded cache gets more polls from such clients, at most one in each interval. That wasn't measured in a large crowd. Clients without a list back off as before.

**Test.** `clients_that_were_turned_away_do_not_pause_as_if_they_were_offline`
