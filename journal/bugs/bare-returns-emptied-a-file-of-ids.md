# A file of ids with bare carriage returns read as empty

Found by a model that tested release 0.6.

**How it showed.** The file began with a comment and had an old Mac's line ends. Its sanctions were lifted with no alert.

**Cause.** Lines were split only at line feeds, so the comment ran to the end.

**Fix.** They are split at carriage returns too.

**Test.** `lines_may_end_in_any_way`.

**Cost.** None.
