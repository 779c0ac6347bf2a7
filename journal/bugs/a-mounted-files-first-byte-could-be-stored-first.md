# A mounted file's first byte could reach the disk first

**Found by** a model that read release 0.6.

**How it could show.** After a power cut, a mounted `--out` could begin with its true first byte and lack later blocks, and so pass for whole.

**Cause.** The first byte was written last, but no sync came between the two writes.

**Fix.** The rest is synced before the first byte is written.

**Test.** `a_mounted_file_is_synced_before_its_first_byte` reads the order of the calls. No power cut was run.

**Cost.** One more sync for each list.
