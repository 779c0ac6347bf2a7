# A client ignored the voidings in its own list

**Found by** a model that read release 0.6.

**How it showed.** An app with a network file from before a voiding took a void list once its period came, though each true list until then had a signed `voided` line.

**Cause.** Only the network file was asked whether a period is void.

**Fix.** `Trust::learn` keeps those lines, and `Trust::is_void` asks both. A list whose keys have lapsed has no say, since whoever found them could otherwise void the future. A list that was set aside is checked again when it is taken.

**Test.** `a_list_that_the_clients_own_calls_void_is_refused_whatever_the_network_file_says`.

The first fix carried a run on through later lists that lacked it. A model that tested it found that the runbook's undoing of a voiding then cost all its periods. Now the newest list decides, and a list that builds on it, or is too high to be from before the voiding, is taken.

**Cost.** If a voiding is undone, a client that saw it and then slept into its periods may have no list until those are over.

**Later.** The bound on a void list's height counted all the periods of the run, as a batch's must. But a list rests on none from after its own period, so the bound now ends there. A true list exceeds it once the network has made a few lists between the voiding and its first period (`a_list_that_is_too_high_for_a_void_one_of_its_period_shows_the_voiding_undone`). Otherwise the two chains have the same heights, and `a_voiding_of_the_very_next_periods_is_seen_to_be_undone` is expected to fail. Servers' word could settle that case, but the rule exists because they may lie.
