# An overtaken upload waited ten seconds for a 503

Found by a model that checked every promise on real processes.

With all nine authorities up, an upload got 503 after 10 s if a higher revision of its key went through another origin at the same time. Peers that had accepted the higher one
refused it, and an acceptance has no way to say why.

The origin now answers 409 as soon as it sees a certificate that overtakes an upload which has none, and answers a repeat of that upload so too. It goes by certificates and not by its own
acceptances, since a higher revision without a quorum overtakes nothing. An upload that would still have found a quorum may now get 409, which is true as well.

The test is `an_upload_that_another_overtakes_is_refused_at_once_and_when_it_is_repeated`.
