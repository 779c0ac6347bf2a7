# A late certificate sent probes to a port that the relay had left

A model that tested on real processes found it.

An origin's disk filled between a batch and its certificate. The relay uploaded a later revision elsewhere, with another probe port, and that was listed. When the old certificate came at last,
seven or eight of nine authorities probed the old port until the next document. The relay lost `Running`, and the recorded downtime then cost it `Stable` and `Guard`.

`Unlisted::add` compared a revision with those that wait before it stored it, but not with the listed one. It now stores only a revision above the listed one, which is also all that `Unlisted::settle` keeps.
The other things that a certificate tells the judge, the relay's own figure and the end of a disowning, already compared revisions.

The test is `a_late_certificate_of_a_revision_that_the_list_has_passed_moves_no_probe`.
