# What a stranger chooses, in pulls and offers

A second reading of the public port, pulls and the download asked one question of each number: who chose it, and who else
relies on it? Each fault below was shown by a test that failed before the fix, unless it says otherwise.

## The first source defined an offer for all

Sources that describe nearly the same update share an offer, and the offer kept the first one's words.

- A guard that gave 995 bytes for a delta of 2,000 made each honest reply "more than twice what was told". All were blamed,
  and the download ended with no list. It worked on any delta under 2,046 bytes, which is a usual one. The bound now includes the leeway.
- A guard that gave a delta's true outline as a snapshot's had the honest guards asked for the wrong body, with the same end.
  What an outline is *of* is now part of an offer's identity.

The scripted liars had all lied by more, or by other bytes. None told a lie close enough to be taken for the truth.

## A pull kept its place for ever

A stream's place in the queue ends with its body, but a pull can ask again under new numbers. With 64 overlapping runs it also
passed for one long download, whose own bytes don't count against its range. One address then held the front of the queue, and
an honest snapshot didn't arrive in 30 s. Refusing overlaps was the other option. It leaves the renumbering, so a pull instead
weighs at most its body, and goes to the back after two bodies' worth.

## The asker chose the padding, and the server kept a copy of each

Only the last padded copy was shared. 2,000 pulls from one address that alternated two lags took a test server from 17 to 98 MB,
with bodies of about 40 kB; the table allows 16,384 pulls. Keeping a copy for each length would still allow 168 for each of 168
deltas. Now the zeros are only counted (11 to 17 MB in the same run), and a new padding hashes only the blocks that differ.

## Smaller ones

- A server could refuse and take that back in the next datagram. By reading, that won it the same blocks for two minutes, and
  each refusal added a fault to the report. It is now not heard until more is wanted of it.
- An outline could have one block of 96 MiB, which was set aside on its first byte. Only the block length of the format is taken.
- A delta offered without a token made a subtraction overflow.
- A pull that had been replaced or evicted lived on outside the table that bounds pulls. It now ends at once. This has no test.

## The authority's pages

One address could use up an allowance. A bucket for each range, at a quarter of the rate, would fall to four ranges and would
slow an operator's lone script. So an asker's recent spending is added to everyone's before the comparison: the heaviest is
refused first, and one asker can still have all that is idle. The check is repeated when the work starts, since 60 costly
requests that were admitted together would otherwise be paid for by everyone.
