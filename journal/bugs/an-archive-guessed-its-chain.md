# An archive gave its guess about the chain as a fact

**Found by** a tester, a model, by reading the code.

**How it showed.** A passed-over list just before a hole had `on_chain: true`.

**Cause.** Past a missing parent, the catalog goes on from the latest earlier list.

**Fix.** `on_chain` is `null` from a hole back to the last final list. `false` would have been wrong more often than `true` was.

**Test.** `a_passed_over_list_just_before_a_hole_is_not_on_the_chain`, which was expected to fail, and `a_final_list_before_a_hole_is_on_the_chain`.

**Cost.** The field has a third value. Relays' histories still include that list, which was signed and published.
