# A mirror went on serving void lists

A model that tested the unchanged programs found it. After a restart with the new network file, clients with the old file got a void list, and those with the new one got none.

**Cause.** Pruning spared whatever the old index named.

**Fix.** As it opens its folder, and before it reaches any server, the mirror removes the lists and snapshots of void periods, and names the last true list in its index.

**Test.** `the_files_of_a_void_list_go_as_the_mirror_starts`
