# Small faults of the operators' tools

Models that tested or read release 0.6 found these.

| How it showed | Cause and fix | Test |
|---|---|---|
| A file of ids that a failed copy had emptied lifted all its sanctions in silence | An empty file was a good one. Its last ids now stay, with an alert, and a file with only a comment lifts them | `an_emptied_file_lifts_no_sanction_and_one_with_only_a_comment_does` |
| `monthly_traffic = "2.000 GB"` meant 2 GB | The point may mark thousands, so three digits after it are refused | The cache's test of amounts |
| An installed hand-over whose turn had gone to another raised no alert | Every file of a past epoch was taken for history. It is now compared with the list's | `a_handover_whose_turn_has_gone_to_another_is_reported` |
| If every entry was a [resting cache](caches-that-rested-together-stayed-listed.md), all kept `Running` for too long | Nobody answered, so each authority doubted its own network. A resting cache now replies with 410, which counts as a refusal does. We first counted any 404, but a server that isn't the relay sends that too, and two tests of a dropped link failed | `an_agent_that_declines_a_probe_has_refused_it` |
| Every command exited at once if it had inherited a stale variable from a test network | The program itself asked to end with its parent. The parent now asks, between the fork and the program, which takes one `unsafe` call | `up_runs_stops_and_resumes` |
| "Safe to reboot" claimed to miss only the last seconds, but also misses a link that has grown thin since the last round | An idle link shows nothing of its capacity. Pairs of packets wouldn't show a limit that allows bursts, and test loads on 72 links would leave the same gap between them. The advice now says so | `a_break_that_the_advice_misses_is_within_the_time_that_it_states` |
