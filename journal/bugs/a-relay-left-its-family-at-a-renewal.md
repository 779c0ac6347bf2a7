# A relay left its family at a renewal

A model that tested release 0.6 found it, on real processes.

- **How it showed.** `renew` was run without `--family-key`, and its output replaced the folder's files. After a restart the relay was listed without a family, and `/health` gave 200.
- **Cause.** A start took a missing certificate for a wish to leave.
- **Fix.** The last descriptor holds the family's consent, so the agent goes on with that and reports the missing file. `renew` keeps a copy of the certificate offline, and repeats it.
- **A fault of the first fix.** A tester, a model, removed both renewed files for a moment, and the running agent dropped its family, since it asked the disk whether the keys were offline. A running relay now leaves its family only when its section's `family_key` goes.
- **Test.** `a_renewal_that_goes_wrong_costs_a_relay_neither_its_use_nor_its_family` and `a_renewal_without_the_family_key_leaves_no_relay_without_its_family`.
- **Cost.** To take a relay with offline keys out of its family, its operator must delete three files.
