# Names of uploads filled a thin link for the whole round

**Found by** a model that attacked the proven limits of release 0.6, which called this a choice.

**How it showed.** After 7,000 uploads, a round that needed an authority on a link of 250 kbit/s made no list for anybody.

**Cause.** Each peer tells each other the name of every upload that it stamps, on the round's lane. Those 1.5 MB were ahead of the proposal and the vouches, which are all that the thin one needs to prepare and sign.

**Fix.** On a thin link, names keep to the window and let every other message pass. Once they have waited for 3 s, they also wait while the round's messages flow, for at most 15 s. Without that end, a round that does need the peer to hold its votes could never finish.

These are simulated seconds from the cut until the last authority on a sound link serves, at 8,000 relays and with three crashed before the cut. The deadline is 15 s.

| Thin links | 100 kbit/s, 7,000 uploads | 250 kbit/s, 7,000 uploads | 500 kbit/s, 3,000 uploads |
|---|---|---|---|
| One | 6.3 | 5.3 | 5.9 |
| Two | 6.0 | 5.4 | 5.8 |

At 500 kbit/s the thin ones serve by 9.7 s too. Letting messages pass was not enough by itself: names still took most of the link, and four views failed. With two thin links it also took [the longer view](a-good-leader-was-left-on-thin-links.md).
The tests cut the three off in place of crashing them. The simulator then goes on delivering what those had queued, which takes two thirds of the link, and at 100 kbit/s the list is still late for all.

**Tests.** `one_on_a_thin_link_delays_only_itself_after_nearly_every_relay_has_uploaded`, `so_do_two`, and two in `link/outbox/tests.rs`. The first replaces a test that was expected to fail, and that demanded the list of the thin one too.

**Cost.** A peer that is far behind catches up some seconds later.
