# A revocation was forgotten with its relay

It was a known cost of [offline keys](../design/relays-offline-keys.md). A model that attacked the proven limits suggested the fix.

**How it showed.** A relay revokes a stolen signing key, and later stops. Once the annex had forgotten its `left` entry, after about 26 days, the thief could list it again until the key expired.

**Cause.** A revocation is only a revision that is far ahead, and `left` lines were forgotten by age.

| Option | Verdict |
|---|---|
| A line of its own for revocations | Agents of release 0.6 wouldn't read it, and couldn't pass that revision from an empty folder. Reasoned only |
| Rank such entries by how long they had served, as retired keys are | Each displaced entry rewrites a line of 4 kB in every annex's delta, for an upload that costs 62 bytes. Reasoned only |
| **A line that is forgotten keeps its entries that are ahead, for 400 days** | Chosen |

**Fix.** That is the rule in merge version 8. No key lives longer, and the stolen one was made before the drop. These entries get only the room that the others leave, since late uploads rest on those.

**Tests.** `a_revocation_is_remembered_until_the_stolen_key_must_have_expired`. `so_it_is_beside_a_hundred_thousand_others` is expected to fail.

**Cost.** Any key can sign a revision that is ahead, so a flood fills the annex's 100,000 places with fewer keys in each period than before. A network that voided periods before version 8 doesn't record that lead, and keeps all its entries for up to a year.

**A family's consent** was named with this bug. A consent with an expiry would need a new form of descriptor, and a relay that is to be put out would go on using the old one that it has. A list of withdrawn consents would have to be kept for ever. A new family key does the same with no memory, so that stays the way. Both were only reasoned.
