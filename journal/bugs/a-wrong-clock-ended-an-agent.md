# A wrong clock ended an agent

A model that reviewed release 0.6 found it, and ran the case of the slow clock.

- **How it showed.** With a clock a year slow, the agent refused its good signing key and exited. A key that was made by a wrong clock replaced a good one. An unreadable `descriptor` during a renewal ended the agent too.
- **Cause.** Keys were judged by the machine's clock, and every error ended the agent.
- **Fix.** Keys are judged by the time that the authorities told. The agent uses the best of the folder's key, the one in use, a saved copy of the last good one, and the identity key. It asks to take the identity key offline only once the signing key has been found good.
- **Test.** `a_renewal_that_goes_wrong_costs_a_relay_neither_its_use_nor_its_family`.
- **Cost.** The folder has one more secret file. Without an answer from the authorities, `--once` names an expired key only after its time limit.
