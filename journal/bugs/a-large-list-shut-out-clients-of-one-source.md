# A large list or annex shut out clients of one source

Found by a model that tested release 0.6.

**How it showed.** 22,500 long entries made a snapshot that no client of a mirror, of `--from` or of a lone fallback would read. With 31,000 long contacts the same happened to the annex, and empty caches refused honest feeds.

**Cause.** Admission bounds texts. Three readers had limits of their own, which assumed that an update is a quarter of its text, and that an annex is no longer than its list. Relays choose most of both, and it needn't shrink.

**Fix.** A source with no rival is believed up to `limits::MAX_PART_BYTES`, which is what any text may have. That goes for maps and annexes, and for a client whose list is no longer usable. A feed states the longest of list, annex and snapshot.

Admission could have bounded the snapshot instead. But it would need each entry's worst cost in the codec, and would admit fewer relays.

**Test.** `a_lone_server_is_believed_up_to_what_any_reader_takes_and_only_if_no_other_answers`, `a_list_that_hardly_shrinks_comes_from_a_mirror`, `an_annex_expands_far_past_the_list_held_only_if_two_witnesses_agree_or_one_alone_answers` and `the_bound_that_a_feed_states_has_room_for_an_annex_that_is_far_longer_than_its_list`.

**Cost.** A lying mirror or lone source can make a client read 48 MiB for each file, where it was 8, and expand the longest document. The limit on one cache's word is unchanged.
