# A list that came 30 s late became a lost disk

**Found by** a model that tested [the earlier fix](two-without-documents-waited-for-each-other.md), and listed as a known issue of release 0.6.

**How it showed.** Two of seven authorities returned without their lists, and no server sent one for 45 s. Both then counted as lost for good, and waited for each other.

**Cause.** The driver tried to fetch the list before it started the protocol, and gave up after 30 s. The protocol then stored a loss, which nothing took back.

**Fix.** An authority that lacks only its list [counts as lost until it has one as new](../design/evidence-ends-a-doubt.md), and stores nothing of that. The list comes over the peers' links or from a fallback, through the protocol's own checks. The trial start and the driver's fetch are gone.

**Tests.** `a_lost_archive_is_a_loss_only_until_a_document_comes`, `an_older_document_does_not_make_up_for_a_lost_archive`, `two_of_seven_that_long_lack_their_documents_keep_their_stamps_and_go_on`, and `two_without_documents.py --seconds 45`.

**Cost.** A listed cache that is no fallback is asked only in the first 10 s, and only for a damaged file. The loss is still stored if the authority holds a stamp of a committee that a voiding has undone, and that only the missing list could prove.
