# Sanctions overflowed a large committee's annex

A model that tested large networks found it on real processes. Release 0.6 has it too.

- **How it showed.** With 29 seats, every round failed once 4,000 sanctioned relays had been dropped.
- **Cause.** Readers take 4,096 further lines of an annex. The records left 96 of those, and each seat needs three.
- **Fix.** Merge version 8 keeps 3,800 records. That leaves room for 32 seats, the longest log and every voiding. Earlier versions can't be mended.
- **Test.** `the_records_leave_the_largest_committee_its_lines_of_the_annex`.
