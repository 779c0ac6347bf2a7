# Dividing the whole list

## Two ways to take what was everyone's

**A former tenant.** Five entries answered one probe each and never again. Each later upload was at a known address, so it needed no
probe, spent the /16's budget, and renewed the entry for 24 documents. Honest newcomers were refused in 40 of 40 documents.

**A shared policy.** A range paid for a policy once, as a snapshot does, while the whole list's limit counted its text in every
entry. 44 addresses in eleven /16s filled the list in 31 documents.

## Who may spend a range's budget

The obvious fix was to probe when the listed entry is idle. Reading the ledger showed a sibling that it would miss: an upload that
merely *waits* also spared its successors a probe. A key that had answered only five authorities would never be listed, so never
be idle, and could chain uploads for ever. So there is one rule, with no memory: probe unless the list says `Running` at that
address. It costs a newcomer's second revision one more probe. The one exception is a first "leaving", because that is sent
after the relay has stopped.

Age had the same hole: idle keys ripened towards `Guard`. Moving `listed_since` in every idle document would have changed every
idle entry's annex line every period. It moves once, when the idle spell ends. Founders' heights don't move, since the oldest
of them says when the founding ended, and moving it would reopen the founding.

## A range's share

These figures are arithmetic, for a list of 125,000 entries or 24 MiB. Only the last row was built.

| A wide range may hold | Ranges needed to shut out a newcomer | Cost to honest ranges |
|---|---|---|
| Its snapshot budget alone, as in 0.2 | 11 with a long policy; 67 without | None |
| A fixed 1/64 of each limit | 64 | About 330 entries with 1 kB policies |
| The square of the room left, over 32 | About 2,000 | 350 entries in a list of 80,000, which a large hosting company would pass |
| 1/32 of the room left | About 270 | None at 8,000 relays; about 1,000 entries at 80,000 |

The last is how switches share a buffer among ports. Each range that fills its share leaves 32/33 of the room, so a small range
still fits long after a large one doesn't. In the test, 100 ranges take all that they can with a 1 kB policy, and a new /24 still
lists over 50 relays.

An entry's own allowance was a way round: a new key and a reference to a policy that the list already has cost 36 bytes, and add
1 kB of text. So the allowance exempts a move inside the wide range, but never growth.
