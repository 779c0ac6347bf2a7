# An archive asked too late for votes

**Found by** three models, each testing the unchanged programs by itself.

**How it showed.** An archive that reached only a fallback for 36 to 40 periods lost several periods' votes for good, though the authorities still had them when the link returned. `/health` gave 200. One refused connection put off `--also-from` for 168 periods, and a fallback that sent votes slowly once cost 30 periods.

**Cause.** One task fetched one item at a time, the newest first. Each item had one pause for all servers, which doubled up to 168 periods after failures and denials alike. Votes last 48.

**Fix.** Each server has its own task and its own record of answers. Only a denial lengthens a pause, and to a period at most while the item can still exist. What expires first is asked for first. The first server to be asked has a head start of a quarter of a tick, and then all may be asked. `/health` fails while a search is open. Votes of an unknown merge version are refused if an upload that they name is missing, where they can be opened; that was found by reading, and has no test.

**Test.** `follow/progress/tests.rs` in the archive, and `silent_fallbacks_hold_up_no_list_and_lists_that_come_backwards_get_no_snapshots`.

**Cost.** On a slow link an item may be downloaded from several servers. An item that nobody has costs each server a request a period until it expires.
