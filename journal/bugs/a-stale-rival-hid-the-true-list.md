# A replaced hand-over made the true list look forged

Found by a model that tested the fixes on real processes.

## How it showed

One authority had been down while a hand-over was replaced. The other eight lost their hosts, and the keys expired. It passed its stale hand-over on, all nine doubted the fallback's list, and `go-on` then built on an older one. In a second run, with no disk lost, three such authorities and three others published nothing.

## Cause

[My fix](a-lapsed-list-was-thrown-away.md) took a known rival to mean that the document's hand-over was the withdrawn one. It can be the rival that was withdrawn. And a doubted document stopped the vote only of an authority that had none at all.

## Fix

Beside a rival, five peers with nothing newer are enough. They are more than two liars and two other lost disks. No authority votes while it doubts a newer document. The first script passes.

In the second, those three reach only four peers, since the fifth is the newcomer. What they lacked was the true hand-over's rank: no document has it, and peers stop passing it on once they have confirmed.
Now one that doubts a document asks for that rank with each ping, and any key folder that has it answers. A hand-over that outranks the rival counts as if there were no rival.

Reading that code showed a hole on the other side. A hand-over that was merely approved counted as expected, so liars could pass on a withdrawn one and then show a forged document, which was taken on nobody's word.
Only a confirmed one is now. And the last newcomer no longer counts among the three holders, since it is a third liar if its hand-over was withdrawn.

## What can't be fixed

The replacement may have come too late, so that the true document records the lower rank. Take an authority that holds the replacement, and reaches two holders and two others that are as far behind as it is.
In a second run the replacement came in time, the two holders are the liars, the document is forged with expired keys, and the other four honest members are slow. The newcomer says the same in both, since in the second it has no seat and may lie.
The authority sees the same messages. If it takes the document, so do the other two, and the three and the liars are the five confirmations that carry out a withdrawn hand-over. So it must wait for a fifth peer of the old committee, or its operator.
The same holds if no connected key folder has the rank. Nobody has tried to refute this.

## Test

`it_learns_of_one_that_nobody_holds_if_three_peers_have_nothing_newer_or_five_beside_a_rival`. `one_that_missed_a_replacement_takes_a_lapsed_document_among_the_last_six`, `it_gives_the_rank_of_a_handover_that_has_started_to_a_peer_that_doubts_it` and
`liars_that_pass_on_a_withdrawn_handover_first_do_not_make_it_take_a_forged_document`. The first of those had given the document's hand-over the lower rank. That form is
`one_whose_replacement_came_too_late_takes_a_lapsed_document_among_the_last_six`, and is expected to fail.
`it_does_not_vote_beside_a_doubted_document_and_takes_it_from_three_holders` covers one that has no document, and `it_does_not_vote_on_an_older_document_beside_a_doubted_one` one that has an older.
