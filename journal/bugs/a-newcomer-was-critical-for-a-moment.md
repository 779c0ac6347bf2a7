# A hand-over's newcomer had a critical alert for 0.3 s

A tester, a model, found it by reading the newcomer's status ten times a second.

## Cause

A newcomer catches up as if it had lost its disk, and that is critical.

## Fix

Catching up with a seat that was handed over is a warning, while the authority has the current list. `/health` fails as before.

My first fix lowered the plain "catching up" of every start. Its unit test passed and the tester's script still failed, since the alert was another. It was undone.

## Test

`catching_up_is_not_critical_for_a_newcomer_with_the_current_list` was written with the second fix. The script failed before that, and passed twice after it.
