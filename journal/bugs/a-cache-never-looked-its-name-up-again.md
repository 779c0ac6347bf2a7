# A cache never looked its name up again

A tester, a model, started a cache whose name gave `0.0.0.0`, and then corrected the name. The cache was never listed, since only names that had worked once were followed.

It now looks such a name up as often as any other, and asks to be listed once that works. The test is `reproductions/scripts/corrected_name.py`.
