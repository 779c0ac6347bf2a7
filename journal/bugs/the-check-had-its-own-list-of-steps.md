# The check had its own list of steps

A model that read release 0.6 found this, and another found the case of a unit's mounts.

**How it showed.** We took a used authority's and a used cache's folders, and spoiled each file and folder in five ways: closed, read-only, junk, a folder for a file or the reverse, and a link to nowhere. In 8 of 146 cases `--check` passed and the start failed. They were the folder of documents, the journal, and links to nowhere. The check also restored no stored record, and passed a host of 300 relays that could open only 1,024 files. Run outside its unit, it can't see that the unit may not write a folder.

| Option | Verdict |
|---|---|
| Run the real start over an overlay, in namespaces of its own | The truest, but many hosts forbid those to a service's user |
| Run it on a copy of the folders | It copies secret keys, and loses the rights that are in question |
| **One function for the steps, with two ways of taking those that change something** | Chosen for the authority, in `opening.rs`. The cache's few steps share their functions, as a host's already did |
| A second unit for the check | It lacks what an administrator has added to the first |
| **`ExecReload`** | Chosen. It has the unit's own user, mounts and limits |

Ports are still tried by the check's own code, since it must tell its running server from a stranger.

**Test.** `whatever_takes_the_place_of_a_servers_file_or_folder_stops_no_start_that_the_check_passes` spoils whatever a real start has made, so it also finds a step that is added later. `a_host_whose_relays_need_more_open_files_than_it_may_have_fails_the_check`.
