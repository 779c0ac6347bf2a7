# The package's upgrade overruled an administrator's own user

A model that upgraded the Debian package under systemd found this.

**How it showed.** An administrator had given a unit another user with `systemctl edit --full`. After the upgrade it ran as the authority's user, so a relay host couldn't read Tor's keys, and a cache that had been kept apart no longer was.

**Cause.** The package keeps the old, shared user for units that 0.6 has run, by a drop-in. It wrote one whenever the unit's folder existed, and a drop-in also overrules a copy of the unit in `/etc`.

**Fix.** It writes one only if the folder belongs to the authority's user. Systemd gives that folder to whichever user the unit has. A second tester's copy of the unit had left the old folder behind, so a unit with a copy now gets no drop-in at all.

**Test.** The finders' scripts ask systemd for the units' users in a throw-away Debian root, before and after the upgrade. They fail without the fix. CI has no such root, and doesn't run them.
