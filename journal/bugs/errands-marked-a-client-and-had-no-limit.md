# Errands marked a client, and had no limit

**Found by** models that read release 0.6.

| How it showed | Fix | Test |
|---|---|---|
| Each errand went to the client's stored directory guards, so a first hop or an impostor could know the client at another address | Errands go to servers that are drawn for that download | `errands_go_to_servers_that_are_drawn_anew` |
| A stranger could use up a relay's share at the servers | The example router gives each address an allowance, and the manual asks that of others | `a_stranger_uses_up_only_its_own_allowance_and_only_for_a_while`, `an_endless_errand_is_ended` |
| A replaced authority's address stayed a place for errands | Only each seat's present holder counts | `a_guard_runs_no_errand_to_an_authority_that_has_been_replaced` |
| Without key proofs, the example router never used its old key | It goes by the list | `without_key_proofs_the_old_key_answers_while_the_list_has_it` |

A client can't tell a proxy that runs errands from one that doesn't, until that has asked for one. Drawing anew for every proxy would show a fixed proxy's address to ever more caches. Refusing the first errand and beginning again would fail a connection at each waking. So the state folder remembers that the proxy has asked.

**Cost.** More servers see that somebody behind a guard is fetching. A routed client also draws anew for its first download after a start, since a slow clock may turn that into an errand. An impostor still learns which server is asked, which now says nothing of the client.
