# A full quota made a browser save for ever

**Found by** a model that tested the unchanged programs.

**How it showed.** With the site's storage full, each call took 4 s, a core stayed busy, and `unsaved` was null.

**Cause.** The turn that stores long files came before the repeated save, and cleared the refusal that this should have met.

**Fix.** That turn is skipped after a refusal. A save is repeated only if it is allowed less than the one before.

**Test.** "stops trying, and says so, when no write is taken", which simulates the failure by aborting each transaction.
