# Searching for lies

Twice one reading of the protocol found a lie that stops the list, after long clean runs of the simulator. Its liars did only
what someone had thought of, and its bytes were free. Both changed in 7c1ede8, and the search was aimed better up to 0e05575.

## The faults on real processes

`lanternway-lab run`, development build, on a busy machine. The lies are in efe90b0.

| Scenario | Protocol of 0.2 | Fixed (a50c6ae) |
|---|---|---|
| `padded-certificates` | 3 of 4 periods never published | 4 of 4 on time, signed within 1.13 s |
| `hang-up` | 2 of 3 never published | 3 of 3 on time, signed within 1.03 s |
| `throwaway-retirements` | Every authority turned down 45 honest uploads | None; the slowest receipt took 0.73 s |

The third passed against 0.2 at first. Two authorities heard of a peer's retirements before their own came, refused their own at
once, and kept their quotas. The flood now starts at one instant everywhere.

## Pricing work

| Option | Verdict |
|---|---|
| Time the code | A seed would no longer replay. Kept only as `search --timed` |
| Price each kind of message | Not built. It would charge for checks that the code skips, and need a new price with each message |
| **Count signatures, hashed bytes, allocated bytes and inputs** | Chosen. The allocator's counts also give each authority's memory |

The first prices were guesses, and charged 6.7 s for 8.3 to 9.0 s of real work. A least-squares fit over three scripts gave the
present ones. Two guesses were wrong: an allocation as such costs nothing measurable, and a hashed byte costs 11 ns and not 2,
probably because it is encoded first. Loops that neither hash nor allocate are still free. Under 0.2 the fetcher's tick was one,
and took most of a stalled run's real time.

## Editing any message

`serde_json::Value` would make a value of every byte, and a CBOR value can't be read back, since a signature is written flat and
read in rows. A small serializer of our own gives a tree that encodes to the same bytes, and needs no reader. The search learns
the names of messages and fields from what its liars hear, so `Told` was covered without a line being written for it.

## What it found in 0.2's protocol

Times are real, for one core of a loaded machine, with fast signatures. In the last run six searches ran at a time for about 8 minutes.

| Fault | Found | The reduced script |
|---|---|---|
| Hanging up | Yes, by every version of the search: 14 times, the quickest after 15 to 20 scripts and 3 to 5 s. In the last run, after 133 scripts and 23 s | Upload a few relays to all nine, and hang up. It is simpler than the written lie: the liar needs no certificate of its own |
| Votes name more than a round can fetch | Its kind, once, within 8 minutes. **Not the padding**, nor a certificate for each peer | An uploader keeps sending new relays to all nine while the liars stop reading. Honest peers sent each other 61 MB of certificates, and two missed the deadline |
| A stranger has honest uploads refused | Its kind, three times, after 32 to 253 s. **Not the retirements**, and not from one address | 2,400 to 3,400 newcomers at once, from 37 to 54 ranges |

Scripts written by hand from the same moves do reproduce the two that it missed (`lab/sim/scripts`), so the moves suffice and the
search is the limit. Padding needs three choices to come right at once, and using up a quota takes 8 s of real time a try.
The fixed protocol passes the last two rows' scripts.

## What made the search better

The first version played about 6 scripts a second on five cores, and its best scripts were mostly moves that did nothing.

- A script is given up at four times its parent's effort, so one heavy draw can't take a search's whole time.
- Time is shared among the kept scripts by their worth, and each new one is first tried without each of its moves.
- Each search has one goal, and favours a few kinds of message. Chasing a hundred readings at once got nowhere.
- Bytes of uploads during a round were a false trail: they are easy to raise and delay nothing. They now count apart.
- Any refusal of a listed relay's new key is a failure. The first rule, no receipt from anyone in 30 s, was not met even with
  quotas used up, since a batch of one still fits in what is left.

These changes were made with the three faults in mind, and each search's first script now gives the liars a batch of their own. So
the results above flatter it somewhat.

## An hour on the fixed protocol

Twenty searches played 39,752 scripts in 3,644 s, and two found a failure. In both, an uploader with no liar's help had a listed
relay's new key refused. The worst readings of the scripts that passed were these.

| Period | Cut to sixth signature | An honest upload | Memory at one authority |
|---|---|---|---|
| 60 s | 8.7 s | 1.0 s | 104 MB |
| 120 s | 11.1 s | 8.1 s | 40 MB |
| 300 s | 38.4 s | 0.6 s | 52 MB |
| 3,600 s | 40.9 s | 0.6 s | 27 MB |

Further searches asked whether it finds the known faults when they are put back.

| Code | Result |
|---|---|
| Only the fetcher's fix off | No failure in 30 minutes on 3 cores (9,060 scripts) |
| Only the quota's fix off | One refusal of a listed relay's key, after 1,496 s, of 7,535 scripts in all. It renews dates, and is not the retirements |
| The mutant `uploads-dont-spread` | It fails trivially, as votes name a descriptor twice. So it says nothing about the search |
| 0.2's protocol, for 35 more minutes on 3 cores | One missed period by hanging up (34 s), and three refusals by one uploader (181 to 424 s). Never the padding |

So a clean hour is weak evidence: the search misses faults that we know are there.

### The link was a queue that nobody had divided

On 7d51167 `revised-newcomers.toml` still failed. `full-link.toml` passed, but its honest upload took 8.1 s of the 10 allowed.
They have one cause. Ranges take turns in the origin's queue, but 48 full batches may be under way, and each goes twice to eight
peers. That is many seconds of a 10 Mbit/s link, which sends in order. Resends begin after 1.5 s and add to it.
My first guess, that the share of stamps had run out near the cut, was wrong. Both floods bite just after a document.

The fix is a *window*: 96 kB of descriptors in batches that await receipts, divided by address and range like the other limits.
The rest wait in the queue. A lower limit on batches was not tried, since it would also slow test networks and ignore sizes.
The window alone let a long queue hurry out many small batches, and a rig test's honest upload was then kept waiting.
So a queue that is held back doesn't count as a full batch.

| Script | Slowest honest upload | Refused for no quorum | Bytes outside rounds' own |
|---|---|---|---|
| `full-link`, without and with the window | 8.1 s, 0.9 s | 10,320, 0 | 115 MB, 19 MB |
| `revised-newcomers`, without and with it | Refused, 1.5 s | 7,074, 1 | 283 MB, 149 MB |

### That fault hid one in the round

With the window, `withheld-bulky-vote.toml` misses its deadline. Without it the script's flood defeats itself: 5,123 uploads get
receipts, against 7,831 with it, and so votes are shorter. The same script with `pace_ms` at 10 or 20 fails on 7d51167, which has no window.
It is kept as `open/paced-bulky-vote.toml`. With the window that variant passes, and an earlier form of the window passed the original.
So the round is at the edge under this load, and timing decides which script fails.

In the trace the follower whose link is full of junk is still fetching votes when both honest views end, and never prepares.
Only five do, and three bad leaders come next. The follower asks again each second and is sent the same vote again, and two leaders
send it the same one. Sending each vote only once is the first thing to try. The window can't be merged until this round is on time.

The lesson is to check that a script's load arrives. A worst case whose uploads are refused is not the worst case.
