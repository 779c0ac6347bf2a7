# A replaced hand-over made the true list look forged

Found by a model that tested the fixes on real processes.

## How it showed

One authority had been down while a hand-over was replaced. The other eight lost their hosts, and the keys expired. It passed its stale hand-over on, all nine doubted the fallback's list, and `go-on` then built on an older one. In a second run, with no disk lost, three such authorities and three others published nothing.

## Cause

[My fix](a-lapsed-list-was-thrown-away.md) took a known rival to mean that the document's hand-over was the withdrawn one. It can be the rival that was withdrawn. And a doubted document stopped the vote only of an authority that had none at all.

## Fix

Beside a rival, five peers with nothing newer are enough. They are more than two liars and two other lost disks. No authority votes while it doubts a newer document. The first script passes.

The second is open. Those three reach only four peers, since the fifth is the newcomer, and they see just what two liars with six expired keys could show them. Installing the true hand-over at one of them ends the wait, as the log says. Having the holders pass on that hand-over's ranked approval should end it by itself, and was not tried.

## Test

`it_learns_of_one_that_nobody_holds_if_three_peers_have_nothing_newer_or_five_beside_a_rival`. `one_that_missed_a_replacement_takes_a_lapsed_document_among_the_last_six` is expected to fail. `it_does_not_vote_beside_a_doubted_document_and_takes_it_from_three_holders` covers one that has no document, and `it_does_not_vote_on_an_older_document_beside_a_doubted_one` one that has an older.
