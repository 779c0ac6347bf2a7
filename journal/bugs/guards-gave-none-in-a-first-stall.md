# `guards()` gave an empty list during a first stall

**Found by** a tester, a model, as a lead.

**How it showed.** In Chromium and in Python, a new client whose storage stalled said that it had no guards, and gave no error.

**Cause.** Only `path` asked why there were none.

**Fix.** `guards` fails with the kind `storage` too.

**Test.** "gives a first list while it is stalled" and "hung" now call both. Three of their six cases failed first.
