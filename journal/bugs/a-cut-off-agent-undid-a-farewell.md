# An agent that was cut off undid a farewell

A model that tested release 0.6 found it, on real processes.

- **How it showed.** The operator ran `--leave` elsewhere while the host was unreachable. The link came back after the entry was dropped, and the agent listed the relay again.
- **Cause.** It took a missing entry for a lost upload, and ignored the annex's `left` line.
- **Fix.** It stands down if that line has a revision that is not its own. It does so too if it missed so many lists that a farewell could have come, gone and been forgotten. An agent that was cut off before its first receipt goes by the time of its start.
- **Test.** `a_relay_returns_after_an_outage_only_if_it_cannot_have_left` and `an_agent_that_was_cut_off_from_its_start_yields_to_a_farewell_since`.
- **Cost.** A relay that never left needs a restart if it was cut off for longer than the annex remembers. On merge version 6, which remembers nothing, that is any outage that gets it dropped unseen.
