# An archive that ran once a day never checked its old shelves

**Found by** a model that read the code of release 0.6.

**How it showed.** Only in a test. A damaged file of votes on an old shelf stayed unmended.

**Cause.** The period's number picks the shelf, and at one hour of each day that is always even or always odd. Even ones go to the newest two shelves.

**Fix.** Each start also checks one shelf at random. A stored position would be surer, but would be the only file that changes.

**Test.** `the_lot_of_a_start_reaches_a_shelf_that_the_rounds_of_one_hour_a_day_miss`.
