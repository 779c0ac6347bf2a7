# Leaving from an empty folder was charged as a new key

A model that tested relays on real processes found it.

`--leave` with only the key made up a descriptor with an onion key of zeros. That spent the entry's allowance, so a later real key was refused, or it got 429 itself.

The farewell now repeats the listed entry. Only the family can't be repeated without its key, so a farewell that drops the family is free too.
The report proposed that the merge take only the standing from a farewell. That needs a new version of the merge, and would make a receipt promise less than its descriptor says.

The tests are `leaving_from_an_empty_folder_changes_nothing_but_the_standing` and `a_farewell_that_names_no_family_is_free_too`. The command now downloads the annex.
