# Two seconds of failed reads hid whole shelves

**Found by** a model that tested release 0.6.

**How it showed.** Lists got 404, and `totals.csv` came without their rows, for 15 periods after the disk was well again.

**Cause.** A failed read had its shelf checked at once. That check dropped every unreadable file from the catalog, and reported success.

**Fix.** The store remembers each file whose read failed, and tries it again eight times a period, or every 30 s. Meanwhile `/health` fails, replies that may rest on that shelf are refused with 503, and `audit chain` says that it couldn't read the file.

**Test.** `failed_reads_deny_nothing_and_are_forgotten_as_soon_as_the_disk_is_well` and `votes_that_cannot_be_read_now_are_not_called_damaged`.

**Cost.** Files that stay unreadable, and that neither parity nor a server replaces, fail `/health` until they are restored or removed.
