# SIGTERM went to a thread that waited for the disk

Found by the model that wrote `reproductions/scripts/bad_folders.py`, in its first run.

**How it showed.** With their folders hung, `mirror`, `follow` and a relay's agent ignored SIGTERM, though a thread had just been added to end any stop after 12 s.

**Cause.** That thread waited for the signal's handler. Linux gives a signal to the main thread if it can, and one that waits for a dead mount runs no handler.

**Fix.** The thread also polls a `signalfd`, which shows a signal that is still pending. Blocking the signal in other threads would have done too, but hooks would inherit the mask.

**Test.** That script.

**Cost.** Such a stop takes 12 s. Ctrl-C is covered alike, and the closing of a terminal is not.
