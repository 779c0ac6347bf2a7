# A voiding that was rolled out or undone misordered commands

One model found the roll-out on release 0.6, and another showed the undoing. Both ran real processes.

- **How it showed.** With five of nine restarted, a held upload displaced a later acknowledged farewell in four runs of four. So did one that was signed before a voiding was undone.
- **Cause.** Each authority took the lead of revisions from its own network file, and the agent compared their answers without it.
- **Fix.** An agent takes only a lead that five tell. From merge version 8 the list remembers each voiding, and authorities tell the lead by that. See [the design](../design/one-agent-is-one-command.md#the-lead-of-a-voiding).
- **Test.** `only_a_lead_that_five_tell_is_taken` and `the_lead_of_revisions_rises_with_the_first_list_that_names_a_voiding_and_never_falls`.
- **Cost.** One line of the annex for each voiding. Before merge version 8, nothing is signed during a roll-out unless five of the authorities that answer have the same file.
