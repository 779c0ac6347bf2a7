# Vite's development server left the worker behind

**Found by** a model that tried other projects' bug reports. Under Vite 6 and 7, `open` failed.

**Cause.** They move a package's code into a bundle of their own, but not its worker.

**Fix.** At first the manual named a setting. Now the entry for the condition `development` ends in `.jsx`, and Vite leaves such a package in place.

**Cost.** It rests on a rule in Vite's source, not in its manual.

**Test.** "needs no setting under the development server", with Vite 7 and 8.
