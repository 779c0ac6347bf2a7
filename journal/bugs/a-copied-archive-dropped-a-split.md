# A copied archive dropped the second list of a split

**Found by** a model that tested release 0.6.

**How it showed.** An archive that was filled by `--also-from` lacked a twin that the older one served, and so was healthy and passed its audit.

**Cause.** No named server was searched for twins, since an archive ignores ranges and would send every list whole.

**Fix.** It reads what the other archive has beside its chain and just before its holes, and fetches those lists, their parents and their votes by digest. A named server that is no archive is searched as any other source is.

**Test.** `an_archive_copies_both_sides_of_a_split_from_another`.

**Cost.** Each period, one short request to a named archive, and one for each of its holes and lists beside the chain.
