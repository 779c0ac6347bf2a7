# One stranger got a declared family into the reject file

A model that tested release 0.6 found this.

**How it showed.** One relay copied the contact of a family of 20, and `look-alikes --out` wrote all 21.

**Cause.** The 21 were more surprising than the 20, and a group was a family only if every member had the key.

**Fix.** A group's largest family is split off before the rest is judged. Splitting off every family would have let a party hide in families of two. So a small family can still be drawn into a group, and without `--group` the file has any family's members only as comments.

**Test.** `strangers_that_copy_a_familys_contact_are_judged_without_it` and `a_party_that_declares_many_families_is_still_found`.

**Cost.** A party that declares small families is shown and warned of as before, but it takes `--group` to write it out.
