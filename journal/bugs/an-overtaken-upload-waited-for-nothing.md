# An overtaken upload waited ten seconds for a 503

Found by a model that checked every promise on real processes.

With all nine authorities up, an upload got 503 after 10 s if a higher revision of its key went through another origin at the same time. Peers that had accepted the higher one
refused it, and an acceptance has no way to say why.

The origin now answers 409 as soon as it sees a certificate that overtakes an upload which has none, and answers a repeat of that upload so too. It goes by certificates and not by its own
acceptances, since a higher revision without a quorum overtakes nothing. An upload that would still have found a quorum may now get 409, which is true as well.

The test is `an_upload_that_another_overtakes_is_refused_at_once_and_when_it_is_repeated`.

Another model that tested the fixes saw the 503 again, for a repeat that was sent just as a document came. A repeat of a certified descriptor is taken though a higher revision waits, but peers refuse it once
that one is listed. So each document now also ends the open uploads that it overtakes. The test is `a_repeat_is_refused_as_soon_as_a_document_lists_a_higher_revision`.
