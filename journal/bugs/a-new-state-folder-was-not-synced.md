# A new state folder was not synced

**Found by** a model that read the code.

**Cause.** Servers made their folders with a function that syncs each new name in its parent. The client used the standard one, since it also builds for Windows and WebAssembly. So a power cut could take the folder with its first guards, though each file in it had been synced. An authority's folder of evidence had the same fault.

**Fix.** The file system that clients use now makes folders by the servers' function on Unix, and Node's does alike. That function also syncs the name of a folder that it finds empty. The user may have just made it, or a run may have been killed between making and syncing it. Syncing every name at each start was not chosen, since a restart on a slow disk already pays for each sync.

**Test.** `a_new_state_folder_is_synced_in_its_parent_before_any_guard_is_stored` reads the calls with `strace`. No power was cut, and Node's part has no test.
