# Opening waited for storage without a limit

**Found by** a model that read the code.

**How it showed.** By reading, a browser's `open` never ended under a locked database, and nor did the native libraries' on a disk that hangs.

**Cause.** The first read had no limit.

**Fix.** Both fail with the kind `storage` after 20 s. They don't go on, since that would mean new guards.

**Cost.** The native library's thread stays until the disk answers.

**Test.** "gives up opening a database that never answers" and `opening_a_folder_whose_disk_hangs_ends_with_an_error`.
