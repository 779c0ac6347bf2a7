# No annex came from a mirror at a server's root

**Found by** a model that tested release 0.6.

With the current list held, `fetch --annex --from http://host` got no annex. Only a download guessed that a server is a mirror, and it ended before it tried the guess. The request for the annex now makes the same guess from its own 403 or 404, under the same rule that no sealed server is asked in plain text. So it needs no refresh before it. The test is `a_client_that_holds_the_list_gets_its_annex_from_a_mirror_without_a_path`. It costs one refused request.
