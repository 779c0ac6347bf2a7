# A renewal undid a farewell

A model that tested release 0.6 found it, on real processes.

- **How it showed.** One relay of a running host had left. `relay-keys renew` for all of them brought it back.
- **Cause.** Each new key, family certificate or changed section made a new agent, which knew nothing of the farewell.
- **Fix.** One agent lasts as long as its relay's section, and watches its key and description. Its uploads also rank below any later farewell that no list shows yet; see [the design](../design/one-agent-is-one-command.md).
- **Test.** `a_farewell_outlasts_renewals_and_reloads` and `no_change_or_renewal_of_a_running_agent_outranks_a_later_farewell`.
- **Cost.** A plain renewal no longer uploads anything, so the folder's receipt may be by an earlier key.
