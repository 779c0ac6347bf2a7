# Asking for votes filled thin ports

Found when `ports_that_are_too_thin_for_a_text_are_still_judged` failed in CI. No release had it.

**How it showed.** In `scenarios/thin-ports.toml` lists were signed as fast as ever, but served up to 2.9 s after the cut, where release 0.6 took 0.1 to 0.4 s. It failed in eight runs of eight.

**Cause.** Each authority asked each peer for the votes of a history of 49 lists that nobody had, without a pause, and began just as each new list was spreading. With that fetching switched off, four runs of four passed.

| Option | Runs that passed | From the cut until all serve |
|---|---|---|
| Begin at the top of the period, and pause a sixteenth of a period after a miss | 2 of 8 | 0.3 to 1.7 s |
| **Begin at the top, and pause 10 s** | 18 of 18 | 0.13 to 0.44 s |

A link's capacity is in seconds and not in periods, so the pause is too. Lists that were never asked for go first, so that missed ones hold up none.

**Cost.** A history of 168 lists without votes takes half an hour to ask about once. In two of the 18 runs a cache took 2.2 s to get a list, which wasn't traced.

**Tests.** That scenario, and `nothing_is_fetched_from_just_before_a_cut_until_that_rounds_list_is_out_and_in_use`.
