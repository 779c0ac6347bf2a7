# Naming those who signed two lists

## The problem

Given two signed lists for one period, `show` said "The signatures are good", and `status` that nothing needed attention. A client kept its list as evidence, and no command could use it.

## Whom to name

| Rule | Whom it gets wrong |
|---|---|
| The seats on both lists | If only one list records a hand-over, the leaver and the newcomer each signed one, and both are blamed |
| The signing keys on both | A liar that renews its key between the two escapes |
| The names on both | A hand-over can give a name to another identity |
| **The identities on both,** each list read by its own committee | One whose key was stolen |

So a revoked key is set apart. The first thought was to believe the lists' `key` lines, but a false list could then excuse its own signers. They now count only up to a serial that the identity has certified.
A liar that certifies a second key can still have its first one shown as revoked. It is then named under `revoked`, which nothing can tell from a true theft.

Names have the same trouble. They come only from the network file and the hand-overs that both lists record, and one that has changed identity says so.

Operators answer a split by voiding its periods, after which `verify` refuses both lists. The audit ignores void periods, or the remedy would destroy the proof.

## Status

Accounts already had each round's digest. A liar can put anything there, so differing digests give only a warning until both lists have been fetched and checked.
It sees only the authorities' last 12 rounds. A twin that only clients or caches hold is invisible to it, so the client warns, and the cache's page now shows a problem.

## Tests

`tests/commands/split.rs` has a case for each row above, and `status_proves_a_split_among_the_authorities_and_takes_nobodys_word_for_one` uses stand-in servers. No real network was split.
