# No client read a mirror's long annex

A model that tested the unchanged programs found it. With 36,000 relays and long random contacts the annex had 10 MB, and clients refused it.

**Cause.** One limit of 8 MiB held for all files. It was chosen for snapshots, and admission allows a longer annex.

**Fix.** An annex may have as many bytes as its text may, which is 32 MiB. A hostile mirror can make a client that wants the annex read that much.

**Test.** `an_annex_may_be_longer_than_any_snapshot`
