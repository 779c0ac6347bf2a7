# Three ways in which the npm package did not open

**Found by** two models that tested the unchanged package.

**How it showed.** From another origin, `open` threw a raw error. Under Vite 6 or 7 it blamed the page. In Node it failed for a new folder on a read-only disk.

**Cause.** The worker's constructor wasn't guarded. Those releases of Vite leave the worker behind. Node's recursive `mkdir` reports a read-only disk as a missing folder.

**Fix.** The error is the package's own, and folders are made level by level. For Vite, the error and the manual only name the setting that it needs.

**Test.** "says what to do if the package comes from another origin". The other two have no test here.
