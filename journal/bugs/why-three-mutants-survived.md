# Why three mutants survived

Found by the models that ran the project's checks. The fixes and the runs below come from a8558542.

The [earlier guess](three-more-mutants-outlive-the-simulator.md) was that later rules back all three up. That was true of two.

| Mutant | Cause | Change | Now caught by |
|---|---|---|---|
| `certificates-never-expire` | The liar named every old upload in its vote. A vote that names a relay twice had since become invalid, so a trace showed 432 refusals in 32 periods. The lie had lost its teeth | It names one for each relay | `HonestList`, `expiry` 0 |
| `pledge-on-data-disk` | The six confirmations are in the key folder too, and a member pledges again on those | The mutant moves both | `NoContradiction`, `handovers` 39 |
| `newcomer-does-not-wait` | A newcomer now needs six peers, which include a holder | The mutant drops that too. In one seed of twelve, the upload's four holders go unheard | `ReceiptHonoured`, `handovers` 116 |

For the last, dropping the sixth peer was not enough, and nor was hiding only the leaver's answers. Slow clocks no longer keep a holder's vote out of a hand-over's first round. So no promise seems to rest on the wait for slow clocks alone, and only its own test guards it.

## A false catch

`handovers` 156 seemed to catch that mutant, but it fails without it too. `prove.py` now tries each such run on the unedited code.

It was the only failure in 240 seeds. Four members hear nothing of a hand-over until its first round's deadline, so the old committee starts that round late. Four then leave between their prepare and their commit, and the other four commit. Neither committee has six, and the period is lost.
Presumably the liar showed those four its release, since one is enough by that time. No promise owes that list, and it is the [known gap](liars-stalled-a-hand-over.md#what-is-left) in another form.
Counting the six views from the round's real start might close this form. That wasn't tried.
