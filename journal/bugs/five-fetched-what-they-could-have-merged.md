# Five authorities fetched a long change that they could have merged

**Found by** a model that [reviewed the records](a-long-document-with-one-holder-is-late.md). Liars changed the list by megabytes and gave their votes to one connected authority. The other five served late.

**Cause.** The five held every upload, and lacked only two votes of 273 kB. They asked only the lying leader for those, and stopped at the decision.

**Fix.** A follower whose own merge is a change of over 800 kB asks each voucher for the votes as soon as it has prepared, and merges after the decision too. The last then serves after 14.3 s, in the simulator.
An earlier attempt had the same idea, and I don't know why it failed. A follower's own merge is the one measure of the change that liars can't falsify.

Limiting a period's change wasn't built. It needs a new merge version, and a budget that liars with thousands of relays could use up for everybody.

**Test.** `a_change_of_megabytes_that_one_connected_authority_holds_is_served_by_all_on_time` was expected to fail, and passes.

**Cost.** Up to one copy of each missing vote from each voucher, for such changes alone.

**What remains.** Only 0.7 s is left, so one more fault makes the five late. By reasoning, so do liars' votes that name many uploads which only the holder has. In two scripts for that the five were on time, since they never had to fetch the document.

## The votes as differences

The time went into two votes of 273 kB on one connection, which junk holds to 100 kB/s. Nearly all of that names uploads which the asker's own vote names too. So a fetched vote now goes first as a bit for each upload of the asker's vote, with the rest in full (`VoteDifference`, peer version 8). The whole vote still follows, since the state machine doesn't know whether the peer reads differences.

These are simulated seconds until the last serves, on three seeds. The deadline is 15.

| | Before | With differences |
|---|---|---|
| No reset | 13.9, 14.0, 14.2 | 11.5 to 11.6 |
| The holder's connections are reset | All three late | 11.5 to 11.6 |

A follower also forgot the proposal when its view ended, and with it which votes to ask for. It now keeps the last one that it prepared on others' word.

**Wrong guess.** The first run showed no gain at all. The simulator's links spoke the oldest peer version, and dropped every new message.

**Tests.** `a_change_of_megabytes_whose_one_holder_has_its_connections_reset_is_on_time` was expected to fail. `a_vote_that_comes_in_a_later_view_saves_it_fetching_the_document_too` has the view, and two in `briefs.rs` the message.

**What still remains,** by reasoning: liars' votes can name megabytes of uploads that only the holder has. Those bytes must cross in any form. And a follower that the lying leader never sent its proposal doesn't know the votes, and fetches the document.

## How much it takes

The first of those has since been simulated. Each liar has its own relays' uploads certified, with policies of 160 ports, and gives them to two honest authorities, of which one is then cut off.

| The liars' uploads | Other uploads | The last serves after |
|---|---|---|
| 2,048 | None | 11.8 s |
| 5,000 | None | 14.3 s, or 14.7 s with a reset |
| 7,800 | None | 13.9 s |
| 3,000 | 7,000 new relays with such policies | Five are late |

So the liars' own uploads weren't enough in these runs. But they keep the five from merging, and those must then fetch everybody else's change too. `megabytes_of_uploads_that_liars_give_to_one_authority_cost_no_deadline` is the last row, and is expected to fail.
