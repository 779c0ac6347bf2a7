# Two ways to fork a checkpoint

An honest authority must never sign two checkpoints of one origin that contradict each other. That pair convicts it, and jams its witnesses. Reading the keeper showed two ways, and a test of each failed. Neither was tried with processes.

## The origin only counted void periods

Operators may undo a voiding of periods that were never signed. So they void 90 to 92 by mistake, and sign checkpoints under the count 3. Then they void 9 to 11 in their place, which takes leaves back under the same count.

The origin now has a digest. One of the file's runs would differ between two files that spell the same periods differently, so it is of the periods at which void stretches begin and end.

## An ended log kept leaves that weren't final

A log that an order has ended is served from the disk, since no list vouches for it. A start cut it at its first void leaf. But the leaf before may have been final only by its void child, and may have been passed over since.
With the leaves 1, 2 and 4 on an old disk and period 5 void, an authority signed 1, 2, 4, though it may have signed 1, 2, 8 already.

A start now cuts such a log back to the last leaf whose child is in the next period and isn't void. That can leave out a true leaf, which only makes the checkpoint shorter. The present log gets it back from the newest list.
The other option was to sign no ended log, and that would lose its history.

## What held

A network of nine processes went from release 0.4 to merge version 5, and through a hand-over, a lost and an old disk, a voiding of three published lists, an order back to version 4, and the return to 5.
No audit blamed anybody or contradicted a list, and no origin had two roots for one size.
