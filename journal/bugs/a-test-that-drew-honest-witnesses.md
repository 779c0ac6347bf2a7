# A test failed when its client drew the right witnesses

Found by a model that was fixing the commands, in one run of about twenty.

## How it showed

`the_runbook_undoes_periods_that_were_signed_a_day_ahead` waited in vain for a client to take a list of the far future.

## Cause

Three of the nine authorities have right clocks in that test. A client whose four witnesses among the authorities include all three refuses the list, as it should, and keeps those witnesses. That has a chance of 6 in 126. Of 100 new clients, 4 refused, each on five tries of five.

## Fix

The test's set-up starts a new client until one is misled. What it asserts of that client is unchanged.

## Test

The test itself.
