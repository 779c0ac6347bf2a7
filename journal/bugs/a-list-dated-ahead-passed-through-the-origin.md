# A list that was dated ahead passed through the origin

## The problem

An agent's origin [passes on the testimonies](one-authority-is-enough-for-a-receipt.md) of authorities that are out of its reach. Two liars with four stolen and revoked keys can forge six of those.
The limits said that this deceives only an agent that reaches no victim and at most two honest authorities, and that no rule could do better. Reading the code against that claim showed that both halves were wrong.

| Hole | Test in `passed_on.rs`, in which the agent took the false receipt |
|---|---|
| An honest answer disputed the agent's list only if it named one that was no earlier. The forgers have six keys, so they sign a list for the next period, and all three honest authorities count for nothing | `three_others_also_outweigh_a_list_that_is_dated_ahead_of_theirs` |
| The proof took one honest authority's contradiction to look like a liar's. It doesn't once the agent asks for the list, since a liar can't invent a revocation. But the origin's answers could make the quorum before the first download began | `one_list_from_any_honest_authority_refutes_four_stolen_keys` |

Both were played on mock authorities only. No liar of the lab forges testimonies.

## Options

| Option | Verdict |
|---|---|
| Let one direct contradiction void what the origin brings | One liar, or one authority that is cut off, would keep receipts from every agent that reaches it and fewer than six others. Only reasoned |
| Put the revoking certificates in each testimony | It saves a download, but makes every answer longer, and says nothing of members that have left. Only reasoned |
| Count any three other answers as a dispute. With fewer, fetch the lists that they name, and hold the receipt against those | Chosen |

An agent that six authorities answer directly does nothing new, and neither does one that nobody contradicts. Otherwise it makes at most two downloads, which a liar can stall for 15 s.
`two_liars_that_name_other_lists_keep_no_receipt_from_an_agent_that_reaches_one_more` and `an_agent_that_reaches_four_gives_up_a_void_list` guard the other side.

## What remains

The agent is still deceived if the one or two honest authorities in its reach give it no list, as when a herd fills them. That is just what two liars beside an honest origin could show it.
