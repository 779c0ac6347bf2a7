# Nothing said that a voted parameter never appeared

A model found it by reading.

## How it showed

Nine operators set a parameter to three values. No list had it, and nothing needed attention.

## Cause

No alert compared a vote with the list.

## Fix

An authority compares its last vote's parameters with the newest list. It warns of one that is missing. Another value is only a notice, since a majority chose that, and an operator may differ for good. Before its first vote it goes by its configuration.

## Tests

`a_parameter_that_it_votes_for_and_that_never_appears_needs_attention` was expected to fail, and passes.
