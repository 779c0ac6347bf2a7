# A source that was down kept an archive's searches open

**Found by** a model that read release 0.6.

**How it showed.** By reading. A search ends once every source has been asked, and each failed request costs its source up to 30 s. So with one source down, a restarted archive that had begun late failed `/health` for hours. Tables now wait for the same searches.

**Fix.** After three failures in a row a source counts as asked, until it answers again. It is still asked for everything, and a quorum's denial is still needed.

**Test.** `a_source_that_is_down_keeps_no_search_open_until_it_answers_again`.

**Cost.** None.
