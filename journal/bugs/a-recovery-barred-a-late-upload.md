# A recovery barred a late upload

**Found by** the model whose [fix](a-slow-clock-shut-its-relay-out.md#what-a-tester-then-found) caused it, by reasoning. Another played it in virtual time. Release 0.5 doesn't have it.

**How it showed.** A slow relay signs revision 3 with the date of its listed revision 2. The certificate expires while its holder is cut off, and five others lose their disks in turn. It was never renewed.

**Cause.** A renewal is refused if a lower revision came well after it and is dated no earlier. A recovered authority took each date that it was handed for one that had just come.

**Fix.** Peers hand on the height at which each came. That adds a few bytes to each date.

**Test.** `a_late_upload_with_its_predecessors_date_is_renewed_after_lost_disks` failed before.

## What remains

The greatest height counts, so a liar among the six can still bar such an upload at an authority that recovers. So can anyone who posts the predecessor again, four documents later and within two hours of its date.
One peer's word must count, since it may be the only honest acceptor in reach of a lower revision that truly came later and has a receipt. The two cases give the heir the same bytes.
An upload with a receipt is late only after faults beyond the promises, so the other case goes first. `a_late_upload_with_its_predecessors_date_is_renewed_though_a_liar_says_that_this_came_later` is expected to fail.
