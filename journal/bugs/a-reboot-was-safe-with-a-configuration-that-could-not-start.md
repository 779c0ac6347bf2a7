# A reboot was called safe with a configuration that couldn't start

**Found by** a model that tested the unchanged programs.

**How it showed.** After `network`, `keys` or `listen` had been changed to something that isn't there, `status` said that nothing needed attention. The authority never came back.

**Cause.** The files that were watched were those of the running configuration.

**Fix.** Each changed folder and port is tried on every look at the files. A port that is given by name is not, since a lookup could hold up the reading of revocations.

**Test.** `a_changed_folder_or_port_that_a_start_could_not_use_is_named`.
