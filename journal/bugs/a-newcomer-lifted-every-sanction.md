# A newcomer's missing lists voted to lift every sanction

A model that tested the operators' commands noted it, and a test showed it.

Five operators had marked an exit. One of their seats was handed over, the newcomer had no `bad_exits`, and with the four that never had one it lifted the mark.

An authority that came by a hand-over now abstains on lifting a kind of sanction while its configuration lacks that key. Founders vote as before, since release 0.3's manual lets them undo a sanction by deleting the key.

Abstaining on `Valid` for ever was ruled out. A crowded address takes that flag too, no document says why it is missing, and after five hand-overs nobody would get it back. A rejected relay is dropped after 24 documents,
so the newcomer abstains for 48 periods. The four operators that still name it then leave its uploads no quorum. The cost is that for so long, restoring `Valid` takes five of the other eight.

The tests are `a_newcomer_lifts_no_sanction_until_its_operator_writes_a_list` and `a_newcomer_gives_valid_back_once_every_rejection_from_before_its_time_is_over`.
