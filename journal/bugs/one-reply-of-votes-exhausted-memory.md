# One reply of votes exhausted memory

**Found by** a model that tested the unchanged programs.

**How it showed.** A fallback's 48 MiB of empty slots took 2.6 GiB in an archive and in `audit merge`.

**Cause.** An empty slot has one byte, and takes 32 once decoded. Nothing bounded their number until all were decoded.

**Fix.** `Evidence::decode` reads at most 32 votes, and each certificate from a window of a certificate's greatest size, and checks its shape before the next. The archive opens votes only after it has checked their signatures. It decodes one reply at a time, and holds only one of over 16 MiB.

**Test.** `evidence_with_more_items_than_any_can_have_is_refused_while_it_is_decoded`.

**Cost.** The first 16 MiB of a longer reply are downloaded twice.
