# Three small faults of apps

**Found by** a model that tested release 0.6.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `setDormant(false)` made no try when the network was back | It ended only the part of the pause that grows with an outage | It ends the pause, and the back-off | `saying_that_the_network_is_back_ends_the_pause_of_a_client_that_is_awake` |
| With a wrong clock, `path` said only that the list had expired | The last download's error was only in the status | Each call that needs a list adds it | `test_a_call_without_a_list_says_why_the_last_download_failed` |
| Python's `list_after(timeout=0)` timed out on a list in use | It looked before its task had begun | It reads the status first | `test_a_list_in_use_needs_no_wait` |

**Cost.** An app that calls `setDormant(false)` often, while it lacks a list, asks as often.
