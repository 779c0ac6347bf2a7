# What a client believes about time

Overtaken in part: now [only the authorities settle the time](../bugs/only-the-authorities-settle-the-time.md).

## The problem

A client must refuse a list more than three periods old, and its own clock may be wrong by years. It should then work, or say
which way the clock is wrong and by how much. These choices were argued and tested, not measured. They are in a14eae9, and
their alternatives were never committed.

## Choices

- **A signed document is a floor.** Nobody signs before the cut, so the time is at least the cut less the skew. The floor
  advances with the monotonic clock. A fixed offset was the first idea, but it makes the client fast once the clock is set right.
- **`Date` headers only explain.** A fast clock and stopped authorities look the same in a document. The caches' clocks tell
  them apart, but are unsigned, so they go into the message and never into the verdict.
- **`fetch` always asks,** even if it holds the period that its clock names. Otherwise a slow clock would in time reach an old
  document in the state folder, and use it without a word.
- **`fetch` doesn't take the next document.** If it did, a run just after the top would report a new period with nothing
  downloaded. It drops that reply at its head. Anything further ahead it takes, as proof of a slow clock.
- **Files are named by period.** Two files `current` and `next` need a lock, or a slower client in the same folder could write
  an older document over a newer one. With `document-N`, the newest good file wins. The older file is removed at the switch,
  so a clock that is set back finds nothing to go back to.

## Lists that come before their time

Holding a list shuts out all earlier ones, so a true list is a weapon if it comes early. Mock caches showed three uses, all closed in
ba34248 (`crates/client/tests/client/ahead.rs`).

| A guard gave | The client | Now |
|---|---|---|
| The next list, to a client that lacked the one in use | Stayed on its old list, or had none, until the top | Sets it aside if its parent shows a gap, and asks on |
| A list that fast clocks had signed, and its own true time | Refused it, and stopped asking | Asks on |
| The same list, and a time to match | Held it, and had no usable list for a day | Asks the witnesses the time |

A client whose own clock was ahead with the authorities' holds such a list in good faith, and the floor then outlived the correction.
Void periods cure that, but only with a new network file. So the witnesses' clocks may now undo it. That is the one exception to
"`Date` headers only explain", and it is a rollback, so silent witnesses count against it: otherwise someone who sets the clock and cuts
off the honest ones would need only two fallbacks. In a network file without keys, the path can forge those clocks.

## Running out of time before the top

The window for fetching ahead closes `P/15` before the top, and each bad source costs a fixed time. With four bad guards and one honest
fallback of eight, up to 57 of 100 running clients missed the top, at a period of a minute in virtual time.

| Option | Verdict |
|---|---|
| Close the window earlier | Not built. Getting past them took up to 10 s, which would halve the window for every client, and a guard that says "nothing newer" moves a client to the window's end anyway |
| Ask others sooner about any long delta | Not built. In a period of much churn every client would ask every witness |
| Ask all that remain, shortly before the top (f11b92a) | None of 100 missed it, with any of five kinds of bad server. Only a client that is about to miss the top pays |
