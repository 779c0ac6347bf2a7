# Who is asked first after a waking that brought no list

## The problem

A phone runs for 25 s. A mirror at 300 bytes a second held the servers back for 30 s, and servers at 500 held the mirror back for 70 s. Three wakings in a row did the same, though a total block gave the list in 4 s.

## The rule

A source that has been at work for 2 s when a download is cut short goes last in the next, unless it brought a part that is kept. It is stored as it happens, so it holds for a kill, a cancelled call and a time limit alike. `download` is unchanged.

A kept part spares sources seven times in a row at most, since no update has more. That bounds a mirror which brings one part of ever new snapshots.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Let the next source join once the pace can't finish in time | Only `refresh_within` knows the limit. On a slow line every source would join, share it, and leave each without a part |
| A shorter term for all | Some number of slow sources still fills any waking, and slow lines suffer as above |
| Ask a spent source beside the next, and not after it | Each fruitless waking would split a slow line further |
| Keep the new order for good | A passing fault would undo the app's wish that its mirror be asked first, and move load to the mirrors |
| **Move a spent source to the end until a list comes** | Each slow source costs one waking for each list. A line whose wakings are by turns too short and long enough for a part can lose that part to another source |
