# Floods kept out listed relays' keys, moves and retirements

Models that reviewed uploads and the project's records found it.

Floods from 25 to 150 ranges got a listed relay's move, new key or retirement refused, since every limit was divided by the sender's address.

Those uploads are now divided by key. A retirement, and a change that the entry's allowance pays for, go before all others, once for each key between two documents. Each listed key has a probe of its own,
among 128 that are divided by the ranges in which the keys are listed. Only a good signature takes that place. The agent sends a retirement without its policy.

The tests are `a_flood_of_150_ranges_keeps_out_no_long_retirement`, `a_listed_relay_can_move_while_25_ranges_post_silent_newcomers` and `a_listed_key_has_one_probe_of_its_own_which_only_its_signature_takes`.
A prober now asks up to 512 relays at once for each origin, and not 384.

A search had found a new key refused beside 43 ranges. That script, `lab/sim/scripts/long/flood-of-new-keys.toml`, now passes, and the slowest honest upload in it takes 4.5 s.
Its flood is itself of listed relays' new keys, and which of these changes mended it was not traced. The run of `two-floods.toml` with 128 ranges was not repeated, since a script has at most 64.

Unlisted keys remain open to floods, since nothing tells those from a crowd. They [have since been made dearer](small-floods-kept-out-new-relays.md). Ending the heaviest range's oldest probe would raise the price, but a peer's probe can't be called back.
