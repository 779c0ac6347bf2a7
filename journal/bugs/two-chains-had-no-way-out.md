# Two chains stopped publication, and operators had no way out

**Found by** models that reviewed the round and the protocol. Some authorities hold a document in which a revocation is final. Others hold a later one that lacks it, and that the revoked key helped to sign.
The first refuse the later document, the others never go back, and neither side has six. It takes two liars, and either [a thief at its victim's address](a-revoked-key-among-those-who-never-heard.md)
or a whole disk that comes back old, key folder included.

**It still doesn't end by itself.** `a_thief_at_its_victims_address_does_not_stop_publication` and `a_final_revocation_that_an_old_disk_lets_be_passed_over_divides_nobody` are expected to fail.

## Why no rule ends it

- If those who know took the later chain, two liars and two old keys could have every authority adopt an invented list. `control_those_who_know_of_the_revocations_refuse_that_document` guards that.
- If the others went back on seeing a final revocation of a key that signed their chain, the thief's chain could make the same claim. It need only revoke a liar's key, which signed the true one.
- An emptied data folder doesn't last. The later document is good to an authority without one, and any liar or cache gives it back.

For the snapshot, the argument goes as follows. Nobody has tried to refute it.

Seats 0 to 2 hold the final revocation of seat 8's key. Seats 3 to 6 hold a later chain that this key helped to sign, and seats 7 and 8 are silent. Six need members of both sides on one parent.

1. Seats 0 to 2 can't go over. In another run, seats 3 and 7 lie, seat 8 is honest and down, and a thief with its key misled seats 4 to 6. Seat 3 acts as if its disk had come back old. Seats 0 to 2 see the same messages in both.
   In that run they would let a revoked key count, and give up a final document for a list that three bad votes made.
2. Seats 3 to 6 can tell that something is wrong, but can go back only by giving up their chain. The liars choose its length, so they can make part of it final first, and a final document is never passed over.

So each way breaks a promise about data, and time gives way. Going back only from a chain with no final document would pass the test as it is written, and the liars would add one round.

## The way out

Voiding the rival's periods makes every program drop those documents, and the next round builds on the newest that is left. That was guessed earlier, and it didn't work: `network void` refused
any period that is past. It now takes them with `--rival-chain`, and the manual has the steps. All authorities stop before any starts with the new file, because the rules for voiding
otherwise count on the void periods being still to come.

**Tests.** `the_runbook_ends_a_rival_chain`, on real processes, where five authorities and the cache hold the rival. In virtual time, `they_publish_again_once_that_thiefs_periods_are_void` and
`they_publish_again_once_the_document_that_passed_over_it_is_void`.

**Cost.** True documents of the same periods go too. If the revocation was among them, the next document records it again.
