# A silent authority kept a relay `Running` with a replaced onion key

Found by a model that tested the fixes on real processes.

## How it showed

A budget refused six relays' new onion keys, and one authority was paused. At periods of 4, 8 and 16 s, some of them stayed `Running` with the old key. So did a relay whose agent was
[restarted at each document](a-restart-gave-running-back-to-an-old-key.md), and twelve that all replaced their keys at once kept the flag for three more lists.

## Cause

One probe answered two questions: whether the identity is at the address, which an upload needs, and whether clients can use the entry. The agent could deny the second only by silence. So it had to
answer during each upload, which a silent authority stretched to 15 s. It had to count documents first, or an outage would cost its uptime, and a restart lost the count. And when many fell silent, authorities doubted their own networks.

## Fix

A probe names the listed onion key. An agent that has another signs that it disowns this one. The authority admits its upload and counts its uptime as before, and votes against `Running` if the entry would have that very key.
So a key that is replaced in the ordinary way costs nothing: its upload is certified within a second, and the vote is on that.

The agent needs no document, count or stored state, and those rules are gone. Nothing is doubted, since a signature can't come from an authority's own outage.

## What was ruled out

- Storing the count fails on a full or new disk, and an agent that sees no documents never counts.
- Withholding once so many have refused that no receipt can come only narrows the window. With four reject lists the upload's own probes pass.
- A reply that names the agent's present key would fail every relay that replaced its key between a probe and the vote.

## Cost

A relay whose new key has no receipt at the cut can lose `Running` at once, where it had two documents of patience. It no longer loses its uptime. Authorities of release 0.3 name no key, and vote as they did.

## Test

`it_disowns_a_replaced_onion_key_at_every_moment_whatever_the_authorities_say`, `an_agent_that_restarts_at_each_document_stops_answering_for_a_replaced_onion_key`,
`an_agent_that_has_replaced_the_listed_onion_key_is_admitted_and_disowns_it` and `relays_that_all_disown_their_onion_keys_lose_running_at_once_and_keep_their_uptime`. The tester's script passed, and was removed.
