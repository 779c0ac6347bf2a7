# Receipts waited for syncs that they didn't rest on

## The problem

In [`slow-disks`](../speed/slow-disks.md), four authorities' syncs take 1.5 s, and 8,000 relays upload around each cut. Only 3,864 of about 24,500 uploads had a receipt in time for one of the three lists.

A message waited for every store before it, and while relays upload one is always under way. So a batch outlasted its 10 s. Meanwhile its relays asked a further origin every 2 s, and each passed on a copy.

## The floor

These are syncs in a row at a slow authority, by counting.

| Step | What it rests on | Before | Floor | Now, at worst |
|---|---|---|---|---|
| Acceptance | The revision and the charge | 1 or 2 | 1 | 2 |
| Certificate | The origin's own acceptance, which is stored by then | 1 or 2 | 0 | 0 |
| Asking for backing, in the periods after a loss | Nothing | 2 or 3 | 0 | 0 |
| Backing | The certificate, and then the marker | 2 or 3 | 2 | 3 |
| Stamp | The same two | 2 or 3 | 0 | 0 |
| Receipt | The origin's own stamp | 2 or 3 | 0 | 0 |

That is 15 to 24 s before, and 4.5 to 7.5 s now. An origin has 48 kB under way, or about 220 uploads, and half of that during a round. So nine need 18 to 30 s for the burst, and more for its round.

## Options

| Option | Verdict |
|---|---|
| Each message says how many of the latest stores it passes | Built. A driver that ignores the number is still right, and a forgotten case costs only time |
| Hold copies back whenever batches take over 1.5 s, and not only on full links | Built |
| Pass an upload on only if it has a third more time left than the last batch took | Built |
| The driver tells the protocol what is durable | Every driver and rig would have to, and each step would cost a turn more |
| Give a batch more than 10 s | A lost authority waits for just that long, also under release 0.4 |
| Widen the window while batches are slow | Not tried. It is now what limits the burst |

The first three were measured only together.

## Result

Each run had four idle cores.

| | Receipts in time for a list | Median receipt, s | 99th percentile, s | All nine serve, s after the cut |
|---|---|---|---|---|
| Before, seed 8101 | 3,864 | 88 | 175 | 7.9 to 8.5 |
| Seed 8101 | 18,270 | 26 | 57 | 7.2 to 9.0 |
| Seed 9231 | 18,152 | 28 | 54 | 8.1 to 9.1 |
| Seed 9232 | 18,171 | 27 | 58 | 7.3 to 8.9 |
| Seed 9233 | 18,270 | 26 | 50 | 7.1 to 9.0 |

Most of the last burst comes too late for the last list in any case.

## The round that was 0.3 s late

Seeds 9231 to 9233 first ran together on a machine with a load above 100. **All three failed,** with five of nine lists late by up to 22 s. A merge took up to 9 s there, against 0.7 s on idle cores, and rounds needed up to six views.

Even on idle cores the first view is nearly always lost. By my reading, a slow authority counts its own vote at once, so its view may end at 5 s, when that vote has only just left. The next views last 2 s.
A merge of 1.5 s, as in the late round, then costs a second view. So that miss most likely needed a starved processor too, though its own logs are gone. Starting the timer once the vote has left would save about a second, and wasn't built.
