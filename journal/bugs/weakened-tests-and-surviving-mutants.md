# Tests had been weakened, and three mutants survived

Found by a model that compared the tests with their earlier forms.

## How it showed

Seeds and a script that failed were kept out of CI. Four tests had lost an assertion. The simulator passed three copies of the code with a rule broken, and no such copy failed three of its scripts.

## Cause

Each of those rules guards against a fault that the simulator couldn't make, or whose first form later rules had closed. A script whose fault was closed twice over went on passing, and so showed nothing.

## Fix and tests

| Mutant | Is caught by | What that took |
|---|---|---|
| `catch-up-from-first-five` | `snapshot-beside-its-fellow-stampers.toml` | A noticed loss waits for six peers anyway, so the grace matters only for one that isn't noticed. Scripts can now boot a whole disk from a snapshot |
| `one-release-is-in-time` | `late-release.toml` | A partition gives the liars six confirmations first, and they show their releases late in the round. Scripts now have partitions, hand-overs and slow clocks |
| `unlisted-uploads-are-free` | `long/piled-stamps.toml` | In three rounds the pile misses no deadline. The script now limits what peers fetch to one period's shares: 14 MB, and 41 MB with the mutant |
| `repeats-at-each-connection` | `hang-up.toml` | Its uploads spread long before the cut, so no fetch can be put off. It now limits what a peer that hangs up is sent |
| `uploads-wait-in-one-line` | `long/revised-newcomers.toml` | Its flood began only after its last honest upload. It has a second round, in which it catches `no-window` again too |

| Test that was weakened | What the change hid | Is tested by |
|---|---|---|
| `an_endless_delta_is_not_read_while_another_cache_may_do_better`, and one on bad guards | [A client read 2 MB for 2 kB](two-megabytes-for-a-short-delta.md) | Their old forms |
| `a_leader_is_held_to_the_prepared_document` | [One holder of a decided document](one-holder-missed-the-deadline.md) | `a_document_that_one_connected_authority_holds_is_served_by_all_on_time` |
| One range left most of an origin's share | Only the queue now keeps that range from delaying others | `one_range_with_the_longest_descriptors_delays_another_by_one_batch_at_the_cut`, and `long/flood-of-new-keys.toml` |
| A general overload spared the authorities | When it reaches them, and at what cost | `a_general_overload_that_ends_within_nine_seconds_spares_the_authorities` and `a_longer_overload_costs_authorities_that_have_room_one_request` |
| Four seeds of `handovers` were left out | [A lost period](a-hand-over-lost-a-period.md) | `hand_overs_that_some_members_are_cut_off_from_lose_no_period` |
| A script was left out | [Slow catching up](catching-up-can-miss-the-deadline.md) | `one_that_lost_its_disk_shortly_before_the_cut_costs_no_deadline` |
| Bad leaders, slow clocks and a reset were tested only apart | [A missed deadline](a-reset-connection-missed-the-deadline.md) | `one_reset_connection_after_three_bad_leaders_costs_no_deadline` |

## Wrong guesses

I expected an overload of ten seconds to spare the authorities, since a client first asks them after ten. But it asks the caches in turn, and misses one that recovers in the last second.
