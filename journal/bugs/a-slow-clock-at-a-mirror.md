# A slow clock followed old lists at a mirror

A model that tested the unchanged programs found it. Four periods behind, a client took an expired list for fresh, and stayed that far behind with no warning.

**Cause.** The client asked for the list that its clock named, and read the index only if that was missing. Mirrors keep five lists, and proxies far more.

**Fix.** It also reads the index when the reply's time is in a later period than its own, which costs such a client one request. That left [several cases](a-mirrors-clock-was-believed.md).

**Test.** `a_slow_clock_gets_the_current_list_and_a_warning_though_old_files_are_served`
