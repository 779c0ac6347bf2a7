# A failed read passed for a folder without guards

**Found by** a model that read the code.

**How it showed.** In a test, a client that couldn't look at one of its files of guards used new guards.

**Cause.** Any failed `stat` counted as an absent file, and a failed read of the addresses or the pins was ignored at the start.

**Fix.** Only the system's word that there is no such file counts, and the three files are read as one. A client that has no path guards draws none while that fails, unless it is forbidden to look into the folder at all.

**Cost.** Such a client has its list, but no path until a later save can read the files.

**Test.** `a_file_that_cannot_be_read_at_the_start_costs_no_guard_and_no_pin`.
