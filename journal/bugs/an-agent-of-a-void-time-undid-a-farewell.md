# An agent of a void time undid a farewell

A model that tested voidings found it on real processes. Release 0.6 has it too.

- **How it showed.** An agent got its first receipt while the authorities' clocks were ahead. After the voiding, its relay was withdrawn from another folder. Its next onion key brought the relay back.
- **Cause.** That receipt names a void period, so for six periods it covers no true list. The agent doesn't stand down for such a list, and took that for leave to pass the revision in it.
- **Fix.** It passes nothing in a list that it can't judge. Its uploads wait, and it stands down once a list counts.
- **Test.** `it_passes_no_farewell_in_a_list_that_its_first_receipt_does_not_cover`.
