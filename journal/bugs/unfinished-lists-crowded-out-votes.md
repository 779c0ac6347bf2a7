# Unfinished lists crowded out the votes of published ones

**Found by** a model, by reading the code.

**How it showed.** After 48 lists that were signed and never finished, an authority had the votes of no published list. Liars who withhold their signatures can cause that while others are down.

**Cause.** The folder kept its newest 48 files, and since signers keep what they sign, each such round adds one. Void periods counted too.

**Fix.** A file goes only once it is older than the 48th newest list of the chain. At the limit of bytes, files off the chain go first.

**Test.** `lists_that_are_not_on_the_chain_take_no_place_and_no_room_from_those_that_are`, which failed before. It wasn't shown on real processes.

**Cost.** The folder can have more than 48 files, within the same 256 MiB.
