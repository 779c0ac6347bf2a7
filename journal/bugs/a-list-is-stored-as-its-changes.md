# A client stores a list as its changes

## The problem

A client wrote each list's whole text, 1.6 MB an hour at 8,000 relays, and parsed it at each start. The target was 100 kB a period, with no slower start.

## Options

All but the last were only reasoned.

| Option | Verdict |
|---|---|
| Keep the snapshot and deltas as they came | The fewest bytes. But a start would decode the snapshot, and pass over all entries for each delta. A new snapshot needs the encoder, and a shipped list has no such bytes |
| One delta from the last whole list | It grows with each period, and its base must be in memory |
| The text, and changes to its lines | A start would cost the old one and more, and a map had no text |
| One log, overwritten in place | It spares most of the file system's journal. But clients that share the folder would need a lock that is never taken away |
| Plain binary records, and changes to their bytes, in files that never change | Chosen |

Each file of changes is a reader over the one before, so a start needs 16 kB for each. A new list is compared with what the files hold, so no earlier list stays in memory. A list is written whole after 32 files, or when the changes reach half its length.

The first design gave every file the name `document-N`. A paused client could then have replaced a whole list by changes whose base was gone. So a name now says its base and its form, and no file replaces one of another kind. A list that is given up is renamed, or damage to a later file would have brought it back into use.

## Figures

`bench/one_client.py writes` ran once for 32 periods at 8,000 relays, on an ext4 disk of its own that was synced in each period.

| kB a period | Before | A list | A map |
|---|---|---|---|
| Blocks that the client writes | 1,600, by the text's length | 54 | 44 |
| All that reaches the disk | 2,062 | 178 | 168 |

So the target is met for the client's own blocks, and missed with ext4's. The same disk takes 99 kB a period for one durable file of one byte and one rename: three commits of its journal, and their blocks again in place. Only the log would go below that.

A `fetch` that finds nothing new is nearly all start. It takes 19 to 21 ms at 8,000 relays, where 0.4 took 27 to 36, and 61 to 63 ms at 50,000, where 0.4 took 141 to 199. Those are medians over 32 periods, in three alternating runs.
