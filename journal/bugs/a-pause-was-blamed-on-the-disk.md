# A pause at a client's start was blamed on the disk

**Found by** a tester, a model. It came with the limit on waits for storage, and was never released.

**How it showed.** `follow` was paused for 22 s while it read a sound folder. It exited with "its disk has taken over 20 s".

**Cause.** One wait of 20 s counted the pause. `flush` had the same mistake, and so had JavaScript, where a sleep or a frozen tab is such a pause.

**Fix.** The native client waits five times for 4 s, so a pause uses up one wait. JavaScript goes by a clock that counts at most a second between two readings.

**Tests.** "doesn't blame the disk if … is paused while it reads its folder", for the command and for Node, and `a_pause_of_the_program_fails_no_flush`. All failed first.

**A related lead** was that a tab that is frozen in a save hangs a new one. "goes on while another tab keeps the database locked" now opens a new tab under the held lock. It fails clearly after 20 s, and the guards stay. That passed at once. No tab was really frozen.
