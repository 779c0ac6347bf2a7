# Forged refusals passed for a retirement

A model that tested release 0.6 found it, on real processes.

- **How it showed.** A proxy answered uploads with 410 for a few seconds. The agent wrote `retired`, and never started again. `--retire` said that a stolen key was retired when it wasn't.
- **Cause.** Six unsigned replies counted as proof.
- **Fix.** Only a verified list or receipt shows a retirement. A 410 is a refusal like any other. The same mistake let unsigned replies, which said that no list exists, take a relay's capabilities and second key out of its upload. That now takes a quorum's testimonies.
- **Test.** `refusals_never_pass_for_a_retirement` and `no_unsigned_word_that_there_is_no_list_takes_a_second_key_away`.
- **Cost.** An agent whose key was just retired goes on trying until the next list.
