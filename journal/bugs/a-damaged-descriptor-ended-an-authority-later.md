# A damaged descriptor ended an authority long after its start

The fuzz target `records` found this, in its first search since release 0.3.

**How it showed.** With one bit of a stored, signed descriptor changed, an authority started, and panicked when a list made it move that upload to its reserve. It was not shown on a real disk, where the store's checksums come first.

**Cause.** The start checked the shape of stored certificates, but not that a stored descriptor had its digest. The descriptor was later put into a certificate that was taken as checked.

**Fix.** The start checks it, and names the record, as it does any other that it can't read. CI now gives each fuzz target its valid inputs, so that the targets stay ready for a search.

**Test.** `a_stored_descriptor_that_lacks_its_digest_is_named_at_the_start`.
