# Past a future revision, an upload without a receipt displaced a later one

The manual of release 0.6 named it as a limit, and a model that read it listed it as a bug.

- **How it showed.** After a revocation, two folders both counted on from the listed revision, so the later command could sign the lower one.
- **Cause.** The time orders nothing once a key's revisions are ahead of it.
- **Fix.** Such a command uploads twice; see [the design](../design/one-agent-is-one-command.md).
- **Test.** `past_a_future_revision_a_command_outranks_all_that_an_earlier_one_has_signed`.
- **Cost.** Each such command takes two uploads and 65 revisions, so a revoking key lasts for about 1,000 starts. A command from another folder waits for the list that shows the last one.
