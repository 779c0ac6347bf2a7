# The founding waits for relays in twenty ranges

The wait also lifted the budgets, until [they were made to hold in it](budgets-hold-while-the-founding-waits.md). It [needed a line of its own](an-order-back-holds-the-founding-open.md) after all.

One relay that came four documents before all others was the only possible guard for 192. [The earlier entry](a-lone-founder-is-the-only-guard.md) shows that no rule can tell honest founders from a stranger's. That still holds.
But one forgotten test relay was enough, and a rule can raise that price.

| Option, by reasoning | Verdict |
|---|---|
| Only operators close the window | If they do nothing, uploads are free and newcomers are guards for ever |
| Wait for a number of relays | One address may have 16 |
| Wait for usable relays in 20 wide ranges, for at most 192 documents | Chosen |

Twenty is a judgement, and was not measured. After 192 documents the first relay would be old enough anyway. The cost is that a network with fewer ranges takes anyone as a founder for 196 documents, and not four.
So `status` says so, and operators who set `founding-documents` end the wait. That also keeps the meaning of configurations from 0.4.

The first plan had a new line for the first relay's height. None is needed: `founding-height` starts at the end of the longest wait, and falls when the wait ends. Release 0.4 and merge version 4 read that correctly.

`a_relay_that_comes_four_documents_before_all_others_is_not_the_only_guard` was an expected failure on a document made by hand. It now runs nine judges and the merge, and passes.
