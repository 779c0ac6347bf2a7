# A stored delta was never tried

A model found this by reading. Servers stored each delta without decoding it, so a fault of the codec would have damaged every authority's newest documents alike, and shown only at a restart. No such fault is known.

A delta is now decoded and compared first, and a snapshot is stored if it differs. That costs one decoding for each document. Snapshots aren't tried, since nothing could take their place.

`only_a_delta_that_gives_the_document_back_is_fit_to_store` tests the check alone, since the real codec can't be made to fail.
