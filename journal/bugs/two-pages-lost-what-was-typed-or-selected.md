# A search found no range, and a page lost its selection

A model that used the pages of release 0.6 in a browser found these.

**How it showed.** An authority's page answered "None." for a range of addresses or a nickname in quotes. Each refresh of a cache's page cleared a selected key.

**Cause.** The search matched only the starts of words, and the refresh replaced the whole page.

**Fix.** The search takes ranges and ignores quotes. The refresh replaces only the parts that differ.

**Test.** `a_range_or_a_word_in_quotes_is_found` and `a_caches_page_gives_no_verdict_once_it_is_old`.
