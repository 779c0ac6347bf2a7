# A voiding ended agents with offline keys

Three models that tested or read release 0.6 found it, on real processes.

- **How it showed.** After a voiding, a signing key of over 34 days got no receipt, with no warning before. Its agent exited at the next start, and the relay lost `Running`.
- **Cause.** The agent signed past the key's last revision, stored that number, and refused to start on it. The reminder looked only at the expiry.
- **Fix.** It checks the certificate before it signs or stores anything, reports a key that can't sign, and goes on answering probes. The reminder goes by the expiry or the last revision, whichever comes first. New keys have room for every voiding that a network can have.
- **Test.** `it_signs_and_notes_nothing_that_its_key_cannot_have_and_goes_on_with_the_next_key` and `the_reminder_goes_by_the_expiry_or_the_last_revision_whichever_is_first`.
- **Cost.** After a revocation, a relay's revisions stay ahead of the time for 33 years. A key of release 0.6 must still be renewed after a voiding.
