# Two chains stopped publication, and operators had no way out

**Found by** models that reviewed the round and the protocol. Some authorities hold a document in which a revocation is final. Others hold a later one that lacks it, and that the revoked key helped to sign.
The first refuse the later document, the others never go back, and neither side has six. It takes two liars, and either [a thief at its victim's address](a-revoked-key-among-those-who-never-heard.md)
or a whole disk that comes back old, key folder included.

**It still doesn't end by itself.** `a_thief_at_its_victims_address_does_not_stop_publication` and `a_final_revocation_that_an_old_disk_lets_be_passed_over_divides_nobody` are expected to fail.

## Why no rule ends it

- If those who know took the later chain, two liars and two old keys could have every authority adopt an invented list. `control_those_who_know_of_the_revocations_refuse_that_document` guards that.
- If the others went back on seeing a final revocation of a key that signed their chain, the thief's chain could make the same claim. It need only revoke a liar's key, which signed the true one.
- An emptied data folder doesn't last. The later document is good to an authority without one, and any liar or cache gives it back.

## The way out

Voiding the rival's periods makes every program drop those documents, and the next round builds on the newest that is left. That was guessed earlier, and it didn't work: `network void` refused
any period that is past. It now takes them with `--rival-chain`, and the manual has the steps. All authorities stop before any starts with the new file, because the rules for voiding
otherwise count on the void periods being still to come.

**Tests.** `the_runbook_ends_a_rival_chain`, on real processes, where five authorities and the cache hold the rival. In virtual time, `they_publish_again_once_that_thiefs_periods_are_void` and
`they_publish_again_once_the_document_that_passed_over_it_is_void`.

**Cost.** True documents of the same periods go too. If the revocation was among them, the next document records it again.
