# Two liars chose the alerts that `status` showed

A tester, a model, found it on real processes.

## How it showed

Two liars told each peer another time. `status` then showed an alert that they had invented, and none of the true ones.

## Cause

Every honest account had its own figures, so the liars' two equal accounts differed least from the rest, and one of them was shown whole.

## Fix

Alerts on others are taken from all accounts together, and compared without their figures and details. One is shown only if three accounts have it, and always if most do. Choosing the account more cleverly wouldn't do, since liars can give every honest one an alert of its own.

## Tests

`two_liars_that_tell_each_peer_another_time_invent_no_alert` was expected to fail, and passes. `two_liars_whose_account_is_shown_hide_no_alert_that_the_others_word_differently` was written with the fix.

## What remains

The details of a true alert, and the tables, are still the word of the one authority that the first line names.
