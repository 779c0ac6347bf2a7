# An order back held the founding open

On real processes, a network was founded by release 0.4 and upgraded. Its first relay came under merge version 5, so [the founding waited](the-founding-waits-for-twenty-ranges.md), with `founding-height 198`.
Six then ordered it back to version 4. Neither `founding-documents = 1` at all nine nor relays in 20 ranges closed the window, and a latecomer was a guard. `status` still advised both.

Version 4 reads that height, but never lowers it, and its rules can't change. An order applies in the round that carries it, so version 5 gets no last word.
A network that began on version 5 can't be ordered back, and one whose first relay came under version 4 never waits.

| Option, by reasoning | Verdict |
|---|---|
| `status` and the manual say to close the window before such an order | Done first. It is only a warning |
| Refuse an order back while the founding waits | Orders exist to leave a faulty merge, and the choice of version must be the same in release 0.4 |
| Keep `founding-height` one ahead of the document while the window waits, and record the first relay's height in a new line, `founding-waits-since` | Chosen |

The rule is that version 5 leaves nothing in an old line which only it could undo. Version 4 drops the new line, and closes the window in four documents, as it does after any first relay. All who came until then stay founders.
A later order up doesn't resume the wait, since a window that has begun to close must not open again.

The cost is one changed header line in each delta of the wait. A network that is ordered back with few relays has version 4's [few founders](a-lone-founder-is-the-only-guard.md), unless its operators raise `founding-documents`.

Without the change, `an_order_back_to_version_4_ends_the_foundings_wait_and_keeps_its_founders` fails, with the latecomer a founder.
