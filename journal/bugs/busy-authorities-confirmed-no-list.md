# Busy authorities confirmed no list

Only authorities of release 0.4 are still asked in this way. The others [sign a testimony](one-authority-is-enough-for-a-receipt.md), which ends the costs below.

## The problem

An agent takes a receipt once [six authorities confirm its list](six-authorities-confirm-the-list-for-a-receipt.md). Those requests queue with clients' downloads, as an upload doesn't, and get 503 when that queue is 30 ms long.
The agent tried each authority twice. It then threw away the confirmations that it had, and uploaded again. With three down, a dozen requests had to get through almost in a row.

We ran nine authorities with `download_capacity = 200`, stopped three, and had some askers at each of the others fetch 4 kB about four times a second, from changing addresses.
The table has four runs of `relay --once --timeout 10s` for each cell, on two cores of a busy machine. The last column is from a debug build.

| Askers, and their share refused | Agent of 0.4 | Before | After |
|---|---|---|---|
| 15, 28% | 4 receipts, in 0.1 to 0.2 s | 4, in 0.7 to 3.2 s | 4, in 0.2 to 0.7 s |
| 30, 68% | 4, in up to 0.2 s | 1, in 6.4 s | 4, in 0.6 to 5.8 s |
| 60, 90% | 4, in 0.1 s | None | 1, in 5.2 s |

## Fix

The agent repeats only the request that was turned away, with pauses that grow to half a second, for up to 15 s. What the others have confirmed stands meanwhile.

That is no cure for the last row. The upload has been stamped all the same, but `--once`, `--leave` and `--retire` report a failure.

## Options

Only the first was built.

| Option | Verdict |
|---|---|
| Repeat the request | Taken. It needs nothing new of authorities, so it serves with those of 0.4 |
| Never refuse these requests | A sealed question is refused before it is opened, to save the key agreement, so the server can't tell it from a client's |
| Let a fresh receipt admit its holder's questions | It should cure the last row. It needs a new request, and a bound on how often one receipt is shown |

## Wrong guesses

- Large downloads don't do it. With 1,200 at each of four authorities, receipts took under a second.
- Nor did short ones at four of nine, since one lucky answer then makes six.
- We expected closed public ports to stop receipts long before genesis. With three closed, none was stopped.

## A new sealing key

With three down, one of the others was restarted without its `sealing.key`. The agent took no receipt until the next list named the new key: 6.2 s at a period of 6 s, against 0.1 s for an agent of 0.4.
We left that, since it costs only time and needs a fourth fault.

## What confirming costs

Three times in turn, 100 new agents of each release uploaded to a network of 2,000 simulated relays. The figures are for all nine authorities together, and include their other work.

| For 100 receipts | Agents of 0.4 | Agents that confirm |
|---|---|---|
| Connections | 168, 194, 146 | 2,276, 2,101, 1,946 |
| Sent from the public ports over TCP, in MB | 0.24, 0.28, 0.21 | 1.57, 1.44, 1.09 |
| Processor time, in s | 7.4, 6.7, 4.7 | 7.8, 7.0, 5.0 |

## Tests

The last two in `crates/announce/tests/agent/confirmed.rs`. The first failed before the fix, and the second bounds the repeats.
