# One lost file cost a browser its guards

**Found by** two models that tested the unchanged package.

**How it showed.** Once Chromium's file for a stored list was lost or cut short, each visit drew new guards.

**Cause.** One unreadable record failed the whole load, and nothing ever replaced it.

**Fix.** The load goes on in a new transaction without that record, which the client then treats as a damaged file. An unreadable record of guards still fails the load, and draws none.

**Test.** "keeps its guards, and stores a list again, when the stored one can't be read", which simulates the failed read.
