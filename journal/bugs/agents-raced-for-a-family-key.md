# Agents raced to make a family's key

A model that tested the agent suspected it from the code, and a test showed it.

Agents that started together each found the `--family-key` missing, and all but one exited with "a secret is never overwritten". One that loses the race now reads the winner's key.

The test is `all_that_make_a_missing_key_at_once_get_the_same`.
