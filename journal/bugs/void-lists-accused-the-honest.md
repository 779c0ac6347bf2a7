# Void lists in an archive accused the honest

**Found by** a model that tested release 0.6.

**How it showed.** With the network file from before a voiding, `audit receipt` on an archive's folder named six authorities, and `audit chain` reported two chains.

**Cause.** Void lists stay in the folder, and the latest was taken for the newest.

**Fix.** An audit stops, as not checked, at any list that names void periods which its file lacks. It looks at the newest, at the latest beside the chain, and at each that it walks to, since lists name a voiding only until some time after its end. An archive that stopped before the voiding has no such list, so a receipt or a second chain is also not judged by a list that leaps past the present.

**Test.** The three rows on voidings in the audits' table, and `void_lists_alone_break_no_receipt`.

**Cost.** An auditor with an old file gets no pass while lists name the voiding. An archive that has only void lists, and is audited with the old file after their periods have come, still misleads.
