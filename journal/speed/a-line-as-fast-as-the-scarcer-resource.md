# A line as fast as the scarcer resource

This is the cache's side of [one place in one line](one-place-in-one-line.md).

## The problem

A cache paced its link, and knew nothing of its processor. It opened each question as it read it, so when the processor was short the queue formed in the kernel's buffer. There nothing can be
reordered, measured or refused. The only guard was a count of 400 and 400 key agreements since the socket last ran dry. A proved question could wait 2 s, and past that clients opened streams, whose refusals filled the link.

## The design

- **A question holds one place for up to 30 s, and is opened at its turn.** Its length is guessed from the last 32 replies, and corrected afterwards.
- **All costly work needs a turn, and turns come in slices** of about a millisecond. A slice is given when the socket has run dry. So the queue forms in the scheduler, whatever is short.
- **The processor is measured by the wall clock,** as the time that full slices take. That covers a slow core, a quota, a stopped process and the simulation alike. A clock of processor time would see none of the last three.
- **A reply weighs the larger of its time on the link and on the processor.** Waits, classes' eighths and ranges' shares all count weights, so no rule had to be written twice.
- **If the socket never runs dry, turns get a quarter of the time,** rising to seven eighths with a line of 3.5 s. A fixed large share would let forged questions push honest ones out of the buffer.
  A fixed small one would leave an overloaded cache making offers and little else. The figures are reasoned, and weren't tuned.
- **A range may hold as many of 65,536 seats as are still free.** That one rule replaces three limits on waiting parts. A full line took a real cache from 39 MB to between 88 and 118.

## What each change gains

Figures are p99 in seconds, warm and then cold. They are **simulated**, on seed 1 alone, with simple paths. The first table has the client of 0.4 and an agreement of 120 µs, so it shows the cache's change by itself.

| Load | Before | Slices and weights |
|---|---|---|
| `small-caches`, shrunk twice | 0.51, 1.14 | 0.50, 1.15 |
| The same, with half a core | 1.07, 1.89 | 0.51, 1.41 |
| The same, with a quarter | 8.96, 20.5 | 4.16, 9.98 |
| `forged-junk`, with one core | 0.68, 1.47 | 0.49, 0.90 |
| `junk-datagrams`, with one core | 1.02 | **1.22** |

The last row got worse. Reading that flood alone takes 80% of the simulated core, and offers take the rest. With the new client and separate buffers it was 1.14. Without a limit on the processor it stays 0.26.

With the new client, `ten-times-the-clients` went from 55 s and 37 requests to 9.2 s and 3.2.

**The pool's debt.** When deltas grew by 108 bytes, `a_herd_is_served_through_floods` failed with 0.36 s against 0.3. Logging each refusal showed the unproved pool in its side line, with a fifth of the link in the common one where its share is a half.
It was charged for the idle link that it used, so it never got out of debt, and honest questions waited behind snapshots. Capping its debt just over its burst gave 0.30. Not charging it for bytes that nobody else wanted gave 0.29, and is what we do.
The test's forged flood moved by under 0.01. The price, reasoned, is that a forged flood which begins early now keeps its half of the link, as one timed to the wave always did.

**Streams.** After one 503, a client says that it will wait, and joins the same line. These have streams only, on the links of `ten-times-the-clients`.

| Clients | Without | With | With handshakes charged in full too |
|---|---|---|---|
| 5,000 | 0.88 | 0.78 | 0.78 |
| 8,400 | 32, and 18 requests | 4.4, and 2.2 | The same |
| 16,800 | Not run | **95% unfinished** | Stopped unfinished after minutes |

Charging in full gained nothing where it finished, and would let a flood of connections stop a cache, so the cap of a half stays. The last row still collapses: the links drop four times what they carry, and clients hedge
each slow connection with another. The likely cure is in the client. `streams` itself stays at 0.76.

## Ten times the peak, on real sockets

One core, with the examples `crowd` and `throng` as `bench/one_cache.py overload --seconds 8` runs them. The machine was very busy, so the peak was measured before and after each run, and the builds alternated.

| Cache | Peak a second | Offered | Served | Of its peak |
|---|---|---|---|---|
| Before, one run | 4,990 | 50,000 | 219 | 4% |
| The line, and cheaper agreements | 12,600 to 16,500 | 127,000 to 143,000 | 9,770, 8,660, 10,800 | 70%, 63%, 70% |
| And separate buffers | 11,200 to 17,000 | 150,000 | 11,810, 13,010, 12,550 | 88%, 105%, 74% |

I expected seven eighths from the line alone. But the kernel drops joins as often as questions. If a part `r` of all datagrams is read, `r` squared of the clients get a place, so serving 7% takes 3.7 offers for each delta.
A filter of thirteen steps now has the kernel sort joins and pulls into half of the sockets. The last build also has a cheaper way of waiting for the sockets, so the rows don't isolate the filter exactly.
The roofline is then the seven eighths, and the mean is 87%. Against the highest peak seen it is 73%. One run at 30,000 offered served 10,270: there every question is read and answered.
On loopback the sender pays for the kernel's receiving. With a network card, a cache of one core would pay that too.

## Clients of 0.4

`ten-times-the-clients`, simulated with a copy of 0.4's download beside the new one. The waits are those of each download.

| Clients of 0.4 | New: median, p99 | Old: median, p99 |
|---|---|---|
| None | 5.1, 9.2 | |
| A tenth | 6.4, 12.2 | 7.9, 16.3 |
| Half | 7.9, 9.8 | 12.5, 17.1, and 4 of 8,402 downloads failed |
| All | | 54, as before |

They get no place in a line of over 2 s, and turn to streams, whose class keeps its eighth. So they neither starve nor take the line, and needed no rule of their own. A lasting overload with such a mix wasn't run.

## Floods and lies

With everything, `range-flood` gives 0.26, 0.84 as before, and `forged-junk` 0.65, 1.30 against 0.70, 1.42. `shared-addresses`, shrunk four times, gives 0.50, 2.21 against 0.50, 2.00, with deltas that are 108 bytes longer.

10,000 knocks and joins a second from one range leave `range-calm` at 0.26, 0.83. Where the busiest cache is just full, as in the tests' herd, 2,000 a second cost some clients a round trip: 0.37 s, where I had expected under 0.3.
A knock can be forged, so its offer can't be charged to a range. A cache with `false-promises` costs its clients 1.36 s, twice what a silent one may.

## Wrong turns

- A cache that had just started held its own check of itself, which then passed for a client. Only questions for a delta are held now.
- A held question first drew an offer and later its reply, which is over three times its length. Now it must join.
- What the hold at the start gains wasn't measured: a simulated cache starts caught up.
