# An address edited in the network file was ignored after a hand-over

**Found by** a model that tested the operator's tools on real processes. A founder had once moved by a hand-over. All nine later edited its peer address in the network file, as the manual allows, and all
went on dialling the old one.

**Cause.** A hand-over replaces the whole member, and nothing in the file says whether its line is older or newer.

**Fix.** Peers dial both addresses of such a founder in turn. Links are authenticated, so the wrong one costs only a try. Clients go by the documents, so its URL still changes only by another hand-over,
and the manual says so.

The same place had a sibling, which a model that reviewed the round had noted. With two hand-overs of one seat lined up, the first newcomer got no links, since only the signing and the newest committee were peers.
The search then stopped a network that way, because it and the simulator each had a copy of the old rule. All three now call `Trust::members_to_link`.

**Tests.** `a_founder_is_dialled_at_the_network_files_address_too_after_a_handover_moved_it`, `the_first_of_two_newcomers_to_one_seat_is_a_peer`, and
`a_newcomer_keeps_its_links_when_its_seat_is_at_once_to_be_handed_on`.

**Cost.** While such a founder is down, its first address is dialled too.
