# What a client believes about time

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
