# Forged conflicts let an old upload win

A model that tested release 0.6 found it, on real processes.

- **How it showed.** Whoever was on the connection answered with 409 and a revision an hour ahead, kept what the agent signed next, and posted that after a later command's receipt.
- **Cause.** The agent believed unsigned figures up to two hours ahead.
- **Fix.** It believes them only within the margin of its start, for which it waits before it signs. Anything higher must be in a list.
- **Test.** `conflicts_are_believed_for_a_margin_and_beyond_that_with_a_list`.
- **Cost.** A true conflict with a revision that is ahead and unlisted lasts until the next list.
