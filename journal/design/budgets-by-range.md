# Budgets by range of addresses

## The problem

One IPv6 /64 made every delta 130 kB for good, and 167 of them had all nine sign a list of 102 MB that nobody could read. The
only limits counted entries, not bytes. Anything refused has to be refused before the receipt, since a receipt is a promise, so
each authority must decide alone, on uploads that reach the nine in different orders.

## Counting

| Option | Fault |
|---|---|
| A token bucket alone | A lying origin can hold certificates for 12 documents and bring them in one delta |
| A limit on what waits, alone | It limits each delta, and so gives no lower average |
| Count only certified uploads, and allow each origin a few uncertified | Everyone would count alike, but nine origins' slack, at one large upload each, is more than the whole burst |
| The bucket, and what waits, whichever is higher | Chosen (1727b5b) |

Only the last was built. Prices are fixed estimates and not the codec's own output, because the merge charges allowances and
must not change when the codec does. They came out high: a crowd admitted at 950 B a period added 735 B, and one with 1 kB
policies took 54 kB of a snapshot at a budget of 116 kB.

## Nine desks, one budget

If 300 relays of one /24 upload at once, each origin fills its budget with the first that it sees, and then refuses its peers'.
Nothing is certified, and what was accepted blocks the range until it expires.

Letting only one authority take a range's uploads would have ordered them, but makes it the range's gatekeeper. Instead an origin
has under way only a ninth of what a range has left, or one upload, and stops a quarter short of the burst, which its peers
don't. `scenarios/admission/honest-operators.toml`, one run each:

| Round trips between authorities | With those two rules | With both taken out (a local edit) |
|---|---|---|
| None | All 300 listed by period 19 | The same |
| 40 to 280 ms | All 300 by period 19 | None until period 14, and 192 by period 24 |

The first row nearly had me remove them: on loopback a batch reaches the peers before their own uploads do. The scenario now has
the round trips.

Those rules fail when a burst holds only a few uploads. In a test where four agents race for a burst of one, a trace showed two
uploads with five and four acceptances at height 2, and nothing listed until height 18. Taking the race out of the test (4849bf7)
hid that, so the race is back. Each row is that test on two cores shared with other runs:

| Rules | Failed | What the traces showed |
|---|---|---|
| Agents ask in random order | 2 of 12 | The split above |
| An origin holds a refusal until its own uploads are settled | 1 of 3 | Agents still enter at different authorities |
| Agents ask in an order set by their wide range | 0 of 24 | Two uploads were admitted at one height in 4 runs, and one happened to get six |
| Both (57c795a) | 1 of 38 | Agents returned as a document arrived. The first two authorities lacked it and refused, and then the second and third each took one |
| Both, and a postponed agent returns between rounds | 0 of 25, and 0 of 30 on all cores | Not traced |

I took the fourth row for the fix after 36 passes, and the failure came in further runs. The counts are too small to rank the
last three rows; the traces are the reason for each rule. The order is only a preference, so it makes no gatekeeper. It costs
evenness: with the 9,816 relays of a Tor consensus, and each /16 sent to a random one of nine, the busiest got 18% at the median of
1,000 draws and 24% at the 99th percentile, where 11% is even. Giving up a split upload's place early would have needed a
signed promise never to certify it, which a lying origin can break, so it would loosen the bound on bytes.

## The allowance

At first every change was to draw on it. But a real relay uploads about nine times in 168 hours, which would have spent 27 of
its 64 bytes before the day it needs a new key. So only a new key or address draws on it, and it is 68 bytes, to hold two keys.

A move paid by the allowance can't be free of the size budget of the range that it enters: a party with two /48s would admit
relays in one and move them to the other without end. Movers get a thirtieth more than newcomers, and then are refused too,
unless they stay in their wide range, whose size they don't change (04e5f52). Charging a mover to the range that it left would
refuse nobody. It wasn't built: a party could fill a provider's range, move out, and keep it closed for good with no address there.

## Liars and restarts

The factor of 1.75 was arithmetic until the simulator's `budgets` family (86004a1) had two liars show each upload to four of
seven. An accomplice that paces itself does get it: 26 relays a period where one budget holds 15. In the codec's bytes that is
1,350 B a period, and 2,866 B at most when saved up. The family also found two faults, both fixed in d95fcc6:

| Liars | Before | Fix | After |
|---|---|---|---|
| Hoard certificates while honest authorities restart | 5,548 B in one delta | Charges are stored before the acceptance leaves | 2,724 B |
| Show an operator's uploads to one of three authorities each, and certify none | Its 300 relays aren't listed in 24 periods | An origin's uncertified uploads take a sixth of the burst | They are |

Starting every budget empty after a restart would have needed no disk, but would refuse all newcomers for a period after each upgrade.

## A party that adapts

Reading the prices as an attacker would found three ways to pay a few bytes for many, none of which needed a liar (04e5f52):

- Change role with each new key. Admission charged the allowance, and the merge didn't record it.
- Stay down for 23 documents, and upload just as the entry is dropped. It came back whole for the price of a change.
- Give up a long policy, and take it again before the document that drops it. It was spelled anew for 4 bytes.

Charging each range for every policy that it takes up would close the last even against liars. It wasn't built, since an operator
with a long policy of its own would add 7 relays a period in place of 15.

## What Tor's data corrected

No budget refused anything in 15 consensuses. Two older rules did (28562ee, fixed in b97c8a4): an address had nine relays, where
the limit was eight, and up to four relays had a 6to4 or Teredo address beside a good IPv4 one.

## What I expected to need, and didn't

Going up and down needs no upload, so no budget sees it, and I meant to damp it. 900 relays of one /24 that each changed every
second period added 177 B to a delta. A second address costs 18 B each time it comes back, so that is rationed in the merge.
