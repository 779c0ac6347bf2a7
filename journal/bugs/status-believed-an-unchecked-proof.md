# `status` believed an unchecked proof

A model that tested the unchanged programs as real processes found it.

## How it showed

Two liars told each peer another time, so that honest accounts differed. Theirs was then the most agreed, and its made-up proof accused an honest authority.

## Cause

Only the proofs that the shown account lacked were fetched and checked.

## Fix

An accusation needs a checked proof, or the word of more members than can lie. The first attempt demanded the proof, and so hid what all nine said whenever it couldn't be fetched.

## What remains

Liars can still have their account shown, with other false alerts in it. Its first line names whose account it is.

## Tests

`nobody_is_accused_on_the_word_of_the_account_that_is_shown`.
