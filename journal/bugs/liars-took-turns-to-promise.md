# Liars took turns to hold a client

**Found by** models that [tried pairs of lies](waits-of-downloads-that-stay.md), with 15 of 16 caches lying. Times are virtual.

| Client | Cause | After 12 s, now |
|---|---|---|
| Has no datagrams, and waited 46 s | Each broken promise led to one new source, whose promise was believed for 9 s | Once two sources have broken promises of a short update, it goes on asking others |
| Is new, and waited 44 s | Eight hinted caches each had a fresh try, while an honest fallback that had offered the list was asked for nothing | Each hinted cache answers for the lateness of all of them |

**Cost.** In an overload that outlasts 12 s, such clients turn to fallbacks sooner, within their budget of requests.

**Tried.** The first rule from the start, and for long updates too, showed healthy clients to too many caches. Counting only sources that were given up changed nothing. Asking each fallback for one block cost clients in an honest queue more places.

**Tests.** `false_promises_hold_a_client_without_datagrams_for_under_half_a_minute` and `tricklers_among_false_promises_hold_a_cold_client_for_under_half_a_minute`, which both failed before.

## Needless streams on a slow link

A new client asked six ranges on streams where caches had a queue of 500 ms. On its slow link their handshakes overtook the answers to its pulls, and a cache that hadn't told its queue was taken to have none. Now no stream goes to a cache while its first pull is unanswered and not late. That leaves one: `handshakes_that_overtake_the_answers_to_pulls_cost_no_streams`.
It goes to the source of the outline, and looks to be the check on whether the hinted caches trickle, so I kept it. `a_queue_of_half_a_second_costs_no_stream` is still expected to fail.
