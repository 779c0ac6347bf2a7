# A start read its data before it held the lease

**Found by** a model that read [the lease](a-lock-that-did-not-work-went-unnoticed.md), as a lead. No two hosts were run.

**How it would show.** Where locks don't reach other hosts, an earlier host runs until it finds another name in the folder. The later one wrote its name only with its first record, after it had read all others. It would so miss a signature that the earlier one stored in between, and could sign again.

**Fix.** A start writes its name into both folders before it reads them, or clears anything away.

My first version wrote it at once. `the_data_of_a_later_release_is_refused_and_left_alone` then failed, and rightly: a start that is refused would have stopped the host that runs. So it first looks whether it would take the folder.

**Test.** `a_start_writes_its_name_into_both_folders_before_it_reads_them`.

**Cost.** A start reads its records twice.

**What is left.** A start goes on if its name can't be written, since a full disk must not stop it. Where that befalls a file that exists, and locks don't work either, the gap is as before.

**That gap, later.** Such a start now takes a digest of the records, the marker and the pledges before it reads them. Once its name is written it takes another, and exits if the two differ. Waiting for room at the start would be simpler, but the authority could then not report its full disk. The test is `a_start_that_could_not_write_its_name_goes_on_only_if_nobody_has_written_since`. It costs nothing unless the disk is full.
