# Swamped fallbacks kept clients from their guards

A model found this. The fix and any figures come from commit a8558542, and `swamped_fallbacks_keep_no_client_from_its_guards` shows the bug.

## The problem

In the whole stand-in, 15% of 450,000 running clients never got a list that came 10 s late. The twenty hosts of the fallbacks were over 80% busy
for 11 to 24 s, and each got about two million datagrams. No other cache's host ever was, and the median one fell to 7% while a third of the clients still lacked the list. So clients weren't asking their guards.

A poll asks a guard, then some fallbacks as witnesses, and the next poll begins only when that download has ended. A download waits in a witness's line, and asks others in place of silent ones.
Every smaller load had four fallbacks, which soon ran out. Forty don't.

## The rule

While a download awaits a witness, it asks a guard again whenever a poll is due. That guard's denial stands until it offers a list, or the client would take the outage for over, and ask more witnesses.
Only guards that have already denied the list are asked, and no oftener than between downloads.

Ending the download after one interval would be simpler, and wasn't built: a client whose four guards all lie would then never hear a slow witness.

`swamped_fallbacks_keep_no_client_from_its_guards` has polls every 4 s, in virtual time. Without the rule, the list waited for 18 s beside silent fallbacks, 7.9 s beside lines of 3 s, and 131 s beside lines of 20 s. With it, each is under 5 s.

## The question, written before machines were borrowed again

The fault showed only with 40 fallbacks and half a million waiting clients. One machine can't hold those, and the simulation of a thirty-second of them didn't finish in 200 s. The test shows one client
among scripted servers. Does the rule also end the collapse of a crowd? A quarter of the clients on a quarter of the caches' processors loads each fallback as much, and needs 120 machines.

The builds ran in turn on seeds 551401 to 551403, with eight caches on each host of four cores. They had no link-time optimisation. No run was void, and the checker passed each.

| | Without | With |
|---|---|---|
| From the signing until 99% had the list, s | 10.3, 11.8, 12.1 | 5.4, 6.0, 5.7 |
| Running clients that never got it, of 112,000 | 11, 197, 314 | 0, 3, 0 |
| The median running client's wait from the top, s | 11.6, 12.2, 12.5 | 12.0, 12.8, 12.4 |
| Its requests | 33, 37, 39 | 34, 38, 35 |

## What remains

This rig showed a milder fault than the whole did, perhaps because its authorities had four times the processor for each client. The whole wasn't run again, as it costs too much, so the rule's gain there is not measured.
The fallbacks are still swamped, and cold clients have no others to ask. With hourly periods a poll is due every 90 s, so the rule then ends only longer waits.
