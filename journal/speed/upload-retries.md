# Retries must cost the peers nothing

## The problem

The history checker's runs met a machine whose disk and processors stalled for some seconds. Safety
held, but three to five periods in a row got no document, including periods after the stall. Upload
traffic from one authority to its peers grew from 1.3 MB a period to 13, 22 and 33 MB, with only 500
uploads a period.

A relay asks another authority after 2 s. Each request made a batch of its own, with nine acceptances,
a certificate and nine stamps, and each unanswered batch was sent again every 1.5 s. Once receipts
took longer than 2 s, the work offered was many times the work that had been too much.

The simulator had run 875,000 periods without finding this, because in it work takes no time.

## The wrong guess

I had expected batches to grow by themselves under load, as uploads queue up behind a busy thread.
That happens when the origin is slow. When its *peers* are slow, the origin is idle, and makes a
batch of one every 20 ms.

## What was done (c40ab39)

- A repeat joins the attempt under way, or is given the receipt already made. This replaced a limit of
  8 receipts a descriptor, which had been there to stop replays from using up the quota.
- The pause between batches that aren't full is 20 ms times the number under way, and at most 48 of a
  kind are under way. A fixed small window was the alternative, not built, since a batch with one unreachable
  newcomer stays open for 10 s, and a few of those would stop everyone else.
- Resends double their interval, and a certificate that is already held is not verified again.

## Uploads during a round

With that fixed, 3,000 waiting relays released 1.3 s before the cut still made a 16 s period miss its
4 s deadline by 0.5 to 2 s: each step of the round waited 0.3 to 1.5 s behind batches. Stopping
uploads for the round, which was not built, would add its whole length to some receipts, and with three bad leaders that is
8 s. Instead the window narrows from 48 batches to 3 (6c75a97) until the document is published or the deadline
passes, which an ordinary period's uploads never fill.
