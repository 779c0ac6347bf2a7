# A restart before the first document forgot revisions and retirements

Two models found it, each testing real processes.

Relays uploaded before genesis, as the manual advises, and the authorities were restarted one at a time. Each relay then got a second receipt for revision 1, and a retired key got one too.

The ledger read the stored certificates in the function that takes up a document, which returned at once when there was none. It now reads them first.
It is the same kind as [two receipts for one revision](two-receipts-for-one-revision.md).

The test is `a_restart_before_the_first_document_forgets_no_revision_and_no_retirement`. Its first draft used a document of period 0, and so tested nothing. The fix costs nothing.
