# A thief could keep a stolen key from being retired

A model that reviewed uploads found it.

The thief posted 17 retirements to each authority, dated so that they were too old when they reached the peers. The first counted as the key's retirement, and the rest used up its
16 repeats. The owner got 429 from all nine, for 20 periods. Five newcomers that were dated in the same way closed their /24 for 16 documents.

What an origin had admitted stayed booked though it found no quorum. Now a retirement counts only once it is stamped, and has no limit for its key until a document shows it.
An origin gives a range its bytes back if its own acceptance never left, to a peer or in a certificate.

A trial had the origin refuse dates 30 s before its peers do. That was not taken, since a sender can also answer only the origin's probe. One that answers some peers' probes too
still takes room at those, whose acceptances have left. That remains among the limits in `docs/admission.md`.

The tests are `a_thiefs_17_retirements_that_find_no_quorum_do_not_keep_out_the_owners`, `five_uploads_that_find_no_quorum_do_not_close_their_range`,
`an_origin_takes_its_charge_back_only_if_its_acceptance_never_left`, and `stolen_key` on sockets. For one period, a key's retirements are limited only by their sender's share.
