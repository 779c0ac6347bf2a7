# A running relay got no turn if it uploaded from elsewhere

It was left open when relays behind NAT got their turns at a range's budget.

- **How it showed.** A busy neighbour kept out every change of a listed relay whose uploads came from another address.
- **Cause.** A turn took a probe or the sender's address as proof that the relay is in the range, and such a change needs no probe.
- **Fix.** It needs none because the list shows it as running there, and that is the proof.
- **Test.** `a_neighbour_keeps_out_no_change_whose_uploads_must_come_from_another_address`.
