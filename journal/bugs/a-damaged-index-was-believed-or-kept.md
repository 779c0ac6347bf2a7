# A damaged index was believed, or kept

**Found by** models: the first by reading the journal, and the second by testing the unchanged programs.

**How it showed.** A page of `index.redb` that changed while the archive ran could give a wrong history. A page that gave a read error made all queries fail until the operator deleted the file.

**Cause.** The database checks checksums only when it is opened. Every system error was taken for a full disk.

**Fix.** The file is read through a layer that keeps a hash of each block. Only a full disk now spares the file from being made again.

**Test.** `a_value_that_changes_on_the_disk_gives_an_error_and_not_another_value`, which also shows the wrong value without the layer, and `an_index_that_the_system_cannot_read_is_made_again`.

**Cost.** A hash for each page that is read or written, and about 20 bytes of memory for each.
