# An authority with a full disk counted as a spare

**Found by** a model that tested the unchanged programs.

**How it showed.** With two authorities down and a third with no free byte, a reboot was called safe, and cost the list.

**Cause.** Only a failed write told of the disk.

**Fix.** An authority that has less room than a restart and the next list may need says that it can't vote. It still tries to. The tester also saw peers learn of a failed write 25 s late, once; that is not traced.

**Test.** `a_list_that_would_not_fit_is_a_problem_before_it_is_written`, `one_whose_disk_is_nearly_full_is_no_spare_though_no_write_has_failed`.

**What was missed at first.** Another tester showed the same with a full runtime folder, and with no free inode. Both are checked now.
