# A search missed letters outside ASCII in the other case

**Found by** a model that tested release 0.6.

**How it showed.** `contact=österreich` didn't find `Österreich`.

**Cause.** Only ASCII was folded.

**Fix.** Both texts go to lower case and then to upper, which also joins `ß` and `ss`.

**Test.** `each_filter_finds_its_relays_among_the_listed_and_the_former_in_pages`.

**Cost.** A search of former relays by contact decodes every row, of which a page has at most 100,000.
