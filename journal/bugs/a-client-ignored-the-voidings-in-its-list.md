# A client ignored the voidings in its own list

**Found by** a model that read release 0.6.

**How it showed.** An app with a network file from before a voiding took a void list once its period came, though each true list until then had a signed `voided` line.

**Cause.** Only the network file was asked whether a period is void.

**Fix.** `Trust::learn` keeps those lines, and `Trust::is_void` asks both. A list whose keys have lapsed has no say, since whoever found them could otherwise void the future. A list that was set aside is checked again when it is taken.

**Test.** `a_list_that_the_clients_own_calls_void_is_refused_whatever_the_network_file_says`.

The first fix carried a run on through later lists that lacked it. A model that tested it found that the runbook's undoing of a voiding then cost all its periods. Now the newest list decides, and a list that builds on it, or is too high to be from before the voiding, is taken.

**Cost.** If a voiding is undone, a client that saw it and then slept into its periods may have no list until those are over.
