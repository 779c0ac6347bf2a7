# An ended network's last lists had no parity

**Found by** a model that tested release 0.6.

**How it showed.** The authorities stopped for good. Forty-five periods later one flipped bit lost the votes of one of the last lists.

**Cause.** A file waited for its parity until 64 files or 36 more lists had come, and neither ever did.

**Fix.** No file waits once the newest list has expired. A limit of 36 periods by the clock was the other option, but whoever ends a network may not run its archive for so long. The last files of a shelf that stops being the newest had the same wait if the archive had been off for long, and now get theirs at the next check.

**Test.** `the_last_files_get_parity_once_the_newest_list_has_expired_or_is_on_a_later_shelf`.

**Cost.** One short group of parity for each outage. While an archive's clock is more than three periods ahead, every period's files get their own, which takes several times the room.
