# One bad file of ids froze every setting

Found by a model that tested release 0.6.

**How it showed.** After a slip in a shared file, all nine operators rejected a relay in their own files, and it stayed `Valid`. A restart would have failed.

**Cause.** The files of ids were read as part of the configuration, which fails as a whole.

**Fix.** Each is read by itself, and keeps its last good content. A start has none, so it takes the lines that are good, and raises the alert. `--check` still refuses the file.

A model that tested this fix found that it had made a worse bug. An authority that started without the file took it to name nobody, and voted to lift its sanctions, while `/health` called each reboot safe. A rolling restart so freed a rejected relay. Now such an authority abstains on lifting that kind of sanction until it has read the file whole, and a reboot is called unsafe while a file is bad.

**Test.** `an_authority_that_has_not_read_all_its_ids_lifts_no_sanction`, and `a_file_that_is_mistyped_gone_or_hung_keeps_its_last_ids_and_holds_up_no_other`.

**Cost.** An authority that starts while such a file is missing imposes none of its sanctions, and doesn't vote to give `Valid` back to anyone. It used not to vote at all.
