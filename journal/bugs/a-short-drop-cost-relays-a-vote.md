# A short drop of an authority's link cost live relays its vote

A model found it by reading.

## How it showed

Up to seven live relays that failed both tries during the drop were voted down.

## Cause

Only eight new failures made an outage. A witness was asked only for relays that had been excused before.

## Fix

Every second try after a failure that isn't a refusal has witnesses. If they fail too, the silence is the authority's own, however few fail in it. There are now two: the last relay to answer, and an earlier one by lot. The last alone is the same neighbour in every sweep, and could have kept a dead relay `Running` by failing on purpose. No test pins the lot.

The cost is up to two more probes for each relay that begins to fail. A relay that dies together with both witnesses gets an abstention for one more sweep, or for two and a half if nobody else answers.

## Tests

`a_drop_that_meets_one_relay_is_told_from_its_death` and `a_drop_of_its_own_link_in_which_few_relays_fail_costs_them_nothing` both failed first.
