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
