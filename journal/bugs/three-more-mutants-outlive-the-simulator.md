# Three more mutants outlive the simulator, and one model has outgrown the machine

Found by a model that ran every check before release 0.4. Both are open, and neither is a fault of the product.

## How it showed

`prove.py mutants` caught all but `certificates-never-expire`, `newcomer-does-not-wait` and `pledge-on-data-disk`. Release 0.3's simulator caught those three.

The model of a hand-over at nine seats had taken 100 GB after 70 minutes, and was stopped. It had found no counter-example.

## Cause

Neither was traced. My guess is that later rules back the three up, so that breaking one alone breaks no promise on these seeds. A newcomer now needs six peers, for one. The model has gained pledges after a vote.

## What was done

With all three edits at once, 19 tests of single rules fail. Among them are `a_certificate_proves_an_upload_for_twelve_documents`, `a_newcomer_catches_up_once_it_is_seated_and_waits_for_slow_clocks`
and `a_rehearsals_second_pledge_does_not_keep_it_out_of_the_next_committee`. So the rules are still guarded, and the mutants stay in the list, where they fail that step.

I tried the model with one period in place of two. It then never reaches its goal, so it shows nothing. The case stays, and now comes last, so that the others get their verdicts.
