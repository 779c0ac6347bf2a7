# A vacant seat changed merge version 6

With a vacant seat, eight offers plan the move to version 7. The list that planned it had version 6, and release 0.5.1 merges those votes to a list without the plan. No authority of that release is left by then, but its audits are.
On real processes `audit merge` of 0.5.1 said that a true list "is not the merge of its votes", which is its gravest verdict.

| Option | Verdict |
|---|---|
| Say so in the manual | A released version's merge must not change, and auditors don't read upgrade notes |
| Need an order to leave version 6 past a vacant seat | No new rule, but such a network would wait until its operators noticed |
| **Move in the list that merges those offers** | Chosen. An order moves at once too, on no more evidence, and an old audit says that it can't run the version |
