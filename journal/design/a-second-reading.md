# A second reading

The [first reading](what-counts-as-spread.md) found lies that stopped a period, so the rules for the round and for uploads were read once more.
Nothing here was run on real processes.

An honest vote is light only because two counts agree. An authority stamps 24 kB a second from each of two liars, and each of its peers tells on 48 kB a second
from it. The rates are equal, with 96 kB to spare, so the reading looked for anything that one count charges and the other doesn't.

## Where the counts differed

**What a document left unlisted.** Peers charge for it again when it is told anew, and the stamper didn't. Liars filled their shares at one authority for three
periods, and as leaders kept its vote out of the first two documents. Then they fell silent. `lab/sim/scripts/long/piled-stamps.toml` had no document for
the third of them, after 96 MB had passed among the honest authorities in rounds. With the stamper charging again too, that is 1.6 MB, and no sixth signature is later than 1.1 s.
The search had not found this, as its scripts last two rounds at most.

The other way to make the counts agree was for peers not to charge again. Then a vote could grow by 2,000 newcomers for each of twelve documents, and be heavy for that.

**Shares given back.** The stamper gave a share back once all nine held an upload, even if they held it because they had fetched it and charged for it.
Letting peers give back too fails, since a liar can tell the stamper that it holds an upload and not tell them. Now nothing that was served is given back.

**Certificates in pieces.** Each answer drew a request for as many more uploads, and each request ended in the middle of a certificate. The pieces grew ever smaller,
and each was charged for its acceptances. Of 4,000 uploads in batches of 63, which take 676 kB, a share of 1,008 kB told on 1,851. Batches of 64 hid the fault,
as they divide the window. Asking for more only when half have come still charges too much, so the piece after each cut also goes without its acceptances' price.

The last two are shown by tests of single rules. One heavy vote is enough to be late, by this argument: with six honest authorities its leaders wait until
5 s after the cut and then a grace, while a follower that has the liars' votes ends the second view at about 5.3 s. Three bad leaders then take until 16 s.

## Uploads that say what is listed

They take no share, and the quota counts a descriptor once, though it can be certified under 49 dates. One relay's 10,240 descriptors were stamped 501,760 times,
from 83 MB, with no wait. All went into the answer to a peer that catches up, and no peer reads more than 500,000. That would last until the next document, which might
need that peer. The answer now has only what no other upload of the relay stands in for, and an origin has at most its quota stored.

## Still open

| What | Measured in the protocol's rig | A way to close it |
|---|---|---|
| A restart forgets the shares | One origin had 1,242 uploads stamped, and 1,241 more after a restart. The next vote named all | Store each origin's lots with its stamps. What a liar gives during catching up needs a share too |
| Catching up asks in order of digest, so nearly each upload comes in a certificate of its own | 8,000 uploads in 1.35 MB of certificates took 26 MB and 24 s from one peer at 10 Mbit/s | Answer and ask in order of certificate. A vote's missing uploads are asked for in the same poor order |
| Two liars tell of the same 256 uploads in turn. Each answers with new certificates, and tells anew of nothing before it is charged | 17 MB stored in 10 s. A document now drops the copies, which were kept for twelve | Keep one certificate of an upload for each supplier |

These were reasoned out and not played:

- What is stamped during a long round adds to a full share that the document leaves unlisted. After a round of 7 s, that vote stays heavy for about 5 s in each
  later round, until it is merged. Taking heavy votes half a view sooner would save the second view whenever a vote is only a little heavy.
- Two liars can set off 8 Mbit/s of spreading, and their junk can take half of a link. Followers may then lack what a leader has told of.
- Some 75 wide ranges, one after another, may use up an origin's share while an authority is down. 64 addresses at once did not keep an honest relay waiting.
