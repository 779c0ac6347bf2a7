# A pin was used before it was stored

**Found by** a model that tested the unchanged programs.

**How it showed.** With syncs of 0.7 s, short runs of the example router never stored a pin, and later took a stranger for their guard.

**Cause.** `keys_of` waited half a second for the save, and nothing reported how that ended. Reading the code showed too that it ignored a pin which another client had stored meanwhile.

**Fix.** It waits as long as any other save does, and then checks the id against the stored pin. `Client::unsaved` reports the last save of any kind, and an app's status comes from that. The router flushes if it is set.

**Cost.** A guard's first proof can block for four seconds on a stalled disk.

**Test.** `a_pin_that_another_client_has_stored_holds_from_the_first_contact` and `a_pin_that_is_not_stored_in_time_is_reported`.
