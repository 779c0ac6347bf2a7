# Merge version 4

Several fixes change what the merge gives, so they share one new version. [Upgrading](../design/the-rules-of-opinions-and-budgets.md#from-version-3-to-4) lists them.

- **Version 3 is the same code,** with a test of the version wherever the two differ. A copy would have doubled the crate. The digest that release 0.3 pinned for forty documents is still checked.
- **Version 3 must not read what 4 records.** After an order back, its parent has a `founding-height` line that release 0.3 ignores, so the merge hides it.
- **A new network starts with 4 only if six votes offer it.** Starting with it always would have failed the audit of every first document of release 0.3.
- **The final height has a line only after a gap.** Any other document implies it, and a line that changed in each period would travel as text in every delta.
- **Nothing needs a new format.** The lines and the annex's word are additions that release 0.3 carries, and the vote's two bits are ones that it ignores.
