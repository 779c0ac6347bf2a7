# A changed default silenced a large host

A model that tested release 0.6 found it, on real processes.

- **How it showed.** After one edit of `[defaults]`, a host of 2,000 relays on two cores answered neither probes nor `/health` for 18 to 22 s.
- **Cause.** It made a new thread and agent for each relay, in one loop, on the task that answers probes and under the lock that `/health` needs.
- **Fix.** A changed section is sent to its running agent, which keeps its port. The loop gives way after each relay, and holds the lock for one row.
- **Test.** `a_farewell_outlasts_renewals_and_reloads` shows that the agents stay. In one run of the tester's script on a development build, the longest silence was 0.3 s, and all 2,000 stayed `Running`.
- **Cost.** None.
