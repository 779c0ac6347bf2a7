# A rehearsal's pledges stopped the real network

**Found by** a model that tested the operator's tools. The founders rehearsed a hand-over, and kept their key folders for the real network. At the rehearsed period all nine stopped voting, and nothing named the files.

**Cause.** A pledge was obeyed though its hand-over didn't verify.

**Fix.** As each epoch begins, an authority checks the stored records of the next hand-over against the committee. It ignores those of another network, and its log names the files. It doesn't delete them,
since the network file may be what is wrong. This first fix missed [a second pledge](a-rehearsals-second-pledge.md).

Refusing to start was proposed. A later epoch's records can't be checked at the start, so the same refusal could have come days later.

**Test.** `a_pledge_from_another_network_binds_nothing_and_is_named`.

**Cost.** None.
