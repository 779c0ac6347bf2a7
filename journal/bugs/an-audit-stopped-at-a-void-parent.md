# `audit chain` stopped in silence at a void parent

A model that tested the operator's tools left this as a lead, and another showed it.

## How it showed

The network file voided a period, but not a later one whose document built on it. The audit reported a good chain, and exited with 0.

## Cause

Servers set a void document aside, so it passed for one that is no longer kept.

## Fix

The audit fails, and names both periods. Where it stops for lack of a document, it says which.

## Test

`a_chain_that_builds_on_a_void_period_fails_its_audit`.
