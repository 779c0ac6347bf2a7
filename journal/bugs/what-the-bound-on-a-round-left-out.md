# What the bound on a round left out

Models that reviewed the project's records listed these as suspected or unplayed. All times are simulated, from the cut until the last of six serves, at 8,000 relays. The deadline is 15 s.

## Cases that are on time

| Case | Result | Test |
|---|---|---|
| Followers ask an honest leader for a thousand uploads of each liar's vote, under junk | 4.1 s. The steps and the document take another lane | `fetching_the_uploads_of_liars_votes_from_an_honest_leader_costs_no_deadline` |
| Three bad leaders, slow clocks, an overdue hand-over and a reset, all at once | 12.8 s | `the_worst_round_is_on_time_with_an_overdue_hand_over_and_a_reset_during_the_votes` |
| The document's one holder has its connections reset | On time | `a_document_whose_one_holder_has_its_connections_reset_is_on_time` |
| Strangers post 18,000 new relays in the founding, and one authority holds the document | On time | `a_flood_of_new_relays_in_the_founding_is_on_time_though_one_authority_holds_the_document` |

These are single plays, and no proof. A hidden parent wasn't added to them, and a larger flood still has no limit. A reset does make a [change of megabytes](five-fetched-what-they-could-have-merged.md) late.

## Starved processors

Two timers were tried, with all nine connected, every sync at 1.5 s and every processor slowed. The first starts the view only 3 s after the cut, which stands for the moment when the vote has left. The second lengthens a view by twice the authority's own longest merge.

| Times slower | As it is | Once the vote has left | By the merge |
|---|---|---|---|
| 121 | 11.7 | 11.7 | 11.1 |
| 161 | 14.9 | 14.9 | 14.2 |
| 201 | Late | Late | Late |

A lost view costs little, since the next leader reuses the merge. What is late is the work itself, so neither was kept. With a shorter wait of 1.5 s, the first also cost up to a second when the first leader was down.
`slow_disks_and_a_three_hundredth_of_a_processor_cost_no_deadline` is expected to fail.

## Three arguments that were checked

- A thief at its victim's address: the proof stands. Two quorums of six share three seats, and here all three are bad.
- A revocation that a snapshot lets be passed over: the proof showed only that the split can't heal. It now also says why it can't be prevented.
- A committee that is divided between two hand-overs: this is no impossibility, and still needs a second agreement. Its worse form had no test. `they_go_on_publishing_if_the_liars_confirm_one_and_then_revoke_those_keys` plays it, and publication does stop.

## The simulator's excuse for thin links

It excused every refusal in any run with a thin line. It now excuses [only what such a line explains](../../lab/simulator.md#checks). My first rule also asked for a burst, and three seeds failed it, since a round alone takes those lines. It now catches origins that go on giving way between rounds. The old excuse had also hidden that a burst can pass a relay's limit of revisions.
