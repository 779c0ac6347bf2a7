# An order back holds the founding open (open)

On real processes, a network was founded by release 0.4 and upgraded. Its first relay came under merge version 5, so [the founding waited](the-founding-waits-for-twenty-ranges.md), with `founding-height 198`.
Six then ordered it back to version 4. Neither `founding-documents = 1` at all nine nor relays in 20 ranges closed the window, and a latecomer was a guard. `status` still advised both.

Version 4 reads that height, but never lowers it, and its rules can't change. An order applies in the round that carries it, so version 5 gets no last word.
A network that began on version 5 can't be ordered back, and one whose first relay came under version 4 never waits.

`status` now says that only version 5 can end the wait, and the manual says to close the window first.

A fix was not tried. While the window waits, version 5 could keep `founding-height` one ahead of the document, and put the wait's end in a line of its own. Version 4 would then close it in four documents.
